#include "store/space_policy.h"

#include <algorithm>

#include "common/units.h"
#include "protocol/holder_release.h"

namespace reckon {
namespace {

// One for the output of compaction, and one that is preallocated.
constexpr uint64_t kReclamationSegmentCount = 2;
// Deletes and accepted puts have a further segment, and this fraction of the index's size.
constexpr uint64_t kDeletionReserveDivisor = 4;
// Compaction needs this fraction of the store's size.
constexpr uint64_t kCompactionRoomDivisor = 16;
// Without that room, repairs may still take this fraction of the free space.
constexpr uint64_t kRepairReserveDivisor = 8;
// Of the capacity.
constexpr uint64_t kMaxRetainedPercent = 2;
// Of the free space. A page is stored whole, and its index rows can take several times its size.
constexpr uint64_t kPageDivisor = 32;
constexpr uint64_t kBatchPaddingBytes = 4 * kKiB;
// A record, its summary, and two index rows that each exist three times during a merge.
constexpr uint64_t kVersionOverheadBytes = 512;
constexpr uint64_t kKeyCopyCount = 8;

uint64_t compute_remaining_bytes(uint64_t total_bytes, uint64_t taken_bytes) {
  return total_bytes - std::min(total_bytes, taken_bytes);
}

}  // namespace

SpaceLimits compute_space_limits(const StoreSizes& sizes) {
  const IndexSize& index = sizes.index;
  const uint64_t used_bytes = sizes.log_bytes + index.disk_bytes;
  const uint64_t capacity_bytes =
      sizes.configured_capacity_bytes > 0
          ? std::min(sizes.disk_capacity_bytes, sizes.configured_capacity_bytes)
          : sizes.disk_capacity_bytes;
  // A checkpoint writes the buffered changes, and a merge then needs a second copy of the index.
  const uint64_t reclamation_bytes =
      kReclamationSegmentCount * sizes.segment_bytes + index.disk_bytes + 2 * index.buffered_bytes;
  const uint64_t deletion_bytes =
      sizes.segment_bytes + (index.disk_bytes + index.buffered_bytes) / kDeletionReserveDivisor;
  return {
      .used_bytes = used_bytes,
      .usable_bytes = compute_remaining_bytes(capacity_bytes, reclamation_bytes + deletion_bytes),
      .deletion_limit_bytes = compute_remaining_bytes(capacity_bytes, reclamation_bytes),
      .capacity_bytes = std::max(capacity_bytes, used_bytes),
      .available_disk_bytes = compute_remaining_bytes(sizes.disk_capacity_bytes, used_bytes)};
}

bool is_write_admitted(const StoreUsage& usage, WriteClass write_class, uint64_t size_bytes) {
  const uint64_t free_bytes = compute_remaining_bytes(usage.capacity_bytes, usage.used_bytes);
  switch (write_class) {
    case WriteClass::OptionalCopy:
      // The monitors apply this rule too.
      return has_spare_space(usage.used_bytes, usage.capacity_bytes);
    case WriteClass::Replacement:
      return !usage.is_full || usage.used_bytes / kCompactionRoomDivisor + size_bytes <= free_bytes;
    case WriteClass::Repairs:
      return size_bytes <= free_bytes / kRepairReserveDivisor;
    case WriteClass::CopiedVersions:
      // They have reduced `free_bytes`, so half of the reserve remains for deletes and compaction.
      return !usage.is_full || size_bytes <= free_bytes;
    case WriteClass::RetainedChunks:
      return size_bytes <= usage.capacity_bytes / 100 * kMaxRetainedPercent;
  }
  return false;
}

uint64_t compute_max_page_bytes(const StoreUsage& usage) {
  return compute_remaining_bytes(usage.capacity_bytes, usage.used_bytes) / kPageDivisor;
}

uint64_t estimate_repair_bytes(const ObjectInfo& info) {
  return kBatchPaddingBytes + get_max_data_size(info);
}

uint64_t estimate_version_bytes(std::string_view key, uint64_t data_bytes) {
  return kVersionOverheadBytes + kKeyCopyCount * key.size() + data_bytes;
}

}  // namespace reckon
