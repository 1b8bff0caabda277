#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <string>

#include "runtime/callback.h"

namespace reckon::gateway {

// Lets one request at a time commit a write to each key, in the order of their entries.
// Thread-safe.
class CommitQueue {
  using Waiters = std::list<Callback<>>;

 public:
  // Is in the queue of `name` until its destruction.
  class Entry {
   public:
    // Unless is_first(), `on_first` runs once all earlier entries are destroyed, on any thread and
    // under the queue's mutex.
    Entry(CommitQueue& queue, std::string name, Callback<> on_first);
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
