#pragma once

#include "pg/write/replicator.h"
#include "pg/write/write_admission.h"
#include "pg/write/write_sequencer.h"
#include "protocol/shard.h"

namespace reckon {

struct ReplacedLocator {
  std::string key;
  ShardId id;
  // Of the entry that replaces it.
  Sequence sequence = 0;
};

// Turns mutations into log entries on the primary: at most once, and only if their conditions hold.
// Every result, a failed condition included, commits as an entry before it is returned.
class MutationExecutor {
 public:
  using Completion = Callback<Result<MutationResult>>;

  explicit MutationExecutor(ActivationContext& context);

  void submit_mutation(Mutation mutation, Completion on_done, AccessCheck check_access);

  // Whether every submitted mutation has its result.
  bool is_idle() const {
    return loading_.empty() && queued_.empty() && commit_waiters_.empty() &&
           !sequencer_.has_blocked_submissions();
  }
  const Replicator& get_replicator() const { return replicator_; }
  WriteSequencer& get_sequencer() { return sequencer_; }

  // Returns the locators that committed entries have replaced since the last call. It may omit
  // some.
  std::vector<ReplacedLocator> take_replaced_locators();

  // Completes every mutation with an error, because the activation has ended.
  void fail_mutations();

 private:
  struct CommitWaiter {
    MutationResult result;
    // The size of the entries; 0 for a duplicate request.
    size_t entry_bytes = 0;
    Completion on_done;
  };

  Task<void> load_versions(std::list<Submission>::iterator submission,
                           std::vector<std::string> keys);
  Task<void> detect_restriction(std::list<Submission>::iterator submission);
  Task<void> search_missing_rows(std::list<Submission>::iterator submission);
  void execute_or_queue(Submission submission);
  bool is_window_open() const;
  void execute_queued_submissions();
  void execute_submission(Submission submission);
  // Returns whether the row of an earlier execution may be on other stores only.
  bool may_lack_request_row(const Submission& submission) const;
  void answer_duplicate(Submission submission, const RequestRow& row);
  MutationOutcome decide_outcome(const Submission& submission) const;
  void append_mutation(Submission submission, MutationResult result);
  void record_replaced_locator(const Submission& submission, Sequence sequence);
  // Gives `entry` the next sequence number. Returns its size.
  size_t append_entry(LogEntry entry);
  void handle_commit(Sequence watermark);

  ActivationContext& context_;
  PgContext& node_;
  Replicator replicator_;
  WriteSequencer sequencer_;
  WriteAdmission admission_{context_, replicator_};
  // A mutation passes through these in order.
  std::list<Submission> loading_;
  std::list<Submission> queued_;
  std::multimap<Sequence, CommitWaiter> commit_waiters_;
  size_t pending_bytes_ = 0;
  // By ascending sequence number.
  std::vector<ReplacedLocator> replaced_locators_;
  // The end of the log when the activation began.
  const Sequence initial_end_ = context_.replica.get_state().get_end();
  bool is_executing_queue_ = false;
  TaskScope tasks_;
};

}  // namespace reckon
