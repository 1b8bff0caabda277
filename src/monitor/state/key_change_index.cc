#include "monitor/state/key_change_index.h"

namespace reckon {
namespace {

constexpr size_t kMaxKeyChangeCount = 4096;

const AccessKey* find_key_in_set(const AccessKeySet& set, const std::string& name) {
  const auto key = std::ranges::lower_bound(set.keys, name, {}, &AccessKey::name);
  return key != set.keys.end() && key->name == name ? &*key : nullptr;
}

}  // namespace

void KeyChangeIndex::record_change(const AccessKeySet& previous_keys, const AccessKeySet& keys) {
  if (keys.version == previous_keys.version || previous_keys.version == 0) return;
  Change change{previous_keys.version};
  for (const AccessKey& key : previous_keys.keys) {
    if (find_key_in_set(keys, key.name) == nullptr) change.names.push_back(key.name);
  }
  for (const AccessKey& key : keys.keys) {
    const AccessKey* const previous_key = find_key_in_set(previous_keys, key.name);
    if (previous_key == nullptr || *previous_key != key) change.names.push_back(key.name);
  }
  changes_.push_back(std::move(change));
  if (changes_.size() > kMaxKeyChangeCount) changes_.pop_front();
}

std::optional<AccessKeyDelta> KeyChangeIndex::make_delta(uint64_t base_version,
                                                         const AccessKeySet& keys) const {
  auto change = std::ranges::lower_bound(changes_, base_version, {}, &Change::base_version);
  if (change == changes_.end() || change->base_version != base_version) return std::nullopt;
  AccessKeyDelta delta{base_version, keys.version};
  for (; change != changes_.end(); ++change) {
    for (const std::string& name : change->names) delta.keys.try_emplace(name);
  }
  for (auto& [name, key] : delta.keys) {
    if (const AccessKey* const current_key = find_key_in_set(keys, name)) key = *current_key;
  }
  return delta;
}

}  // namespace reckon
