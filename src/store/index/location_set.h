#pragma once

#include <boost/endian/arithmetic.hpp>
#include <optional>
#include <vector>

#include "store/log/log_record.h"

namespace reckon {

// The bytes of the log that hold a record. They may extend past its end.
struct RecordExtent {
  LogPosition position;
  uint32_t size = 0;
  // Its data is one block, and the extent ends in the record's last sector.
  bool is_small = false;
};

// A RecordExtent with 24 bits of its key's hash. Checkpoints store these 12 bytes.
class LocationEntry {
 public:
  static constexpr int kFingerprintBitCount = 24;

  // Returns nothing if `location` is empty, or its segment number, offset or size is too large.
  static std::optional<LocationEntry> from_location(uint32_t fingerprint,
                                                    const RecordLocation& location);

  bool is_empty() const { return size_code_ == 0; }
  uint32_t get_fingerprint() const { return fingerprint_; }
  RecordExtent get_extent() const;
  uint64_t compute_hash() const;

  friend bool operator==(const LocationEntry&, const LocationEntry&) = default;

 private:
  boost::endian::little_uint24_t fingerprint_ = 0;
  // The high bit is RecordExtent::is_small. The others count the 256-byte units that a small record
  // overlaps, or the sectors of another: singly up to 64, and then by fours.
  uint8_t size_code_ = 0;
  // From the high bit: whether it is a relocation segment (1), its number (27), the offset (36).
  boost::endian::little_uint64_t position_ = 0;
};

// A set of entries that is searched by fingerprint, with linear probing. It grows by a ninth at a
// time, so an entry takes 15 to 17 bytes, against up to 33 in a table that doubles. The order of
// its slots depends only on its changes, which keeps simulations deterministic.
class LocationSet {
 public:
  size_t get_size() const { return size_; }
  // Some of them are empty.
  const std::vector<LocationEntry>& get_slots() const { return slots_; }
  // Returns null unless exactly one entry has `fingerprint`.
  const LocationEntry* find_entry(uint32_t fingerprint) const;
  // Starts loading the memory of a later search or change.
  void prefetch_entry(uint32_t fingerprint) const {
    __builtin_prefetch(slots_.data() + get_home_index(fingerprint));
  }
  bool has_entry(const LocationEntry& entry) const;

  // These two return false, without effect, if `entry` is already present or absent.
  bool insert_entry(const LocationEntry& entry);
  bool erase_entry(const LocationEntry& entry);
  // Must precede the insertion of another set's entries in slot order, which would form one
  // cluster.
  void reserve_entries(size_t entry_count);

 private:
  size_t get_home_index(uint32_t fingerprint) const {
    return fingerprint * slots_.size() >> LocationEntry::kFingerprintBitCount;
  }
  size_t get_next_index(size_t index) const { return index + 1 == slots_.size() ? 0 : index + 1; }
  // Returns the index of `entry`, or of the empty slot in which it belongs. Requires a slot.
  size_t find_index(const LocationEntry& entry) const;
  void resize_slots(size_t entry_count);

  std::vector<LocationEntry> slots_;
  size_t size_ = 0;
};

}  // namespace reckon
