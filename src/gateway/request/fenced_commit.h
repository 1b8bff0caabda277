#pragma once

// Keeps an abandoned write from replacing a later write of the same client, through any gateway.
//
// The gateway reads the key's version, checks that the connection is open and that WriteOrder lets
// the write replace that version, and then commits on the condition of it. A write that the client
// sends after closing the connection changes the version, so the abandoned one commits before it or
// never. See journal/abandoned-requests.md.

#include "gateway/request/write_order.h"

namespace reckon::gateway {

// Fails with Unavailable if the client has closed the connection.
Result<void> check_client_connected(const HttpRequest& http);

// One request's write of one key. Create it before any slow step, such as reading the body.
class FencedCommit {
 public:
  // `key` is a stored key in the pool of `request`, which must outlive this object.
  FencedCommit(const S3Request& request, std::string key)
      : request_(request), order_(request, std::move(key)) {}
  // For the object that `request` names.
  explicit FencedCommit(const S3Request& request)
      : FencedCommit(request, make_object_key(request.path.key)) {}

  // Returns once this gateway has committed the earlier writes of the key. A commit takes and ends
  // the turn by itself. A write that depends on the current version takes it before it reads that
  // version, which those writes would replace.
  Task<Result<void>> wait_for_turn();
  void end_turn() { queue_entry_.reset(); }
  // Requires the turn. Returns once the primary has executed the earlier writes of all gateways.
  Task<Result<void>> probe_version();

  Task<Result<MutationResult>> commit_mutation(Mutation mutation);
  CommitFunction get_commit_function() {
    return std::bind_front(&FencedCommit::commit_mutation, this);
  }
  // See update_metadata().
  Task<Result<void>> edit_metadata(std::function<void(Metadata&)> edit);

  // Returns whether the commit failed only because a later write had replaced the key. A plain put
  // or delete then counts as applied directly before that write.
  bool was_overwritten() const { return was_overwritten_; }

 private:
  void enter_queue(std::optional<ReadStamp> start);
  // `is_edit` means that the caller follows a failed condition with a new mutation.
  Task<Result<MutationResult>> run_attempts(bool is_edit, Mutation mutation);
  Task<Result<MutationResult>> send_mutation(Mutation mutation);
  Task<Result<ObservedVersion>> read_version(std::string key) const;
  Task<Result<bool>> check_other_keys(const Mutation& mutation) const;
  void record_conflict(const MutationResult& result);
  Condition make_condition(const ObservedVersion& current) const;
  Result<Duration> get_remaining_time() const;

  const S3Request& request_;
  WriteOrder order_;
  bool has_used_first_read_ = false;
  std::optional<CommitQueue::Entry> queue_entry_;
  Future<> turn_;
  MonotonicTime deadline_;
  // The latest known version. Absent if the key must be read again.
  std::optional<ObservedVersion> current_;
  // Of the last attempt whose condition failed, or 0.
  Sequence conflict_sequence_ = 0;
  bool was_overwritten_ = false;
};

}  // namespace reckon::gateway
