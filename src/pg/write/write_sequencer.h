#pragma once

#include <list>

#include "pg/write/key_reservations.h"
#include "pg/write/recent_writes.h"
#include "pg/write/submission.h"

namespace reckon {

// The stage of a primary that orders the writes of a key by the start times of their requests. It
// is the node's half of gateway/request/write_order.h, and the only user of a WriteFence.
//
// A mutation that is no client's write, such as an expiry, neither waits nor changes the order.
class WriteSequencer {
 public:
  // `on_unblocked` gets submissions that have waited, oldest first.
  WriteSequencer(const ActivationContext& context, Callback<std::list<Submission>> on_unblocked)
      : context_(context), on_unblocked_(std::move(on_unblocked)) {}

  void record_write_intent(const std::string& key, const WriteIntent& intent,
                           MonotonicTime read_time);

  // A submission passes through the next five functions in order.
  void assign_order(Submission& submission) const;
  // Returns true, and takes `submission`, if it must wait for an earlier write.
  bool block_if_reserved(Submission& submission);
  // Returns whether the mutation is applied although `condition` does not hold, because the version
  // that it replaces is from an earlier request.
  bool overrides_condition(const Submission& submission, const Condition& condition) const;
  // Adds what a gateway needs to `result`, whose outcome is decided. Call it before the append.
  // Returns the id of the reservation that ends with the append, if any.
  std::optional<uint64_t> record_result(const Submission& submission, MutationResult& result);
  void release_key(const std::string& key, uint64_t intent_id);

  // Only adds to `result`, for a mutation that was executed before.
  void describe_result(const Submission& submission, MutationResult& result) const;

  bool has_blocked_submissions() const { return !blocked_.empty(); }
  std::list<Submission> take_blocked_submissions();

 private:
  MonotonicTime get_time() const { return context_.node.scheduler.get_time(); }
  // Returns a key whose earlier writes `submission` must wait for, or null.
  const std::string* find_blocking_key(const Submission& submission) const;
  void handle_reservation_timeout(const std::string& key, uint64_t intent_id);
  // Returns whether the write of `latest` is ordered before the one with `fence`.
  bool is_earlier_write(const ObjectInfo& latest, const WriteFence& fence) const;
  // `submission` has a fence.
  FenceConflict describe_conflict(const Submission& submission) const;

  const ActivationContext& context_;
  Callback<std::list<Submission>> on_unblocked_;
  // The end of the log when the activation began.
  const Sequence initial_end_ = context_.replica.get_state().get_end();
  RecentWrites recent_writes_;
  KeyReservations reservations_{context_.node.scheduler,
                                std::bind_front(&WriteSequencer::handle_reservation_timeout, this)};
  // By key, the mutations that wait for a reservation.
  std::map<std::string, std::list<Submission>> blocked_;
};

}  // namespace reckon
