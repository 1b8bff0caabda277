#pragma once

#include "monitor/state/change_executor.h"
#include "protocol/admin_messages.h"
#include "protocol/membership_messages.h"

namespace reckon {

// Adds, removes and moves monitors, on the leader. See journal/monitor-membership.md.
class MembershipService {
 public:
  MembershipService(const MonitorContext& context, EditQueue& edits, CommitConfirmer& confirmer,
                    ChangeExecutor& changes);

  Task<Result<Epoch>> handle_request(ChangeMonitorsRequest request);
  Task<Result<Epoch>> handle_request(ReplaceMonitorRequest request);

 private:
  Task<Result<void>> advance_change(paxos::MemberChange change);
  Task<Result<void>> confirm_by_witnesses();
  Task<Result<void>> confirm_by_every_node();
  // Fails unless the map could hold `members`.
  Result<void> validate_members(const paxos::Members& members) const;
  // Logs `result` as that of `origin` unless it has one, and returns the logged result.
  Task<Result<Epoch>> log_change(ChangeOrigin origin, std::string description, Result<void> result);
  Task<Result<void>> replace_paxos_member(MonitorInfo monitor);
  // Copies the Paxos membership into the map.
  Result<void> copy_paxos_members(StateDraft& draft) const;

  const MonitorContext& context_;
  EditQueue& edits_;
  CommitConfirmer& confirmer_;
  ChangeExecutor& changes_;
  // Keeps one change from being proposed between the confirmation and the proposal of another, or
  // between its own refusal and the commit of that refusal.
  bool is_changing_ = false;
};

std::vector<MonitorInfo> list_monitors(const paxos::Replica& replica);

}  // namespace reckon
