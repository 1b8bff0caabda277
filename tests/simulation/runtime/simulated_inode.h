#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "runtime/file_system.h"
#include "simulation/runtime/seeded_random.h"

namespace reckon {

// One file: what a process reads, and the sectors in which the disk differs from that.
class SimulatedInode {
 public:
  static constexpr size_t kSectorSize = File::kSectorSize;

  explicit SimulatedInode(std::string durable_contents = {})
      : contents_(std::move(durable_contents)), durable_size_(contents_.size()) {}

  // An unreadable sector appears as corrupt bytes.
  const std::string& get_contents() const { return contents_; }
  std::string get_durable_contents() const;
  // Returns nothing if the range overlaps an unreadable sector.
  std::optional<std::string> read(uint64_t offset, size_t size, bool bypasses_cache) const;

  // Returns false if the write covers only part of an unreadable sector, which it would have to
  // read.
  bool write(uint64_t offset, std::string_view data);
  void resize(uint64_t size);
  // Makes the file size and the dirty sectors that overlap the range durable.
  void sync_range(uint64_t offset, uint64_t size);
  // As Linux after a write error: the dirty sectors in the range stay cached and become clean, but
  // each misses the disk with `loss_probability`.
  void fail_sync(uint64_t offset, uint64_t size, SeededRandom& random, double loss_probability);
  void evict_clean_sectors();
  // A power loss. Reverts the size and each dirty sector with `loss_probability`. With
  // `tear_probability`, such a sector is instead partly written, corrupt or unreadable.
  void lose_unsynced_writes(SeededRandom& random, double loss_probability, double tear_probability);

  void corrupt_byte(uint64_t offset) { contents_.at(offset) ^= 0x10; }
  // Corrupts the disk beneath a clean cached sector, which reads return until it is evicted.
  void corrupt_byte_beneath_cache(uint64_t offset);
  // The sector that contains `offset` stays unreadable until it is overwritten or truncated.
  void make_sector_unreadable(uint64_t offset);

 private:
  // The contents on disk, by the offset of the sector.
  using Sectors = std::map<uint64_t, std::string>;

  std::string copy_sector(uint64_t offset) const;
  void mark_dirty(uint64_t begin_offset, uint64_t end_offset);
  void tear_sector(uint64_t offset, std::string_view durable_contents, SeededRandom& random);
  void destroy_sector(uint64_t offset);

  std::string contents_;
  uint64_t durable_size_;
  Sectors dirty_sectors_;
  // Clean in the page cache, which differs from the disk.
  Sectors stale_sectors_;
  std::set<uint64_t> unreadable_offsets_;
};

}  // namespace reckon
