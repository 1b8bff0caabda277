#include "simulation/runtime/simulated_inode.h"

#include <ranges>

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr size_t kLogicalSectorSize = 512;

// Ignores the part of `source` that lies beyond the end of `destination`.
void overwrite_range(std::string& destination, uint64_t offset, std::string_view source) {
  if (offset < destination.size()) source.copy(&destination[offset], destination.size() - offset);
}

// Returns the elements of `sectors`, whose keys are offsets, that overlap the range.
auto find_overlap(auto& sectors, uint64_t offset, uint64_t size) {
  const auto first = sectors.lower_bound(round_down_to_sector(offset));
  return std::ranges::subrange(first, size == 0 ? first : sectors.lower_bound(offset + size));
}

void erase_overlap(auto& sectors, uint64_t offset, uint64_t size) {
  const auto overlap = find_overlap(sectors, offset, size);
  sectors.erase(overlap.begin(), overlap.end());
}

}  // namespace

std::string SimulatedInode::get_durable_contents() const {
  std::string contents = contents_;
  contents.resize(durable_size_);
  for (const Sectors* sectors : {&dirty_sectors_, &stale_sectors_}) {
    for (const auto& [offset, sector] : *sectors) overwrite_range(contents, offset, sector);
  }
  return contents;
}

std::optional<std::string> SimulatedInode::read(uint64_t offset, size_t size,
                                                bool bypasses_cache) const {
  std::string data = contents_.substr(std::min<uint64_t>(offset, contents_.size()), size);
  if (!find_overlap(unreadable_offsets_, offset, data.size()).empty()) return std::nullopt;
  if (!bypasses_cache) return data;
  for (const auto& [sector_offset, sector] : find_overlap(stale_sectors_, offset, data.size())) {
    const uint64_t start = std::max(offset, sector_offset);
    overwrite_range(data, start - offset, std::string_view(sector).substr(start - sector_offset));
  }
  return data;
}

bool SimulatedInode::write(uint64_t offset, std::string_view data) {
  const uint64_t end_offset = offset + data.size();
  for (const uint64_t sector_offset : find_overlap(unreadable_offsets_, offset, data.size())) {
    const uint64_t sector_end = std::min<uint64_t>(sector_offset + kSectorSize, contents_.size());
    if (sector_offset < offset || sector_end > end_offset) return false;
  }
  mark_dirty(offset, end_offset);
  erase_overlap(unreadable_offsets_, offset, data.size());
  if (end_offset > contents_.size()) contents_.resize(end_offset);
  overwrite_range(contents_, offset, data);
  return true;
}

void SimulatedInode::resize(uint64_t size) {
  mark_dirty(size, std::min<uint64_t>(contents_.size(), durable_size_));
  stale_sectors_.erase(stale_sectors_.lower_bound(size), stale_sectors_.end());
  unreadable_offsets_.erase(unreadable_offsets_.lower_bound(size), unreadable_offsets_.end());
  contents_.resize(size);
}

void SimulatedInode::sync_range(uint64_t offset, uint64_t size) {
  durable_size_ = contents_.size();
  erase_overlap(dirty_sectors_, offset, size);
  dirty_sectors_.erase(dirty_sectors_.lower_bound(durable_size_), dirty_sectors_.end());
}

void SimulatedInode::fail_sync(uint64_t offset, uint64_t size, SeededRandom& random,
                               double loss_probability) {
  for (const auto& sector : find_overlap(dirty_sectors_, offset, size)) {
    if (random.draw_bool(loss_probability)) stale_sectors_.insert(sector);
  }
  erase_overlap(dirty_sectors_, offset, size);
}

void SimulatedInode::evict_clean_sectors() {
  for (const auto& [offset, sector] : std::exchange(stale_sectors_, {})) {
    RECKON_COUNT_EVENT("simulator_stale_sector_evicted");
    overwrite_range(contents_, offset, sector);
  }
}

void SimulatedInode::lose_unsynced_writes(SeededRandom& random, double loss_probability,
                                          double tear_probability) {
  evict_clean_sectors();
  // A truncation does not write to the sectors that it removes.
  const uint64_t written_size = contents_.size();
  if (random.draw_bool(loss_probability)) contents_.resize(durable_size_);
  for (const auto& [offset, sector] : std::exchange(dirty_sectors_, {})) {
    if (offset >= contents_.size() || !random.draw_bool(loss_probability)) continue;
    if (offset < written_size && random.draw_bool(tear_probability)) {
      tear_sector(offset, sector, random);
    } else {
      overwrite_range(contents_, offset, sector);
    }
  }
  durable_size_ = contents_.size();
  resize(durable_size_);
}

void SimulatedInode::tear_sector(uint64_t offset, std::string_view durable_contents,
                                 SeededRandom& random) {
  RECKON_COUNT_EVENT("simulator_sector_torn");
  if (random.draw_bool()) {
    return random.draw_bool() ? destroy_sector(offset) : make_sector_unreadable(offset);
  }
  for (size_t start = 0; start < kSectorSize; start += kLogicalSectorSize) {
    if (random.draw_bool()) continue;
    overwrite_range(contents_, offset + start, durable_contents.substr(start, kLogicalSectorSize));
  }
}

void SimulatedInode::corrupt_byte_beneath_cache(uint64_t offset) {
  const uint64_t sector_offset = round_down_to_sector(offset);
  if (dirty_sectors_.contains(sector_offset)) return;
  const auto sector = stale_sectors_.try_emplace(sector_offset, copy_sector(sector_offset)).first;
  sector->second[offset - sector_offset] ^= 0x10;
}

void SimulatedInode::make_sector_unreadable(uint64_t offset) {
  unreadable_offsets_.insert(round_down_to_sector(offset));
  destroy_sector(round_down_to_sector(offset));
}

void SimulatedInode::destroy_sector(uint64_t offset) {
  overwrite_range(contents_, offset, std::string(kSectorSize, '\x5A'));
}

std::string SimulatedInode::copy_sector(uint64_t offset) const {
  std::string sector = contents_.substr(std::min<uint64_t>(offset, contents_.size()), kSectorSize);
  sector.resize(kSectorSize);
  return sector;
}

void SimulatedInode::mark_dirty(uint64_t begin_offset, uint64_t end_offset) {
  if (begin_offset >= end_offset) return;
  for (uint64_t offset = round_down_to_sector(begin_offset); offset < end_offset;
       offset += kSectorSize) {
    dirty_sectors_.insert(stale_sectors_.extract(offset));
    if (!dirty_sectors_.contains(offset)) dirty_sectors_[offset] = copy_sector(offset);
  }
}

}  // namespace reckon
