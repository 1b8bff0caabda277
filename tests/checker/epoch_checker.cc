#include "checker/epoch_checker.h"

#include <fmt/core.h>

#include <utility>

#include "checker/operation.h"

namespace checker {

void EpochChecker::add_observation(const std::string& participant, uint64_t epoch, uint64_t hash) {
  const uint64_t last_epoch = std::exchange(last_epochs_[participant], epoch);
  if (epoch < last_epoch) {
    throw Violation(fmt::format("{} moved from epoch {} to {}", participant, last_epoch, epoch));
  }
  const uint64_t first_hash = hashes_.try_emplace(epoch, hash).first->second;
  if (hash != first_hash) {
    throw Violation(fmt::format("epoch {} has hash {:016x}, and hash {:016x} at {}", epoch,
                                first_hash, hash, participant));
  }
}

}  // namespace checker
