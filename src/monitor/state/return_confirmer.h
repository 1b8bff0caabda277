#pragma once

#include "monitor/state/commit_confirmer.h"

namespace reckon {

// A cold start tolerates the absence of R - 1 hosts that are up in the map that it recovers, and of
// any that are down. The members of an activation therefore suffice as its witnesses only if no
// such map shows one as down or on another host. This class confirms each commit that marks a node
// up, on the leader. See journal/absent-rack.md.
class ReturnConfirmer {
 public:
  ReturnConfirmer(const MonitorContext& context, EditQueue& edits, CommitConfirmer& confirmer);

  // Returns whether each of `members` is up, now and in every map that a cold start can recover.
  // Waits for the confirmation of a recent return, unless an attempt at it fails.
  Task<bool> confirm_members(std::span<const Member> members);

  // Returns the nodes that are up, now and in every map that a cold start can recover.
  std::set<NodeId> list_confirmed_nodes() const;

  // For `reckon status`.
  std::vector<std::string> list_warnings() const;

 private:
  bool is_confirmed(NodeId id) const;
  void start_confirmation();
  Task<void> confirm_returns();
  Task<void> confirm_periodically();

  const MonitorContext& context_;
  EditQueue& edits_;
  CommitConfirmer& confirmer_;
  // The node records follow it after a further commit.
  Epoch confirmed_epoch_;
  // The returns that the last attempt failed to confirm.
  std::set<NodeId> blocked_nodes_;
  bool is_confirming_ = false;
  std::vector<Callback<bool>> waiters_;
  TaskScope tasks_;
};

}  // namespace reckon
