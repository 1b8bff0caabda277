#include "simulation/runtime/simulated_disk.h"

namespace reckon {

void SimulatedInode::write(uint64_t offset, std::string_view data) {
  save_sectors(offset, offset + data.size());
  if (offset + data.size() > contents_.size()) contents_.resize(offset + data.size());
  data.copy(contents_.data() + offset, data.size());
}

void SimulatedInode::resize(uint64_t size) {
  save_sectors(size, std::min<uint64_t>(contents_.size(), durable_size_));
  contents_.resize(size);
}

void SimulatedInode::sync_range(uint64_t offset, uint64_t size) {
  durable_size_ = contents_.size();
  durable_sectors_.erase(durable_sectors_.lower_bound(offset - offset % kSectorSize),
                         durable_sectors_.lower_bound(offset + size));
  durable_sectors_.erase(durable_sectors_.lower_bound(durable_size_), durable_sectors_.end());
}

void SimulatedInode::lose_unsynced_writes(SeededRandom& random, double loss_probability) {
  if (random.draw_bool(loss_probability)) contents_.resize(durable_size_);
  for (const auto& [offset, sector] : durable_sectors_) {
    if (offset < contents_.size() && random.draw_bool(loss_probability)) {
      std::copy_n(sector.data(), std::min(kSectorSize, contents_.size() - offset),
                  contents_.data() + offset);
    }
  }
  sync_range(0, contents_.size());
}

void SimulatedInode::save_sectors(uint64_t begin_offset, uint64_t end_offset) {
  if (begin_offset >= end_offset) return;
  for (uint64_t offset = begin_offset - begin_offset % kSectorSize; offset < end_offset;
       offset += kSectorSize) {
    const auto [sector, is_new] = durable_sectors_.try_emplace(offset);
    if (is_new && offset < contents_.size()) {
      contents_.copy(sector->second.data(), kSectorSize, offset);
    }
  }
}

void SimulatedDisk::DirectoryChange::apply_to(Directory& directory) const {
  directory.erase(old_name);
  if (!new_name.empty()) directory[new_name] = inode;
}

Duration SimulatedDisk::draw_latency() {
  return random_.draw_duration(options_.min_latency,
                               std::max(options_.min_latency, options_.max_latency));
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, inode] : directory_) used_bytes += inode->get_contents().size();
  return used_bytes;
}

DiskSpace SimulatedDisk::get_space() const {
  const uint64_t capacity_bytes = options_.capacity_bytes;
  return {capacity_bytes, capacity_bytes - std::min(capacity_bytes, get_used_bytes())};
}

std::shared_ptr<SimulatedInode> SimulatedDisk::find_file(const std::string& name) const {
  const auto entry = directory_.find(name);
  return entry == directory_.end() ? nullptr : entry->second;
}

std::vector<std::string> SimulatedDisk::list_files() const {
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, inode] : directory_) names.push_back(name);
  return names;
}

void SimulatedDisk::change_directory(std::string old_name, std::string new_name,
                                     std::shared_ptr<SimulatedInode> inode) {
  unsynced_changes_.push_back({std::move(old_name), std::move(new_name), std::move(inode)});
  unsynced_changes_.back().apply_to(directory_);
}

void SimulatedDisk::sync_directory() {
  for (const DirectoryChange& change : unsynced_changes_) change.apply_to(durable_directory_);
  unsynced_changes_.clear();
}

void SimulatedDisk::lose_unsynced_writes() {
  const double probability =
      options_.unsynced_loss_probability.value_or(random_.draw_element({0.1, 0.5, 0.9, 1.0}));
  std::erase_if(unsynced_changes_, [&](const auto&) { return random_.draw_bool(probability); });
  sync_directory();
  directory_ = durable_directory_;
  for (const auto& [name, inode] : directory_) inode->lose_unsynced_writes(random_, probability);
}

void SimulatedDisk::corrupt_byte(const std::string& name, uint64_t offset) {
  directory_.at(name)->corrupt_byte(offset);
}

DiskSnapshot SimulatedDisk::take_snapshot() const {
  DiskSnapshot snapshot;
  for (const auto& [name, inode] : directory_) snapshot[name] = inode->get_contents();
  return snapshot;
}

DiskSnapshot SimulatedDisk::take_durable_snapshot() const {
  DiskSnapshot snapshot;
  for (const auto& [name, inode] : durable_directory_) {
    SimulatedInode copy = *inode;
    copy.lose_unsynced_writes(random_, 1);
    snapshot[name] = copy.get_contents();
  }
  return snapshot;
}

void SimulatedDisk::restore_snapshot(DiskSnapshot snapshot) {
  directory_.clear();
  for (auto& [name, contents] : snapshot) {
    directory_[name] = std::make_shared<SimulatedInode>(std::move(contents));
  }
  durable_directory_ = directory_;
  unsynced_changes_.clear();
}

}  // namespace reckon
