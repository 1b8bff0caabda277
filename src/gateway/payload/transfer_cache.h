#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>
#include <mutex>

#include "gateway/fair_budget.h"
#include "protocol/client_messages.h"
#include "reckon/types.h"
#include "runtime/callback.h"

namespace reckon::gateway {

// The whole content of one version of an object.
struct SharedObject {
  ObjectStat stat;
  Reservation reservation;
  std::vector<Bytes> pieces;
  // Of a large object: the read of its key, from which a StreamReader gets the same version.
  std::optional<ReadResult> head;
};

using SharedObjectPointer = std::shared_ptr<const SharedObject>;

// Lets the readers of an object share one transfer from the cluster, and keeps the most recently
// used results. Any of them may be stale, so a reader must compare versions. Thread-safe.
class TransferCache {
 public:
  explicit TransferCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // If `name` is cached or in transfer, returns true and passes the result to `on_done`, on any
  // thread. Otherwise, or if the cached object is `stale_object`, returns false, and the caller
  // must call finish_transfer().
  bool join_transfer(const std::string& name, const SharedObjectPointer& stale_object,
                     Callback<SharedObjectPointer> on_done);
  // `object` is null if the transfer failed or is too large to share.
  void finish_transfer(const std::string& name, const SharedObjectPointer& object);

  uint64_t get_size() const { return size_bytes_; }
  // Evicts objects until they have at most `size_bytes`.
  void shrink_to(uint64_t size_bytes);

 private:
  using Entry = std::pair<std::string, SharedObjectPointer>;
  using Waiters = std::vector<Callback<SharedObjectPointer>>;

  void insert_entry(const std::string& name, const SharedObjectPointer& object);
  void erase_entry(std::list<Entry>::iterator entry);

  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, Waiters> transfers_;
  // Least recently used first.
  std::list<Entry> entries_;
  absl::flat_hash_map<std::string, std::list<Entry>::iterator> entry_index_;
  // Changes only under `mutex_`.
  std::atomic<uint64_t> size_bytes_ = 0;
};

}  // namespace reckon::gateway
