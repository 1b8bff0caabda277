#pragma once

#include <atomic>
#include <mutex>

#include "sdk/client_loop.h"

namespace reckon {

// The map, ticket and retry budget that the loops of one Client share. Thread-safe.
class SharedClientState {
 public:
  // Call it once, before `loop` runs.
  void share_budget(ClientLoop& loop) const { loop.context.budget.share_credit(credit_); }
  // Gives both `loop` and this object the newer of their maps and tickets. Only the thread that
  // runs `loop` may call these two, and the first only between the loop's callbacks.
  void synchronize_loop(ClientLoop& loop);
  // The same, but leaves `loop` unchanged.
  void publish_updates(ClientLoop& loop);

  // Both are 0 before the first map.
  uint64_t get_epoch() const { return epoch_; }
  size_t get_node_count() const { return node_count_; }

 private:
  void install_map(ClientLoop& loop);
  void install_ticket(ClientLoop& loop);

  const std::shared_ptr<AttemptBudget::Credit> credit_ = AttemptBudget::create_credit();

  // Guards the members below. The atomic ones may be read without it.
  std::mutex mutex_;
  MapPointer map_;
  MapTracker::TimeSample time_sample_;
  net::Ticket ticket_;
  std::atomic<uint64_t> epoch_ = 0;
  std::atomic<size_t> node_count_ = 0;
  std::atomic<MonotonicTime> ticket_expiry_time_ = MonotonicTime();
};

}  // namespace reckon
