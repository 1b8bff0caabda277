#include "unit/node/node_fixture.h"

#include "protocol/expiry_time.h"
#include "store/open_store.h"

namespace reckon {
namespace {

constexpr ClusterId kClusterId{77};
constexpr uint64_t kClientId = 9;

}  // namespace

NodeFixture::NodeFixture()
    : keys_{1, {make_test_key(Role::Client), make_test_key(Role::Node)}},
      options_{.cluster_id = kClusterId,
               .node_id = kNodeId,
               .listen_address = machine_.get_address(),
               .advertised_address = machine_.get_address(),
               .rack = "rack0",
               .host = "host0"} {
  start_monitor("monitor0");
  start_monitor("monitor1");
  client_.start_process(make_test_key(Role::Client));

  MapEditor editor(kClusterId);
  EXPECT_TRUE(editor.set_feature_level(kMaxFeatureLevel));
  EXPECT_TRUE(editor.set_monitors({{MonitorId{0}, options_.monitor_addresses[0]},
                                   {MonitorId{1}, options_.monitor_addresses[1]}}));
  EXPECT_TRUE(editor.create_pool({.name = "videos", .pg_count = 2, .replica_count = 1}));
  EXPECT_TRUE(history_.append_delta(editor.build_delta()));
  records_.update_pools(*history_.get_map());
}

template <typename Request, typename Function>
void NodeFixture::add_leader_handler(Messenger& messenger, Function compute_reply) {
  messenger.register_handler<LeaderRequest<Request>>(
      {Role::Node}, [this, compute_reply](const auto& request, const auto& responder) {
        if (!has_quorum_) return responder.send_reply(LeaderRedirect{});
        ++commit_stamp_.index;
        responder.send_reply(
            LeaderReply<typename Request::Reply>{commit_stamp_, compute_reply(request.body)});
      });
}

void NodeFixture::start_monitor(const std::string& name) {
  SimulatedMachine& machine = *monitors_.emplace_back(&simulation_.add_machine(name));
  options_.monitor_addresses.push_back(machine.get_address());
  SimulatedProcess& process = machine.start_process(make_test_key(Role::Monitor));
  EXPECT_TRUE(process.get_transport().listen(machine.get_address(), find_test_key));

  Messenger& messenger = process.get_messenger();
  messenger.register_handler<HeartbeatRequest>({Role::Node}, [this](auto request, auto responder) {
    responder.send_reply(answer_heartbeat(request));
  });
  messenger.register_handler<WitnessReport>({Role::Node}, [this](auto report, auto responder) {
    last_witness_report_ = report;
    responder.send_reply({required_generation_});
  });
  add_leader_handler<RegisterNodeRequest>(
      messenger, [this](const auto& request) { return register_node(request); });
  add_leader_handler<CheckCommitRequest>(
      messenger, [](const auto& /*request*/) { return CheckCommitRequest::Reply{}; });
  add_leader_handler<StopNodeRequest>(messenger, [this](const StopNodeRequest& request) {
    edit_map([&](MapEditor& editor) { return editor.set_liveness(kNodeId, {request.boot_id}); });
    return history_.get_stamp().epoch;
  });
  add_leader_handler<ReadPgRecordRequest>(
      messenger, [this](const auto& request) { return *records_.find_record(request.pg); });
  add_leader_handler<ReadSlotTablesRequest>(messenger, [this](const auto& request) {
    ReadSlotTablesRequest::Reply tables;
    for (const auto& [pg, version] : request.known_versions) {
      const auto table = slot_tables_.find(pg);
      if (table != slot_tables_.end() && table->second.version != version) tables.insert(*table);
    }
    return tables;
  });
  add_leader_handler<ActivatePgRequest>(messenger, [this](const auto& request) {
    records_.activate_pg(request, *history_.get_map());
    return *records_.find_record(request.pg);
  });
}

HeartbeatReply NodeFixture::answer_heartbeat(const HeartbeatRequest& request) {
  last_heartbeat_ = request;
  HeartbeatReply reply{.commit_stamp = commit_stamp_,
                       .map_stamp = history_.get_stamp(),
                       .map_update = history_.make_node_update(request.map_stamp.epoch),
                       .cluster_time = cluster_time_,
                       .access_keys = keys_,
                       .has_reached_leader = has_quorum_};
  if (has_quorum_) reply.expiry_time = kExpiryClockStart;
  if (has_quorum_ && request.boot_id != BootId{}) reply.lease = {reply.map_stamp.epoch, 400ms};
  return reply;
}

RegisterNodeRequest::Reply NodeFixture::register_node(const RegisterNodeRequest& request) {
  const BootId old_boot_id = history_.get_map()->get_liveness(kNodeId).boot_id;
  if (request.previous_boot_id != old_boot_id) return {false, old_boot_id};
  const BootId boot_id{old_boot_id.value + 1};
  edit_map([&](MapEditor& editor) {
    EXPECT_TRUE(editor.set_node(request.node));
    return editor.set_liveness(kNodeId, {boot_id, /*is_up=*/true, /*is_in=*/true});
  });
  return {.is_registered = true, .boot_id = boot_id, .feature_level = kMaxFeatureLevel};
}

void NodeFixture::start_node() {
  SimulatedProcess& process = machine_.start_process();
  store_ = &process.adopt_object(
      *open_store(process, process.get_file_system(),
                  {.cluster_id = kClusterId, .node_id = kNodeId, .index_kind = IndexKind::Memory}));
  node_ = &process.create_object<StorageNode>(options_, process, process.get_transport(),
                                              process.get_file_system(), *store_);
  ASSERT_TRUE(node_->start());
}

void NodeFixture::start_node_and_wait_for_lease() {
  start_node();
  ASSERT_TRUE(simulation_.run_until([&] { return node_->has_read_lease(); }));
  ASSERT_TRUE(
      simulation_.run_until([&] { return node_->get_pg_host()->list_peering_pgs().empty(); }));
}

void NodeFixture::edit_map(const std::function<Result<void>(MapEditor&)>& edit) {
  MapEditor editor(history_.get_map());
  ASSERT_TRUE(edit(editor));
  ASSERT_TRUE(history_.append_delta(editor.build_delta()));
}

void NodeFixture::advance_epochs(int epoch_count) {
  for (int index = 0; index < epoch_count; ++index) {
    edit_map([](MapEditor& editor) {
      NodeInfo node = *editor.find_node(kNodeId);
      ++node.weight;
      return editor.set_node(node);
    });
  }
}

bool NodeFixture::wait_until_node_is_current() {
  return simulation_.run_until(
      [&] { return node_->get_map() && node_->get_map()->get_stamp() == history_.get_stamp(); });
}

void NodeFixture::restart_client(const AccessKey& key) {
  client_.crash();
  client_.start_process(key);
}

ReadRequest NodeFixture::make_read_request() const {
  return {{history_.get_stamp(), kClientId}, kPoolId, make_object_key("clip")};
}

MutateRequest NodeFixture::make_put_request(const std::string& data) {
  return {{history_.get_stamp(), kClientId},
          kPoolId,
          {.request_id = {kClientId, ++request_count_, cluster_time_},
           .object = {.key = make_object_key("clip"),
                      .info = {.kind = ObjectKind::Inline, .size_bytes = data.size()},
                      .data = Bytes::from_string(data)}}};
}

}  // namespace reckon
