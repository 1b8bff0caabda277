#pragma once

#include <atomic>
#include <vector>

#include "bench/operation.h"
#include "bench/workload.h"

namespace reckon::bench {

// The states of the keys that all workers use, in 8 bytes each.
struct SharedKeyStates {
  explicit SharedKeyStates(const Workload& workload);

  std::vector<std::atomic<KeyState>> preloaded;
  std::vector<std::atomic<KeyState>> contended;
};

// One worker's keys: their names, and what replies have shown about them. Not thread-safe, but
// workers on different threads may use the same SharedKeyStates.
class KeySpace {
 public:
  // `worker_id` must differ between all workers, of any process, that use `prefix`.
  KeySpace(const std::string& prefix, uint64_t worker_id, const Workload& workload,
           SharedKeyStates& shared_states);

  std::string format_key(KeyId id) const;

  KeyState get_state(KeyId id) const;
  // Has no effect unless `state` has a higher version than the key's.
  void advance_state(KeyId id, KeyState state);

  // True if the key of `operation` has existed from its start until now.
  bool must_exist(const Operation& operation) const;

  KeyId add_created_key();
  // Returns the oldest created key that has not been returned yet, or else an absent key.
  KeyId take_key_to_delete();
  uint64_t get_created_count() const { return created_states_.size(); }

 private:
  // Null for a key that is not shared.
  std::atomic<KeyState>* find_shared_state(KeyId id) const;

  // Indexed by KeyClass.
  std::array<std::string, 4> key_prefixes_;
  bool has_deletes_;
  SharedKeyStates& shared_states_;
  std::vector<KeyState> created_states_;
  // A delete has started for each created key with a lower index.
  uint64_t deleted_count_ = 0;
};

}  // namespace reckon::bench
