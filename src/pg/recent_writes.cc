#include "pg/recent_writes.h"

#include "map/placement.h"

namespace reckon {
namespace {

constexpr size_t kMaxRecentKeyCount = 64;

}  // namespace

void RecentWrites::record_write(const Mutation& mutation, Sequence sequence, MonotonicTime time) {
  const std::optional<WriteFence>& fence = mutation.fence;
  if (!fence && get_key_space(mutation.object.key) != KeySpace::Object) return;
  const MonotonicTime start_time = fence ? time - fence->request_age : time;
  Entry entry{.key_hash = hash_object_name(mutation.object.key), .start_time = start_time};
  if (const auto previous = std::ranges::find(entries_, entry.key_hash, &Entry::key_hash);
      previous != entries_.end()) {
    entry = *previous;
    entries_.erase(previous);
  } else if (entries_.size() == kMaxRecentKeyCount) {
    entries_.erase(entries_.begin());
  }
  entry.sequence = sequence;
  entry.start_time = std::max(entry.start_time, start_time);
  if (fence && fence->is_unconditional && fence->read_stamp)
    entry.overwrite_stamp = fence->read_stamp;
  if (!mutation.object.info.exists()) {
    // Once a tombstone is purged, a read of its key no longer shows that it followed that put.
    entry.overwrite_sequence = 0;
  } else if (!mutation.has_condition_on_object()) {
    entry.overwrite_sequence = sequence;
  }
  entries_.push_back(entry);
}

const RecentWrites::Entry* RecentWrites::find_entry(Sequence sequence) const {
  const auto entry = std::ranges::find(entries_, sequence, &Entry::sequence);
  return entry == entries_.end() ? nullptr : &*entry;
}

}  // namespace reckon
