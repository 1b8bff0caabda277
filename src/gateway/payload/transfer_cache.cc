#include "gateway/payload/transfer_cache.h"

namespace reckon::gateway {
namespace {

// Reading a smaller object again costs about as much as revalidating it.
constexpr uint64_t kMinCachedSize = 64 * kKiB;

}  // namespace

bool TransferCache::join_transfer(const std::string& name, const SharedObjectPointer& stale_object,
                                  Callback<SharedObjectPointer> on_done) {
  std::unique_lock lock(mutex_);
  if (const auto found = entry_index_.find(name); found != entry_index_.end()) {
    const auto entry = found->second;
    if (SharedObjectPointer object = entry->second; object != stale_object) {
      entries_.splice(entries_.end(), entries_, entry);
      lock.unlock();
      on_done(std::move(object));
      return true;
    }
    erase_entry(entry);
  }
  const auto [transfer, is_new] = transfers_.try_emplace(name);
  if (!is_new) transfer->second.push_back(std::move(on_done));
  return !is_new;
}

void TransferCache::finish_transfer(const std::string& name, const SharedObjectPointer& object) {
  std::unique_lock lock(mutex_);
  Waiters waiters = std::move(transfers_.extract(name).mapped());
  if (object && object->stat.size_bytes >= kMinCachedSize) insert_entry(name, object);
  lock.unlock();
  for (auto& on_done : waiters) on_done(object);
}

void TransferCache::shrink_to(uint64_t size_bytes) {
  if (size_bytes_ <= size_bytes) return;
  const std::lock_guard lock(mutex_);
  while (size_bytes_ > size_bytes) erase_entry(entries_.begin());
}

void TransferCache::insert_entry(const std::string& name, const SharedObjectPointer& object) {
  entry_index_[name] = entries_.emplace(entries_.end(), name, object);
  size_bytes_ += object->stat.size_bytes;
  while (size_bytes_ > capacity_bytes_) erase_entry(entries_.begin());
}

void TransferCache::erase_entry(std::list<Entry>::iterator entry) {
  size_bytes_ -= entry->second->stat.size_bytes;
  entry_index_.erase(entry->first);
  entries_.erase(entry);
}

}  // namespace reckon::gateway
