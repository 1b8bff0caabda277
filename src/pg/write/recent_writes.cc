#include "pg/write/recent_writes.h"

#include "map/placement.h"

namespace reckon {
namespace {

constexpr size_t kMaxRecentKeyCount = 64;

}  // namespace

void RecentWrites::record_write(const Mutation& mutation, Sequence sequence, MonotonicTime time,
                                MonotonicTime order_time) {
  const std::optional<WriteFence>& fence = mutation.fence;
  const MonotonicTime start_time = fence ? time - fence->request_age : time;
  // A part renews the marker of its upload, which an abort deletes.
  for (Sequence companion_sequence = sequence;
       const StoredObject& companion : mutation.companions) {
    ++companion_sequence;
    if (companion.info.exists()) {
      update_entry(companion.key, companion_sequence, start_time, order_time);
    }
  }
  if (!fence && get_key_space(mutation.object.key) != KeySpace::Object) return;
  // Such a delete may replace the tombstone of a later write, which `start_time` includes.
  if (fence && !fence->is_overwrite() && !mutation.object.info.exists()) {
    order_time = std::max(order_time, start_time);
  }
  Entry& entry = update_entry(mutation.object.key, sequence, start_time, order_time);
  if (fence && fence->is_overwrite()) entry.overwrite_stamp = fence->read_stamp;
  if (fence || !mutation.object.info.exists()) {
    // A write that counted as overwritten by that put would precede this one, which its client may
    // have abandoned. Once a tombstone is purged, a read no longer shows that it followed that put.
    entry.overwrite_sequence = 0;
  } else if (!mutation.has_condition_on_object()) {
    entry.overwrite_sequence = sequence;
    entry.overwrite_time = order_time;
  }
}

RecentWrites::Entry& RecentWrites::update_entry(const std::string& key, Sequence sequence,
                                                MonotonicTime start_time,
                                                MonotonicTime order_time) {
  Entry entry{
      .key_hash = hash_object_name(key), .start_time = start_time, .order_time = order_time};
  if (const auto previous = std::ranges::find(entries_, entry.key_hash, &Entry::key_hash);
      previous != entries_.end()) {
    entry = *previous;
    entries_.erase(previous);
  } else if (entries_.size() == kMaxRecentKeyCount) {
    entries_.erase(entries_.begin());
  }
  entry.version = ObjectVersion{sequence};
  entry.start_time = std::max(entry.start_time, start_time);
  entry.order_time = std::max(entry.order_time, order_time);
  return entries_.emplace_back(entry);
}

const RecentWrites::Entry* RecentWrites::find_entry(ObjectVersion version) const {
  const auto entry = std::ranges::find(entries_, version, &Entry::version);
  return entry == entries_.end() ? nullptr : &*entry;
}

}  // namespace reckon
