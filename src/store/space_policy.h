#pragma once

// Decides what a store may write as its disk fills. Pure. The capacity has three parts:
//
//   use up to                 takes
//   `usable_bytes`            every write
//   `deletion_limit_bytes`    deletes, and the share of each WriteClass
//   `capacity_bytes`          compaction, checkpoints, merges of the index, and throttled deletes
//
// Above the first limit the store is full, and takes no put, no shard and no copy of object data.
// It resumes as soon as its use is within that limit again. See docs/formats.md.

#include "store/log/index_space.h"
#include "store/store.h"

namespace reckon {

// For each pg. Bounds the part of a full store's reserve that deletes of absent keys take.
inline constexpr size_t kMaxReserveTombstoneCount = 64;

struct StoreSizes {
  // The store's use plus the free space of its file system, at the last measurement.
  uint64_t disk_capacity_bytes = 0;
  // StoreOptions::capacity_bytes.
  uint64_t configured_capacity_bytes = 0;
  uint64_t log_bytes = 0;
  // Of the next segment, if the log has little garbage.
  uint64_t segment_bytes = 0;
  IndexSize index;
};

struct SpaceLimits {
  uint64_t used_bytes = 0;
  uint64_t usable_bytes = 0;
  uint64_t deletion_limit_bytes = 0;
  // At least `used_bytes`.
  uint64_t capacity_bytes = 0;
  // The free space of the file system, whatever the configured capacity is.
  uint64_t available_disk_bytes = 0;

  bool is_full() const { return used_bytes > usable_bytes; }
  bool is_deletion_reserve_exhausted() const { return used_bytes > deletion_limit_bytes; }
};

SpaceLimits compute_space_limits(const StoreSizes& sizes);

// The writes for which StoreUsage::is_full is not the rule.
enum class WriteClass : uint8_t {
  // A copy that only lets another holder release its own. Its size does not matter.
  OptionalCopy,
  // One version in place of a corrupt one, which must leave the room that compaction needs.
  Replacement,
  // All repairs since a Replacement of the largest size was last admitted.
  Repairs,
  // All versions that recovery and reconciliation have added since the store became full.
  CopiedVersions,
  // All replaced chunks that the pgs of this primary keep for readers.
  RetainedChunks,
};

bool is_write_admitted(const StoreUsage& usage, WriteClass write_class, uint64_t size_bytes = 0);

// Returns the largest page of versions that recovery may fetch.
uint64_t compute_max_page_bytes(const StoreUsage& usage);

// These return the `size_bytes` of one write of WriteClass::Repairs and of CopiedVersions.
uint64_t estimate_repair_bytes(const ObjectInfo& info);
uint64_t estimate_version_bytes(std::string_view key, uint64_t data_bytes);

}  // namespace reckon
