#pragma once

#include <functional>

#include "pg/write/key_reservations.h"
#include "pg/write/recent_writes.h"
#include "pg/write/replicator.h"
#include "protocol/client_messages.h"

namespace reckon {

// Fails if the sender of a waiting mutation has lost its right to write. Empty for a node's own.
using AccessCheck = std::function<Result<void>()>;

// Turns mutations into log entries on the primary: at most once, and only if their conditions hold.
// Every result, a failed condition included, commits as an entry before it is returned.
class MutationExecutor {
 public:
  using Completion = Callback<Result<MutationResult>>;

  explicit MutationExecutor(ActivationContext& context);

  void submit_mutation(Mutation mutation, Completion on_done, AccessCheck check_access);
  void record_write_intent(const std::string& key, const WriteIntent& intent,
                           MonotonicTime read_time);

  // Whether every submitted mutation has its result.
  bool is_idle() const {
    return loading_.empty() && queued_.empty() && commit_waiters_.empty() && blocked_.empty();
  }
  const Replicator& get_replicator() const { return replicator_; }

  // Completes every mutation with an error, because the activation has ended.
  void fail_mutations();

 private:
  struct Submission {
    Mutation mutation;
    Completion on_done;
    AccessCheck check_access;
    // Orders it among the S3 writes of its key. The request began no later.
    MonotonicTime order_time;
    // The committed versions of the keys that the result depends on, as read in this activation.
    std::map<std::string, ObjectInfo> loaded_versions;
    // Whether the mutation only makes an object private or removes metadata, which neither a quota
    // nor a full disk refuses. Unknown until one of them would.
    std::optional<bool> is_restriction;
    // Whether the request rows that this store lacks were searched, and the one that was found.
    bool has_searched_missing_rows = false;
    std::optional<RequestRow> remote_row;
    // When it first entered `blocked_`.
    std::optional<MonotonicTime> block_time;
  };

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
  void block_submission(const std::string& key, Submission submission);
  MonotonicTime choose_order_time(const Mutation& mutation) const;
  void release_key(const std::string& key, uint64_t intent_id);
  void handle_reservation_timeout(const std::string& key, uint64_t intent_id);
  // Returns whether the write of `latest` is ordered before the one with `fence`.
  bool is_earlier_write(const ObjectInfo& latest, const WriteFence& fence) const;
  // `submission` has a fence.
  FenceConflict describe_conflict(const Submission& submission);
  WallTime choose_modified_time(const Submission& submission);
  // Gives `entry` the next sequence number. Returns its size.
  size_t append_entry(LogEntry entry);
  Result<void> check_admission(const Mutation& mutation);
  Result<void> check_space(const Mutation& mutation);
  Result<void> admit_tombstone(const Submission& submission, Sequence sequence);
  MutationOutcome decide_outcome(const Submission& submission);
  ObjectInfo get_latest_version(const Submission& submission, const std::string& key);
  void handle_commit(Sequence watermark);

  ActivationContext& context_;
  PgContext& node_;
  Replicator replicator_;
  // A mutation passes through these in order.
  std::list<Submission> loading_;
  std::list<Submission> queued_;
  std::multimap<Sequence, CommitWaiter> commit_waiters_;
  size_t pending_bytes_ = 0;
  // The end of the log when the activation began.
  const Sequence initial_end_ = context_.replica.get_state().get_end();
  RecentWrites recent_writes_;
  KeyReservations reservations_{
      node_.scheduler, std::bind_front(&MutationExecutor::handle_reservation_timeout, this)};
  // By key, the mutations that wait for a reservation.
  std::map<std::string, std::list<Submission>> blocked_;
  bool is_executing_queue_ = false;
  // The unpurged tombstones that added a row while a member was full.
  std::vector<Sequence> reserve_tombstones_;
  TaskScope tasks_;
};

}  // namespace reckon
