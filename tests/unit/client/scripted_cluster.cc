#include "unit/client/scripted_cluster.h"

#include "map/map_editor.h"
#include "map/synthetic_map.h"
#include "protocol/monitor_messages.h"

namespace reckon {

ScriptedClusterTest::ScriptedClusterTest() {
  const MapPointer map = *make_synthetic_map({.node_count = 6, .rack_count = 3, .pg_count = 64});
  EXPECT_TRUE(history.append_delta(make_full_delta(*map)));
  start_monitor();
  for (const NodeInfo& node : map->get_nodes()) {
    nodes[node.id.value].machine = &simulation.add_machine(fmt::format("node{}", node.id));
    start_node(node.id);
  }
}

void ScriptedClusterTest::start_monitor() {
  SimulatedProcess& monitor = simulation.add_machine("monitor").start_process();
  EXPECT_TRUE(monitor.get_transport().listen("monitor:7000", find_test_key));
  monitor
      .create_object<datagram::SeedService>(monitor, monitor.get_transport(), find_test_key,
                                            [] { return nullptr; })
      .listen("monitor:7000");
  monitor.get_messenger().add_disconnect_listener(
      [this](ConnectionId) { ++closed_monitor_connection_count; });
  monitor.get_messenger().register_handler<BootstrapRequest>(
      {Role::Client}, [this](BootstrapRequest, const auto& responder) {
        BootstrapRequest::Reply reply{.has_no_leader = !monitor_has_leader};
        for (const NodeInfo& node : history.get_map()->get_nodes()) {
          reply.seeds.push_back({node.id, node.address});
        }
        responder.send_reply(reply);
      });
}

ReplyHeader ScriptedClusterTest::make_header(NodeId id, MapStamp request_stamp) const {
  ReplyHeader header{history.get_stamp(), history.make_client_update(request_stamp.epoch),
                     cluster_time};
  header.max_map_age = 0s;
  if (nodes[id.value].edit_header) nodes[id.value].edit_header(header);
  return header;
}

template <typename Body>
void ScriptedClusterTest::send_reply(NodeId id, MapStamp request_stamp,
                                     std::optional<ErrorCode> error_code, Body body,
                                     Responder<ClientReply<Body>> responder) {
  const ScriptedNode& node = nodes[id.value];
  ClientReply<Body> reply{make_header(id, request_stamp), body};
  if (!error_code) error_code = node.error_code;
  if (error_code) reply.header.error = Error{*error_code, "scripted error"};
  node.machine->get_process().start_timer(node.reply_delay, [=] { responder.send_reply(reply); });
}

void ScriptedClusterTest::start_node(NodeId id) {
  SimulatedProcess& node = nodes[id.value].machine->start_process();
  EXPECT_TRUE(
      node.get_transport().listen({id, history.get_map()->find_node(id)->address}, find_test_key));
  node.get_messenger().register_handler<GetMapRequest>(
      {Role::Client}, [this, id](const GetMapRequest& request, const auto& responder) {
        responder.send_reply(make_header(id, request.map_stamp));
      });
  node.get_messenger().register_handler<ReadRequest>(
      {Role::Client}, [this, id](const ReadRequest& request, auto responder) {
        ++nodes[id.value].read_count;
        std::optional<ErrorCode> code;
        if (std::ranges::count(get_members(request.key.substr(1)), id) == 0) {
          code = ErrorCode::NotPgOwner;
        }
        send_reply(id, request.header.map_stamp, code, ReadResult{{1, ObjectKind::Inline}},
                   responder);
      });
  node.get_messenger().register_handler<MutateRequest>(
      {Role::Client}, [this, id](const MutateRequest& request, auto responder) {
        const RequestId& request_id = request.mutation.request_id;
        nodes[id.value].request_ids.push_back(request_id);
        std::optional<ErrorCode> code;
        if (request_id.creation_time + kRequestLifetime < cluster_time) {
          code = ErrorCode::RequestExpired;
        }
        if (get_members().front() != id) code = ErrorCode::NotPgOwner;
        send_reply(id, request.header.map_stamp, code, MutationResult{.sequence = 1}, responder);
      });
}

Future<Result<Version>> ScriptedClusterTest::start_put(ClientCore& sender, Duration timeout) {
  Future<Result<Version>> result;
  sender.put(kPool, kKey, {}, {.timeout = timeout}, result.get_callback());
  return result;
}

Future<Result<Object>> ScriptedClusterTest::start_get(std::string_view key, Duration timeout) {
  Future<Result<Object>> result;
  client->get(kPool, key, {.timeout = timeout}, result.get_callback());
  return result;
}

ReplicaSet ScriptedClusterTest::get_members(std::string_view key) const {
  const ClusterMap& map = *history.get_map();
  return compute_replica_set(map, get_pg(*map.find_pool(kPool), hash_object_name(key)));
}

size_t ScriptedClusterTest::count_reads() const {
  size_t read_count = 0;
  for (const ScriptedNode& node : nodes) read_count += node.read_count;
  return read_count;
}

void ScriptedClusterTest::set_node_up(NodeId node, bool is_up) {
  MapEditor editor(history.get_map());
  NodeLiveness liveness = editor.get_liveness(node);
  liveness.is_up = is_up;
  liveness.boot_id.value += is_up ? 1 : 0;
  EXPECT_TRUE(editor.set_liveness(node, liveness));
  EXPECT_TRUE(history.append_delta(editor.build_delta()));
}

void ScriptedClusterTest::restart_node_at(NodeId node, const Address& address) {
  nodes[node.value].machine->crash(CrashMode::PowerLoss);
  MapEditor editor(history.get_map());
  NodeInfo info = *editor.find_node(node);
  info.address = address;
  EXPECT_TRUE(editor.set_node(info));
  EXPECT_TRUE(history.append_delta(editor.build_delta()));
  set_node_up(node, true);
  start_node(node);
}

}  // namespace reckon
