#pragma once

#include <map>

#include "pg/coding/coding_context.h"

namespace reckon {

// For each shard id, the slots that have it or lack it.
using SlotsByShard = std::map<ShardId, SlotSet>;

// Erases the shards of one pg that no locator can need again. Its candidates are only hints: the
// members' vote decides, and SlotRepairer finds whatever it forgets.
class ShardCollector {
 public:
  explicit ShardCollector(CodingContext& context) : context_(context) {}

  // Notes that the holders may have `id`, a version of `key`, without a locator. It may be called
  // during a job.
  void add_candidate(ShardId id, std::string key, Duration delay);
  void remove_candidate(ShardId id) { candidates_.erase(id); }
  // Adds the locators that the activation has replaced.
  void add_replaced_locators();

  // Returns the shards that holders are known to have beside those of the locators.
  std::set<ShardId> list_extra_shards() const;
  // Returns whether the last collect_listed_shards() left garbage that another listing must find.
  bool has_uncollected_shards() const;

  bool is_due() const { return context_.node.scheduler.get_time() >= next_due_time_; }
  Task<void> collect_candidates();

  // Collects shards whose keys are unknown. The result replaces that of the last call.
  Task<void> collect_listed_shards(SlotsByShard shards);

 private:
  struct Candidate {
    std::string key;
    MonotonicTime due_time;
    // Once the members have confirmed it as garbage: the slots that have yet to erase it.
    std::optional<SlotSet> remaining_slots;
  };

  Task<void> confirm_candidates(std::vector<ShardId> ids);
  Task<void> erase_candidates(std::vector<ShardId> ids);
  // Returns the slots in which each shard may remain.
  Task<SlotsByShard> erase_shards(SlotsByShard shards);
  Task<bool> erase_from_slot(SlotIndex slot, std::vector<ShardId> ids);

  CodingContext& context_;
  std::map<ShardId, Candidate> candidates_;
  MonotonicTime next_due_time_ = MonotonicTime::max();
  // What collect_listed_shards() could not erase.
  std::set<ShardId> listed_shards_;
};

}  // namespace reckon
