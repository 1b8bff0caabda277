#pragma once

#include "pg/read/read_barrier.h"
#include "pg/recovery/recovery.h"
#include "pg/write/mutation_executor.h"

namespace reckon {

// Serves one activation of a pg on one member. It exists only in memory, from the moment that the
// member learns that the activation started until the member seals it.
class ActiveMember {
 public:
  // `undecided_keys` is set for a read-only activation.
  ActiveMember(ActivationContext context, std::optional<KeySet> undecided_keys);

  const ActivationContext& get_context() const { return context_; }
  ActivationContext& get_context() { return context_; }
  ReadBarrier& get_read_barrier() { return read_barrier_; }
  bool is_writable() const { return is_writable_; }
  bool has_mutations_in_progress() const { return executor_ && !executor_->is_idle(); }
  std::optional<NodeId> find_slowest_member() const {
    return executor_ ? executor_->get_replicator().find_slowest_member() : std::nullopt;
  }

  // Returns whether the local store alone can answer a read of `key` now.
  bool can_read_locally(std::string_view key) const;

  // Requires that this member is the primary.
  void submit_mutation(Mutation mutation, MutationExecutor::Completion on_done,
                       AccessCheck check_access = {});

  void record_write_intent(const std::string& key, const WriteIntent& intent,
                           MonotonicTime read_time) {
    if (executor_) executor_->get_sequencer().record_write_intent(key, intent, read_time);
  }

  std::vector<ReplacedLocator> take_replaced_locators() {
    return executor_ ? executor_->take_replaced_locators() : std::vector<ReplacedLocator>();
  }

  void handle_append(AppendRequest request, Responder<AppendReply> responder);
  void handle_confirm(const ConfirmRequest& request, const Responder<ConfirmReply>& responder);

  void run_maintenance();

  // Completes every request in progress with an error. Call it before destruction, unless the whole
  // node is stopping.
  void fail_requests();

 private:
  void confirm_refusal(Error refusal, MutationExecutor::Completion on_done);
  Task<void> recover_request_rows();

  ActivationContext context_;
  bool is_writable_;
  ReadBarrier read_barrier_;
  std::unique_ptr<MutationExecutor> executor_;
  Recovery recovery_;
  Sequence end_at_last_maintenance_ = 0;
  // The connection that carried the primary's latest append.
  ConnectionId append_connection_;
  TaskScope request_row_task_;
};

}  // namespace reckon
