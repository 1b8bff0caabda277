#pragma once

#include "monitor/liveness/liveness_service.h"
#include "monitor/state/change_executor.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Takes pools through the phases of their deletion, on the leader. The phase is in the map, so each
// new leader resumes the deletions, with no request. See journal/pool-deletion.md.
class PoolDeleter {
 public:
  PoolDeleter(const MonitorContext& context, EditQueue& edits, CommitConfirmer& confirmer,
              ChangeExecutor& changes, const LeaseTable& leases, const LivenessService& liveness);

  Task<Result<Epoch>> handle_request(DeletePoolRequest request);
  Task<Result<Epoch>> handle_request(DeleteBucketRequest request);

  // Describes each unfinished deletion and what it waits for.
  std::vector<std::string> list_warnings() const;

 private:
  Task<Result<AdminChange>> begin_deletion(const DeletePoolRequest& request);
  Task<Result<Epoch>> wait_for_result(ChangeId id);

  // Starts run_deletion() for each pool that needs it.
  void resume_deletions();
  Task<void> run_deletion(PoolId id);
  Task<void> finish_frozen_phase(PoolInfo pool);
  Task<void> finish_fencing_phase(PoolInfo pool);
  // Waits until every pg of `pool` is sealed, and returns when the last relevant lease expires.
  Task<MonotonicTime> wait_for_seals(const PoolInfo& pool);
  void end_deletion(StateDraft& draft, const PoolInfo& pool, const Result<void>& result) const;
  // Finishes the deletions of the buckets that release 0.1 only hid.
  Task<void> delete_hidden_buckets();

  const MonitorContext& context_;
  EditQueue& edits_;
  CommitConfirmer& confirmer_;
  ChangeExecutor& changes_;
  const LeaseTable& leases_;
  const LivenessService& liveness_;
  // For each pool with a running deletion, the members of its unsealed pgs that have no member up.
  std::map<PoolId, std::set<NodeId>> awaited_nodes_;
  // The requests that are in begin_deletion().
  std::set<ChangeId> starting_changes_;
  TaskScope tasks_;
};

}  // namespace reckon
