#include "simulation/runtime/simulated_disk.h"

namespace reckon {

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

double SimulatedDisk::draw_loss_probability() {
  return options_.unsynced_loss_probability.value_or(random_.draw_element({0.1, 0.5, 0.9, 1.0}));
}

void SimulatedDisk::evict_clean_sectors() {
  for (const auto& [name, inode] : directory_) inode->evict_clean_sectors();
}

void SimulatedDisk::lose_unsynced_writes() {
  const double probability = draw_loss_probability();
  std::erase_if(unsynced_changes_, [&](const auto&) { return random_.draw_bool(probability); });
  sync_directory();
  directory_ = durable_directory_;
  for (const auto& [name, inode] : directory_) {
    inode->lose_unsynced_writes(random_, probability, options_.tear_probability);
  }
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
    snapshot[name] = inode->get_durable_contents();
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
