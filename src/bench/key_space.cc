#include "bench/key_space.h"

#include <absl/strings/str_cat.h>

namespace reckon::bench {

SharedKeyStates::SharedKeyStates(const Workload& workload)
    : preloaded(workload.object_count),
      contended(workload.contended_fraction > 0 ? workload.contended_key_count : 0) {}

KeySpace::KeySpace(const std::string& prefix, uint64_t worker_id, const Workload& workload,
                   SharedKeyStates& shared_states)
    : key_prefixes_{prefix + "/object-", fmt::format("{}/new-{:x}-", prefix, worker_id),
                    prefix + "/contended-", prefix + "/absent-"},
      has_deletes_(workload.get_weight(Action::Delete) > 0),
      shared_states_(shared_states) {}

std::string KeySpace::format_key(KeyId id) const {
  return absl::StrCat(key_prefixes_[static_cast<size_t>(id.key_class)], id.index);
}

KeyState KeySpace::get_state(KeyId id) const {
  if (const auto* shared_state = find_shared_state(id)) return shared_state->load();
  return id.key_class == KeyClass::Created ? created_states_[id.index] : KeyState{};
}

void KeySpace::advance_state(KeyId id, KeyState state) {
  if (auto* shared_state = find_shared_state(id)) {
    KeyState current = shared_state->load();
    while (state.version > current.version &&
           !shared_state->compare_exchange_weak(current, state)) {
    }
  } else if (id.key_class == KeyClass::Created && state.version > get_state(id).version) {
    created_states_[id.index] = state;
  }
}

bool KeySpace::must_exist(const Operation& operation) const {
  const auto [key_class, index] = operation.key_id;
  if (key_class == KeyClass::Preloaded) return true;
  const bool may_be_deleted =
      key_class == KeyClass::Created ? index < deleted_count_ : has_deletes_;
  return operation.state_at_start.exists() && !may_be_deleted;
}

KeyId KeySpace::add_created_key() {
  created_states_.emplace_back();
  return {KeyClass::Created, created_states_.size() - 1};
}

KeyId KeySpace::take_key_to_delete() {
  if (deleted_count_ == created_states_.size()) return {KeyClass::Absent, deleted_count_};
  return {KeyClass::Created, deleted_count_++};
}

std::atomic<KeyState>* KeySpace::find_shared_state(KeyId id) const {
  if (id.key_class == KeyClass::Preloaded) return &shared_states_.preloaded[id.index];
  return id.key_class == KeyClass::Contended ? &shared_states_.contended[id.index] : nullptr;
}

}  // namespace reckon::bench
