#pragma once

#include <gtest/gtest.h>

#include "client/client_core.h"
#include "map/map_history.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/runtime/simulation.h"

namespace reckon {

// A storage node that stores nothing: it checks ownership, sends map updates and records requests.
struct ScriptedNode {
  SimulatedMachine* machine = nullptr;
  // If set, every read and mutation gets this error.
  std::optional<ErrorCode> error_code;
  Duration reply_delay{};
  // Changes each reply header.
  std::function<void(ReplyHeader&)> edit_header;

  size_t read_count = 0;
  std::vector<RequestId> request_ids;
};

// One client, one monitor and six scripted nodes in three racks, on a simulated network.
class ScriptedClusterTest : public testing::Test {
 protected:
  static constexpr std::string_view kPool = "default";
  static constexpr std::string_view kKey = "key";

  ScriptedClusterTest();

  static Future<Result<Version>> start_put(ClientCore& sender, Duration timeout = 10s);
  Future<Result<Version>> start_put(Duration timeout = 10s) { return start_put(*client, timeout); }
  Future<Result<Object>> start_get(std::string_view key = kKey, Duration timeout = 10s);
  Result<Version> put_key(Duration timeout = 10s) {
    return simulation.wait_for(start_put(timeout));
  }
  Result<Object> get_key(std::string_view key = kKey) {
    return simulation.wait_for(start_get(key));
  }

  // Primary first.
  ReplicaSet get_members(std::string_view key = kKey) const;
  ScriptedNode& get_primary() { return nodes[get_members().front().value]; }
  size_t count_reads() const;

  // Each advances the epoch on every node.
  void set_node_up(NodeId node, bool is_up);
  void restart_node_at(NodeId node, const Address& address);

  Simulation simulation;
  MapHistory history;
  ClusterTime cluster_time{1000s};
  size_t closed_monitor_connection_count = 0;
  bool monitor_has_leader = true;
  std::vector<ScriptedNode> nodes{6};
  SimulatedProcess& process =
      simulation.add_machine("client").start_process(make_test_key(Role::Client));
  ClientContext context{process, process.get_messenger(), {{"absent:7000", "monitor:7000"}}};
  std::optional<ClientCore> client{context};

 private:
  void start_monitor();
  void start_node(NodeId id);
  ReplyHeader make_header(NodeId id, MapStamp request_stamp) const;

  template <typename Body>
  void send_reply(NodeId id, MapStamp request_stamp, std::optional<ErrorCode> error_code, Body body,
                  Responder<ClientReply<Body>> responder);
};

}  // namespace reckon
