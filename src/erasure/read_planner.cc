#include "erasure/read_planner.h"

#include <algorithm>
#include <tuple>

#include "common/assertion.h"

namespace reckon {

int ShardReadPlanner::Source::get_delay_rank() const {
  if (state == State::Overdue) return static_cast<int>(HolderHealth::Down) + 1;
  return static_cast<int>(state == State::Unused ? health : HolderHealth::Fast);
}

ShardReadPlanner::ShardReadPlanner(ErasureProfile profile, SlotSet needed_slots,
                                   const std::vector<ShardSource>& sources)
    : data_count_(profile.data_count), needed_slots_(needed_slots) {
  sources_.reserve(sources.size());
  for (const ShardSource& source : sources) {
    RECKON_ASSERT(source.slot < profile.get_slot_count());
    sources_.push_back({source.slot, source.health});
  }
}

std::vector<size_t> ShardReadPlanner::plan_requests() {
  if (get_status() != ShardReadStatus::InProgress) return {};
  std::vector<size_t> requests;
  for (std::vector<size_t> indexes; !(indexes = select_sources()).empty();) {
    for (const size_t index : indexes) {
      Source& source = sources_[index];
      source.state = source.health == HolderHealth::Fast ? State::Pending : State::Overdue;
      requests.push_back(index);
    }
  }
  return requests;
}

std::vector<size_t> ShardReadPlanner::select_sources() const {
  std::vector<size_t> decoding_plan = rank_sources();
  std::vector<size_t> direct_plan = decoding_plan;
  std::erase_if(direct_plan, [&](size_t index) { return !needed_slots_[sources_[index].slot]; });
  const bool can_decode = decoding_plan.size() >= data_count_;
  decoding_plan.resize(std::min(decoding_plan.size(), data_count_));
  const bool is_direct =
      !can_decode || (direct_plan.size() == needed_slots_.count() &&
                      estimate_delay(direct_plan) <= estimate_delay(decoding_plan));
  std::vector<size_t> plan = std::move(is_direct ? direct_plan : decoding_plan);
  std::erase_if(plan, [&](size_t index) { return sources_[index].state != State::Unused; });
  return plan;
}

void ShardReadPlanner::record_outcome(size_t source_index, ShardReadOutcome outcome) {
  State& state = sources_.at(source_index).state;
  RECKON_ASSERT(state == State::Pending || state == State::Overdue);
  switch (outcome) {
    case ShardReadOutcome::Verified:
      state = State::Verified;
      break;
    case ShardReadOutcome::Missing:
      state = State::Missing;
      break;
    case ShardReadOutcome::Unreachable:
      state = State::Unreachable;
      break;
  }
}

void ShardReadPlanner::mark_overdue(size_t source_index) {
  State& state = sources_.at(source_index).state;
  if (state == State::Pending) state = State::Overdue;
}

ShardReadStatus ShardReadPlanner::get_status() const {
  if (is_sufficient(get_slots_through(State::Verified))) return ShardReadStatus::Complete;
  if (is_sufficient(get_slots_through(State::Overdue))) return ShardReadStatus::InProgress;
  return is_sufficient(get_slots_through(State::Unreachable)) ? ShardReadStatus::Unavailable
                                                              : ShardReadStatus::Missing;
}

SlotSet ShardReadPlanner::get_slots_through(State worst_state) const {
  SlotSet slots;
  for (const Source& source : sources_) {
    if (source.state <= worst_state) slots.set(source.slot);
  }
  return slots;
}

bool ShardReadPlanner::is_sufficient(SlotSet slots) const {
  return (needed_slots_ & ~slots).none() || slots.count() >= data_count_;
}

std::vector<size_t> ShardReadPlanner::rank_sources() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (sources_[index].state <= State::Overdue) indexes.push_back(index);
  }
  // A needed shard that is read does not have to be reconstructed.
  std::ranges::sort(indexes, {}, [&](size_t index) {
    const Source& source = sources_[index];
    return std::tuple(source.get_delay_rank(), source.state, !needed_slots_[source.slot], index);
  });
  std::vector<size_t> best_indexes;
  SlotSet ranked_slots;
  for (const size_t index : indexes) {
    if (!ranked_slots[sources_[index].slot]) best_indexes.push_back(index);
    ranked_slots.set(sources_[index].slot);
  }
  return best_indexes;
}

std::pair<int, size_t> ShardReadPlanner::estimate_delay(const std::vector<size_t>& plan) const {
  const auto get_rank = [&](size_t index) { return sources_[index].get_delay_rank(); };
  const int worst_rank = get_rank(plan.back());
  return {worst_rank, std::ranges::count(plan, worst_rank, get_rank)};
}

}  // namespace reckon
