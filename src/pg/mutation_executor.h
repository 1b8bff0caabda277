#pragma once

#include <functional>

#include "pg/recent_writes.h"
#include "pg/replicator.h"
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

  // Whether every submitted mutation has its result.
  bool is_idle() const {
    return loading_.empty() && queued_.empty() && commit_waiters_.empty() &&
           std::ranges::all_of(reservations_,
                               [](const auto& entry) { return entry.second.waiting.empty(); });
  }
  const Replicator& get_replicator() const { return replicator_; }

  // Completes every mutation with an error, because the activation has ended.
  void fail_mutations();

 private:
  struct Submission {
    Mutation mutation;
    Completion on_done;
    AccessCheck check_access;
    // The committed versions of the keys that the result depends on, as read in this activation.
    std::map<std::string, ObjectInfo> loaded_versions;
    // Whether the mutation only makes an object private or removes metadata, which neither a quota
    // nor a full disk refuses. Unknown until one of them would.
    std::optional<bool> is_restriction;
    // Whether the request rows that this store lacks were searched, and the one that was found.
    bool has_searched_missing_rows = false;
    std::optional<RequestRow> remote_row;
  };

  struct CommitWaiter {
    MutationResult result;
    // The size of the entries; 0 for a duplicate request.
    size_t entry_bytes = 0;
    Completion on_done;
  };

  // Lets a gateway repeat a fenced mutation on a key that other clients write continuously.
  struct KeyReservation {
    KeyReservation(Scheduler& scheduler, uint64_t owner) : client_id(owner), timer(scheduler) {}

    uint64_t client_id;
    Timer timer;
    std::list<Submission> waiting;
  };

  Task<void> load_versions(std::list<Submission>::iterator submission,
                           std::vector<std::string> keys);
  Task<void> detect_restriction(std::list<Submission>::iterator submission);
  Task<void> search_missing_rows(std::list<Submission>::iterator submission);
  void execute_or_queue(Submission submission);
  bool is_window_open() const;
  void execute_queued_submissions();
  void execute_submission(Submission submission);
  // Returns the reservation for which `mutation` must wait, or null.
  KeyReservation* find_reservation(const Mutation& mutation);
  void reserve_key(const std::string& key, uint64_t client_id);
  void release_key(const std::string& key);
  FenceConflict describe_conflict(const ObjectInfo& latest) const;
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
  std::map<std::string, KeyReservation> reservations_;
  // The unpurged tombstones that added a row while a member was full.
  std::vector<Sequence> reserve_tombstones_;
  TaskScope tasks_;
};

}  // namespace reckon
