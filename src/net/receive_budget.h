#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "runtime/scheduler.h"
#include "runtime/transport.h"

namespace reckon::net {

struct ReceiveBudgetOptions {
  // Fits a listing of kMaxPgCount pgs, which is the largest request of a client.
  size_t max_frame_bytes = 4 * kMiB;
  // For each access key. A further frame of kMinBulkSize or more waits for `max_bytes`, and one
  // beyond `max_frame_count` closes its connection.
  size_t max_bytes = 256 * kMiB;
  size_t max_frame_count = 4096;
  // A connection is closed if its frame does not grow for this long. The second timeout applies
  // while other frames of the key wait, so that clients that are cut off cannot block them (P9).
  Duration stall_timeout = 30s;
  Duration contended_stall_timeout = 3s;
};

// Bounds the memory that each access key holds in frames that have arrived only in part.
class ReceiveBudget {
 public:
  // `on_admitted` runs when a waiting connection may be read again, and must not call the budget.
  // `on_stalled` must call remove_frame().
  ReceiveBudget(Scheduler& scheduler, ReceiveBudgetOptions options,
                std::function<size_t(ConnectionId)> count_missing_bytes,
                Callback<ConnectionId> on_admitted, Callback<ConnectionId> on_stalled);

  // Records that the current frame of `connection` is incomplete, and has `size_bytes`.
  // Returns whether the connection may be read, or the error with which it must be closed.
  Result<bool> record_frame(ConnectionId connection, const std::string& key_name,
                            size_t size_bytes);
  // Has no effect if `connection` has no recorded frame.
  void remove_frame(ConnectionId connection);

 private:
  struct PartialFrame {
    std::string key_name;
    size_t size_bytes = 0;
    size_t missing_bytes = 0;
    bool is_admitted = false;
    // A sum of check intervals, so that a pause of this process does not count.
    Duration stall_duration{};
  };

  struct KeyUsage {
    size_t frame_count = 0;
    size_t admitted_bytes = 0;
    std::deque<ConnectionId> waiters;
  };

  void admit_waiters(KeyUsage& usage);
  void schedule_stall_check();
  void close_stalled_connections(Duration elapsed);

  const ReceiveBudgetOptions options_;
  std::function<size_t(ConnectionId)> count_missing_bytes_;
  Callback<ConnectionId> on_admitted_;
  Callback<ConnectionId> on_stalled_;
  absl::flat_hash_map<ConnectionId, PartialFrame> frames_;
  absl::flat_hash_map<std::string, KeyUsage> usages_;
  Timer timer_;
};

}  // namespace reckon::net
