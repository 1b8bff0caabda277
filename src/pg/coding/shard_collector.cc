#include "pg/coding/shard_collector.h"

#include <ranges>

#include "common/event_counter.h"
#include "pg/holders/version_confirmation.h"

namespace reckon {
namespace {

constexpr size_t kMaxCandidateCount = 65536;
// Leaves half of a DigestShardsRequest to the candidates that await their vote.
constexpr size_t kMaxRetainedShardCount = DigestShardsRequest::kMaxIdCount / 4;
// The delay before a candidate is tried again, in maintenance intervals.
constexpr int kCollectionRetryFactor = 5;

}  // namespace

void ShardCollector::add_candidate(ShardId id, std::string key, Duration delay) {
  if (candidates_.size() >= kMaxCandidateCount) return;
  const MonotonicTime due_time = context_.node.scheduler.get_time() + delay;
  candidates_[id] = {std::move(key), due_time};
  next_due_time_ = std::min(next_due_time_, due_time);
}

void ShardCollector::add_replaced_locators() {
  ActiveMember* const member = context_.find_member();
  if (member == nullptr) return;
  for (ReplacedLocator& locator : member->take_replaced_locators()) {
    context_.erase_undecodable_record(locator.id);
    add_candidate(locator.id, std::move(locator.key), context_.node.options.chunk_grace_period);
  }
}

std::set<ShardId> ShardCollector::list_extra_shards() const {
  std::set<ShardId> ids = listed_shards_;
  for (const ShardId id : std::views::keys(candidates_)) ids.insert(id);
  return ids;
}

bool ShardCollector::has_uncollected_shards() const {
  const Sequence committed = context_.node.store.get_replica(context_.pg).committed;
  return !listed_shards_.empty() && listed_shards_.begin()->version <= committed;
}

Task<void> ShardCollector::collect_candidates() {
  Scheduler& scheduler = context_.node.scheduler;
  const MonotonicTime now = scheduler.get_time();
  std::vector<ShardId> due_ids;
  for (auto& [id, candidate] : candidates_) {
    if (candidate.due_time > now || due_ids.size() == kMaxVersionCheckCount) continue;
    candidate.due_time = now + kCollectionRetryFactor * context_.node.options.maintenance_interval;
    due_ids.push_back(id);
  }
  co_await confirm_candidates(due_ids);
  co_await erase_candidates(std::move(due_ids));

  size_t retained_count = 0;
  std::erase_if(candidates_, [&](const auto& entry) {
    const std::optional<SlotSet>& slots = entry.second.remaining_slots;
    return slots && (slots->none() || ++retained_count > kMaxRetainedShardCount);
  });
  next_due_time_ = MonotonicTime::max();
  for (const Candidate& candidate : std::views::values(candidates_)) {
    next_due_time_ = std::min(next_due_time_, candidate.due_time);
  }
  // A job that never suspends must not repeat without letting the loop run.
  co_await sleep_for(scheduler, 0s);
}

Task<void> ShardCollector::confirm_candidates(std::vector<ShardId> ids) {
  std::vector<ShardId> checked_ids;
  std::vector<PendingCheck> checks;
  for (const ShardId id : ids) {
    if (candidates_.at(id).remaining_slots) continue;
    const std::string key = candidates_.at(id).key;
    const ObjectInfo info = co_await context_.find_record(key);
    const ObjectVersion version = info.exists() ? info.get_version() : ObjectVersion{};
    if (info.exists() && version <= ObjectVersion{id.version}) {
      // The shards of a current version are never garbage: another primary may be encoding it.
      if (info.is_coded() && version == ObjectVersion{id.version}) candidates_.erase(id);
      continue;
    }
    checked_ids.push_back(id);
    checks.push_back(context_.make_check({{key, version}}));
  }
  if (checks.empty()) co_return;
  // Each candidate's version was committed, so the watermark of the vote covers it.
  const std::set<size_t> confirmed_indexes =
      co_await confirm_checks(context_.host, std::move(checks));
  for (const size_t index : confirmed_indexes) {
    candidates_.at(checked_ids[index]).remaining_slots =
        ~SlotSet() >> (kMaxSlotCount - context_.get_slot_count());
  }
}

Task<void> ShardCollector::erase_candidates(std::vector<ShardId> ids) {
  SlotsByShard shards;
  for (const ShardId id : ids) {
    const auto candidate = candidates_.find(id);
    if (candidate != candidates_.end() && candidate->second.remaining_slots) {
      shards[id] = *candidate->second.remaining_slots;
    }
  }
  shards = co_await erase_shards(std::move(shards));
  for (const auto& [id, slots] : shards) candidates_.at(id).remaining_slots = slots;
}

Task<void> ShardCollector::collect_listed_shards(SlotsByShard shards) {
  listed_shards_.clear();
  // A version can be above the watermark if this primary has been replaced, or after a rebuild of
  // the monitors that lost data.
  const Sequence committed = context_.node.store.get_replica(context_.pg).committed;
  while (!shards.empty()) {
    const bool is_covered = shards.begin()->first.version <= committed;
    PendingCheck check = context_.make_check();
    SlotsByShard batch;
    while (!shards.empty() && batch.size() < CodingCheck::kMaxGarbageCount &&
           (shards.begin()->first.version <= committed) == is_covered) {
      check.coding->garbage_shards.insert(shards.begin()->first);
      batch.insert(shards.extract(shards.begin()));
    }
    if (is_covered) {
      const bool is_garbage = co_await context_.confirm_check(std::move(check));
      if (is_garbage) batch = co_await erase_shards(std::move(batch));
    }
    for (const auto& [id, slots] : batch) {
      if (slots.any() && listed_shards_.size() < kMaxRetainedShardCount) listed_shards_.insert(id);
    }
  }
}

Task<SlotsByShard> ShardCollector::erase_shards(SlotsByShard shards) {
  TaskScope tasks;
  std::map<SlotIndex, Future<bool>> erasures;
  for (const SlotIndex slot : list_slot_indexes(context_.list_up_slots())) {
    std::vector<ShardId> ids;
    for (const auto& [id, slots] : shards) {
      if (slots[slot]) ids.push_back(id);
    }
    erasures[slot] = start_task(tasks, erase_from_slot(slot, std::move(ids)));
  }
  SlotSet erased_slots;
  for (const auto& [slot, erasure] : erasures) {
    const bool is_erased = co_await erasure;
    erased_slots[slot] = is_erased;
  }
  for (SlotSet& slots : std::views::values(shards)) slots &= ~erased_slots;
  co_return shards;
}

Task<bool> ShardCollector::erase_from_slot(SlotIndex slot, std::vector<ShardId> ids) {
  for (std::span<const ShardId> remaining = ids; !remaining.empty();) {
    const auto page = remaining.first(std::min(remaining.size(), EraseShardsRequest::kMaxIdCount));
    EraseShardsRequest request{.ids = {page.begin(), page.end()}};
    const Result<EraseShardsRequest::Reply> reply =
        co_await context_.call_holder(slot, std::move(request));
    if (!reply) co_return false;
    get_event_counter("pg_shard_collected") += page.size();
    remaining = remaining.subspan(page.size());
  }
  co_return true;
}

}  // namespace reckon
