#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>

namespace checker {

class EpochChecker {
 public:
  // Records the next map of `participant`. Throws Violation if its epoch decreased, or if any
  // participant had another hash for `epoch`.
  void add_observation(const std::string& participant, uint64_t epoch, uint64_t hash);

  size_t get_epoch_count() const { return hashes_.size(); }

 private:
  std::unordered_map<uint64_t, uint64_t> hashes_;
  std::unordered_map<std::string, uint64_t> last_epochs_;
};

}  // namespace checker
