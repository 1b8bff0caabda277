#include "store/index/location_set.h"

#include <xxhash.h>

#include <utility>

namespace reckon {
namespace {

static_assert(sizeof(LocationEntry) == 12);

constexpr uint64_t kExtentUnitSize = 256;
constexpr uint8_t kHasDataBit = 0x80;
constexpr int kOffsetBitCount = 36;
constexpr uint64_t kRelocationBit = uint64_t{1} << 27;

constexpr size_t kMaxLoadPercent = 80;
constexpr size_t kResizedLoadPercent = 64;
constexpr size_t kMinLoadPercent = 40;
constexpr size_t kSpareSlotCount = 4;

uint64_t count_extent_units(uint64_t offset, uint64_t size) {
  return (offset % kExtentUnitSize + size + kExtentUnitSize - 1) / kExtentUnitSize;
}

}  // namespace

std::optional<LocationEntry> LocationEntry::from_location(uint32_t fingerprint,
                                                          const RecordLocation& location) {
  const auto [segment, offset] = location.position;
  const bool is_relocated = is_relocation_segment(segment);
  const uint64_t number = is_relocated ? segment - kFirstRelocationSegment : segment;
  const bool has_data = location.data_size <= kDataBlockSize &&
                        count_extent_units(offset, location.get_size()) < kHasDataBit;
  const uint64_t unit_count =
      count_extent_units(offset, has_data ? location.get_size() : location.header_size);
  if (number >= kRelocationBit || offset >> kOffsetBitCount != 0 || unit_count >= kHasDataBit) {
    return std::nullopt;
  }
  LocationEntry entry;
  entry.fingerprint_ = fingerprint;
  entry.size_code_ = unit_count | (has_data ? kHasDataBit : 0);
  entry.position_ = (number | (is_relocated ? kRelocationBit : 0)) << kOffsetBitCount | offset;
  return entry;
}

RecordExtent LocationEntry::get_extent() const {
  const uint64_t number = position_ >> kOffsetBitCount;
  const uint64_t offset = position_ % (uint64_t{1} << kOffsetBitCount);
  const SegmentNumber segment =
      number < kRelocationBit ? number : number - kRelocationBit + kFirstRelocationSegment;
  const uint64_t size = size_code_ % kHasDataBit * kExtentUnitSize - offset % kExtentUnitSize;
  return {{segment, offset}, static_cast<uint32_t>(size), size_code_ >= kHasDataBit};
}

uint64_t LocationEntry::compute_hash() const { return XXH3_64bits(this, sizeof(*this)); }

const LocationEntry* LocationSet::find_entry(uint32_t fingerprint) const {
  if (slots_.empty()) return nullptr;
  const LocationEntry* found = nullptr;
  for (size_t index = get_home_index(fingerprint); !slots_[index].is_empty();
       index = get_next_index(index)) {
    if (slots_[index].get_fingerprint() != fingerprint) continue;
    if (found != nullptr) return nullptr;
    found = &slots_[index];
  }
  return found;
}

size_t LocationSet::find_index(const LocationEntry& entry) const {
  size_t index = get_home_index(entry.get_fingerprint());
  while (!slots_[index].is_empty() && slots_[index] != entry) index = get_next_index(index);
  return index;
}

bool LocationSet::has_entry(const LocationEntry& entry) const {
  return !slots_.empty() && !slots_[find_index(entry)].is_empty();
}

bool LocationSet::insert_entry(const LocationEntry& entry) {
  reserve_entries(size_ + 1);
  LocationEntry& slot = slots_[find_index(entry)];
  if (!slot.is_empty()) return false;
  slot = entry;
  ++size_;
  return true;
}

bool LocationSet::erase_entry(const LocationEntry& entry) {
  if (slots_.empty()) return false;
  size_t gap_index = find_index(entry);
  if (slots_[gap_index].is_empty()) return false;
  const auto get_distance = [&](size_t from, size_t to) {
    return to >= from ? to - from : to + slots_.size() - from;
  };
  // Moves each later entry of the cluster into the gap, unless that precedes its home slot.
  for (size_t index = get_next_index(gap_index); !slots_[index].is_empty();
       index = get_next_index(index)) {
    if (get_distance(get_home_index(slots_[index].get_fingerprint()), index) >=
        get_distance(gap_index, index)) {
      slots_[std::exchange(gap_index, index)] = slots_[index];
    }
  }
  slots_[gap_index] = {};
  --size_;
  if ((size_ + kSpareSlotCount) * 100 < slots_.size() * kMinLoadPercent) resize_slots(size_);
  return true;
}

void LocationSet::reserve_entries(size_t entry_count) {
  if (entry_count * 100 > slots_.size() * kMaxLoadPercent) resize_slots(entry_count);
}

void LocationSet::resize_slots(size_t entry_count) {
  const size_t slot_count = entry_count * 100 / kResizedLoadPercent + kSpareSlotCount;
  for (const LocationEntry& entry : std::exchange(slots_, std::vector<LocationEntry>(slot_count))) {
    if (!entry.is_empty()) slots_[find_index(entry)] = entry;
  }
}

}  // namespace reckon
