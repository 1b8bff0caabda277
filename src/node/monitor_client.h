#pragma once

#include "map/feature_level.h"
#include "node/node_options.h"
#include "node/witness_file.h"
#include "protocol/pg_record.h"
#include "rpc/leader_connection.h"

namespace reckon {

// The node's requests to the monitors, other than heartbeats. It enforces the witness rules: the
// commit stamp of a reply is durable, here or on every monitor, before the node acts on it, and a
// reply from a monitor that a cold start has superseded is discarded. It stops the process if the
// monitors have lost a commit that this node has seen, and do not account for that loss.
class MonitorClient {
 public:
  MonitorClient(const NodeOptions& options, StoreId store_id, Scheduler& scheduler,
                Messenger& messenger, WitnessFile& witness);

  const std::vector<Address>& get_addresses() const { return addresses_; }
  void update_addresses(const ClusterMap& map);
  // Until the first map arrives, also sends witness reports to the monitors of `saved_map`. The
  // configuration may predate the monitor that leads a cold start.
  Result<void> add_report_addresses(const MapUpdate& saved_map);
  void set_monitor(const Address& address) { leader_.set_monitor(address); }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_leader(Request request) {
    auto reply = co_await get_witnessed_reply(std::move(request));
    RECKON_CO_RETURN_IF_ERROR(reply);
    co_return std::move(reply->body);
  }

  // As NodeServices::activate_pg(). `map` contains the members.
  Task<Result<PgRecord>> activate_pg(MapPointer map, ActivatePgRequest request);

  // Obtains this process's boot id, retrying until the leader grants or finally refuses it.
  Task<Result<RegisterNodeRequest::Reply>> register_node();

  // Sends the witness state to every monitor periodically, starting one interval from now. Each
  // lease proves that a leader exists, and restarts the interval.
  void schedule_witness_reports();

 private:
  template <typename Request>
  Task<Result<LeaderReply<typename Request::Reply>>> get_witnessed_reply(Request request) {
    auto reply = co_await leader_.call_leader(std::move(request), {options_.leader_timeout});
    RECKON_CO_RETURN_IF_ERROR(reply);
    if (!witness_.admit_stamp(reply->commit_stamp)) {
      co_return make_error(ErrorCode::Unavailable,
                           "the monitor leader of generation {} is superseded or not yet verified",
                           reply->commit_stamp.ballot.generation);
    }
    if (!reply->is_fully_replicated) co_await witness_.sync_state();
    co_return reply;
  }

  // Returns once each of `members` has persisted this node's highest commit stamp.
  Task<Result<void>> replicate_commit_stamp(MapPointer map, std::vector<Member> members);
  // Returns true once `stamp` is durable, or false if a cold start has superseded it.
  Task<bool> persist_commit_stamp(CommitStamp stamp);
  void start_verification(const CommitStamp& stamp);
  // Moves to the leader's lineage if it accounts for the highest commit. A monitor has sent
  // `stamp`.
  Task<void> verify_lineage(CommitStamp stamp);
  // Returns whether a majority of the members does not know `request`. One process that does not
  // may have been removed before the upgrade. Directs the next attempt to a member that knows it.
  Task<bool> do_members_run_earlier_release(CheckCommitRequest request);
  Task<void> report_witness_state();
  void handle_witness_reply(const WitnessReply& reply);

  const NodeOptions& options_;
  StoreId store_id_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  WitnessFile& witness_;
  uint64_t process_nonce_;
  std::vector<Address> addresses_;
  // Both are of the saved map, and later of the current one.
  std::vector<Address> member_addresses_;
  FeatureLevel feature_level_ = 0;
  LeaderConnection leader_;
  Timer report_timer_;
  TaskScope report_task_;
  TaskScope persist_tasks_;
  TaskScope verification_task_;
};

}  // namespace reckon
