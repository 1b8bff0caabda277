#pragma once

#include <gmock/gmock.h>

#include "map/map_editor.h"
#include "monitor/state/pg_record_table.h"
#include "node/storage_node.h"
#include "simulation/runtime/simulation.h"

namespace reckon {

// One StorageNode, with a real store, and two scripted monitors that answer from the fixture's
// fields. The map has one pool with one replica.
class NodeFixture : public testing::Test {
 protected:
  static constexpr NodeId kNodeId{0};
  static constexpr PoolId kPoolId{1};

  NodeFixture();

  void start_node();
  void start_node_and_wait_for_lease();

  // Commits the next epoch.
  void edit_map(const std::function<Result<void>(MapEditor&)>& edit);
  void advance_epochs(int epoch_count);
  bool wait_until_node_is_current();

  template <typename Request>
  Future<Result<typename Request::Reply>> send_request(const Request& request) {
    return client_.get_process().get_messenger().call({kNodeId, machine_.get_address()}, request,
                                                      {10s});
  }

  template <typename Request>
  Result<typename Request::Reply> call_node(const Request& request) {
    return simulation_.wait_for(send_request(request));
  }

  void restart_client(const AccessKey& key);
  // These carry the monitors' current map stamp.
  ReadRequest make_read_request() const;
  MutateRequest make_put_request(const std::string& data);

  // The state of the monitors. It precedes the simulation, whose processes refer to it.
  MapHistory history_;
  PgRecordTable records_;
  std::map<PgId, SlotTable> slot_tables_;
  AccessKeySet keys_;
  CommitStamp commit_stamp_;
  ClusterTime cluster_time_{ClusterTime::duration(1000)};
  bool has_quorum_ = true;
  uint64_t required_generation_ = 0;
  HeartbeatRequest last_heartbeat_;
  std::optional<WitnessReport> last_witness_report_;

  Simulation simulation_;
  std::vector<SimulatedMachine*> monitors_;
  SimulatedMachine& machine_ = simulation_.add_machine("node");
  SimulatedMachine& client_ = simulation_.add_machine("client");
  NodeOptions options_;
  Store* store_ = nullptr;
  StorageNode* node_ = nullptr;

 private:
  void start_monitor(const std::string& name);
  template <typename Request, typename Function>
  void add_leader_handler(Messenger& messenger, Function compute_reply);
  HeartbeatReply answer_heartbeat(const HeartbeatRequest& request);
  RegisterNodeRequest::Reply register_node(const RegisterNodeRequest& request);

  uint64_t request_count_ = 0;
};

}  // namespace reckon
