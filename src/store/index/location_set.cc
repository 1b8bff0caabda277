#include "store/index/location_set.h"

#include <xxhash.h>

#include <utility>

#include "runtime/file_system.h"

namespace reckon {
namespace {

static_assert(sizeof(LocationEntry) == 12);

constexpr uint64_t kSmallUnitSize = 256;
constexpr uint8_t kIsSmallBit = 0x80;
constexpr uint64_t kMaxExactSectorCount = 64;
constexpr uint64_t kSectorsPerStep = 4;
constexpr int kOffsetBitCount = 36;
constexpr uint64_t kRelocationBit = uint64_t{1} << 27;

constexpr size_t kMaxLoadPercent = 80;
constexpr size_t kResizedLoadPercent = 72;
constexpr size_t kMinLoadPercent = 40;
constexpr size_t kSpareSlotCount = 4;

// Returns the number of aligned units that the record overlaps.
uint64_t count_units(const RecordLocation& location, uint64_t unit_size) {
  return (location.position.offset % unit_size + location.get_size() + unit_size - 1) / unit_size;
}

// Returns 0 if the record is too large.
uint8_t encode_size(const RecordLocation& location) {
  const uint64_t unit_count = count_units(location, kSmallUnitSize);
  if (location.data_size <= kDataBlockSize && unit_count < kIsSmallBit) {
    return kIsSmallBit | unit_count;
  }
  uint64_t code = count_units(location, File::kSectorSize);
  if (code > kMaxExactSectorCount) {
    code = kMaxExactSectorCount + (code - kMaxExactSectorCount - 1) / kSectorsPerStep + 1;
  }
  return code < kIsSmallBit ? code : 0;
}

uint32_t decode_size(uint8_t code, uint64_t offset) {
  if (code >= kIsSmallBit) return (code - kIsSmallBit) * kSmallUnitSize - offset % kSmallUnitSize;
  const uint64_t exact_count = std::min<uint64_t>(code, kMaxExactSectorCount);
  const uint64_t sector_count = exact_count + (code - exact_count) * kSectorsPerStep;
  return sector_count * File::kSectorSize - offset % File::kSectorSize;
}

}  // namespace

std::optional<LocationEntry> LocationEntry::from_location(uint32_t fingerprint,
                                                          const RecordLocation& location) {
  const auto [segment, offset] = location.position;
  const bool is_relocated = is_relocation_segment(segment);
  const uint64_t number = is_relocated ? segment - kFirstRelocationSegment : segment;
  const uint8_t size_code = encode_size(location);
  if (number >= kRelocationBit || offset >> kOffsetBitCount != 0 || size_code == 0 ||
      location.header_size == 0) {
    return std::nullopt;
  }
  LocationEntry entry;
  entry.fingerprint_ = fingerprint;
  entry.size_code_ = size_code;
  entry.position_ = (number | (is_relocated ? kRelocationBit : 0)) << kOffsetBitCount | offset;
  return entry;
}

RecordExtent LocationEntry::get_extent() const {
  const uint64_t number = position_ >> kOffsetBitCount;
  const uint64_t offset = position_ % (uint64_t{1} << kOffsetBitCount);
  const SegmentNumber segment =
      number < kRelocationBit ? number : number - kRelocationBit + kFirstRelocationSegment;
  return {{segment, offset}, decode_size(size_code_, offset), size_code_ >= kIsSmallBit};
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
