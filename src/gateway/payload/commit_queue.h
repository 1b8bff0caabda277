#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "protocol/client_messages.h"
#include "runtime/callback.h"

namespace reckon::gateway {

// Makes a write of a key wait for those with an earlier start time. It never waits for a later one,
// which may be waiting for it at the primary, or for one with a start time from another node's
// clock. A write without a start time waits for all that entered before it. Thread-safe.
class CommitQueue {
  struct Waiter {
    std::optional<ReadStamp> start;
    // Null once it has the turn.
    Callback<> on_first;
  };
  using Waiters = std::list<Waiter>;

 public:
  // Is in the queue of `name` until its destruction.
  class Entry {
   public:
    // Unless is_first(), `on_first` runs once all predecessors are destroyed, on any thread and
    // under the queue's mutex.
    Entry(CommitQueue& queue, std::string name, std::optional<ReadStamp> start,
          Callback<> on_first);
    Entry(const Entry&) = delete;
    ~Entry();

    // As of the construction.
    bool is_first() const { return is_first_; }

   private:
    CommitQueue& queue_;
    const std::string name_;
    Waiters::iterator position_;
    bool is_first_;
  };

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::string, Waiters> waiters_;
};

}  // namespace reckon::gateway
