#include "checker/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "checker/key_history.h"

namespace checker {
namespace {

struct ObjectState {
  bool is_present = false;
  // Unset if the object is absent or was written by an unknown write.
  std::optional<uint64_t> version;

  friend auto operator<=>(const ObjectState&, const ObjectState&) = default;
};

bool meets_condition(const Operation& write, const ObjectState& state) {
  return !(write.if_absent && state.is_present) &&
         (!write.if_version || write.if_version == state.version);
}

bool is_outcome_possible(const Operation& operation, const ObjectState& state) {
  if (operation.outcome == Outcome::NotFound) return !state.is_present;
  if (operation.outcome == Outcome::ConditionFailed) return !meets_condition(operation, state);
  if (operation.kind == Kind::Read) return state.version == operation.version;
  return meets_condition(operation, state) &&
         (operation.kind == Kind::Put || state.is_present || operation.is_unordered_write());
}

// Unknown writes without `if_version`. Those of one group are interchangeable once started.
enum Group : uint8_t { Put, PutIfAbsent, Delete, GroupCount };
using UsedCounts = std::array<size_t, GroupCount>;

// Which definite operations a prefix of a linearization contains, and the state after it.
struct Position {
  ObjectState state;
  // The prefix has the operations below `next_index`, except for `candidate_indexes`. Those are the
  // operations that real-time order allows next.
  size_t next_index = 0;
  std::vector<size_t> candidate_indexes;

  friend auto operator<=>(const Position&, const Position&) = default;
};

struct Prefix {
  Position position;
  UsedCounts used_counts{};
  // The earliest end of a candidate. No operation that starts later can be next.
  uint64_t deadline_ns = UINT64_MAX;
};

class Search {
 public:
  explicit Search(const KeyHistory& history) : operations_(history.definite_operations) {
    for (const Operation& write : history.unknown_writes) {
      const bool is_put = write.kind == Kind::Put;
      if (write.if_version) {
        conditional_start_times_.try_emplace({*write.if_version, is_put}, write.start_ns);
      } else {
        group_start_times_[!is_put           ? Delete
                           : write.if_absent ? PutIfAbsent
                                             : Put]
            .push_back(write.start_ns);
      }
    }
    prefixes_.push_back(change_state({}, {}));
    append_unknown_writes();
  }

  void append_write(size_t write_index) {
    const Operation& write = operations_[write_index];
    keep_prefixes([&](const Position& position) {
      return std::ranges::binary_search(position.candidate_indexes, write_index) &&
             is_outcome_possible(write, position.state);
    });
    for (Prefix& prefix : prefixes_) prefix = apply_write(std::move(prefix), write_index);
    last_version_ = write.version;
    append_unknown_writes();
  }

  void check_complete() {
    keep_prefixes([](const Position& position) { return position.candidate_indexes.empty(); });
  }

 private:
  Prefix apply_write(Prefix prefix, size_t write_index) const {
    const Operation& write = operations_[write_index];
    std::erase(prefix.position.candidate_indexes, write_index);
    return change_state(std::move(prefix),
                        write.kind == Kind::Put ? ObjectState{true, write.version} : ObjectState{});
  }

  // Also appends every operation that only observes `state`: postponing one can never help.
  Prefix change_state(Prefix prefix, const ObjectState& state) const {
    Position& position = prefix.position;
    position.state = state;
    prefix.deadline_ns = UINT64_MAX;
    const auto try_append = [&](size_t index) {
      const Operation& operation = operations_[index];
      const bool is_observer = operation.kind == Kind::Read || operation.outcome != Outcome::Ok;
      if (is_observer && is_outcome_possible(operation, state)) return true;
      prefix.deadline_ns = std::min(prefix.deadline_ns, operation.end_ns);
      return false;
    };
    std::erase_if(position.candidate_indexes, try_append);
    for (size_t& index = position.next_index;
         index < operations_.size() && operations_[index].start_ns <= prefix.deadline_ns; ++index) {
      if (!try_append(index)) position.candidate_indexes.push_back(index);
    }
    return prefix;
  }

  // Adds every extension by unknown and unordered writes, unless another prefix reaches its
  // position with fewer unknown writes.
  void append_unknown_writes() {
    std::map<Position, std::vector<Prefix>> best_prefixes;
    for (; !prefixes_.empty(); prefixes_.pop_front()) {
      const Prefix& prefix = prefixes_.front();
      std::vector<Prefix>& best = best_prefixes[prefix.position];
      if (std::ranges::any_of(best, [&](auto& other) { return dominates(other, prefix); })) {
        continue;
      }
      std::erase_if(best, [&](const Prefix& other) { return dominates(prefix, other); });
      best.push_back(prefix);
      enqueue_extensions(prefix);
    }
    for (auto& [position, best] : best_prefixes) {
      std::ranges::move(best, std::back_inserter(prefixes_));
    }
  }

  static bool dominates(const Prefix& left, const Prefix& right) {
    return std::ranges::equal(left.used_counts, right.used_counts, std::less_equal());
  }

  void enqueue_extensions(const Prefix& prefix) {
    const ObjectState& state = prefix.position.state;
    for (const size_t index : prefix.position.candidate_indexes) {
      const Operation& operation = operations_[index];
      if (operation.is_unordered_write() && is_outcome_possible(operation, state)) {
        prefixes_.push_back(apply_write(prefix, index));
      }
    }
    for (const Group group : {Put, state.is_present ? Delete : PutIfAbsent}) {
      const std::vector<uint64_t>& start_times = group_start_times_[group];
      const size_t used_count = prefix.used_counts[group];
      if (used_count == start_times.size() || start_times[used_count] > prefix.deadline_ns) {
        continue;
      }
      prefixes_.push_back(change_state(prefix, {.is_present = group != Delete}));
      ++prefixes_.back().used_counts[group];
    }
    if (!state.version) return;
    // These need no count, because a version is current only once.
    for (const bool is_put : {false, true}) {
      const auto entry = conditional_start_times_.find({*state.version, is_put});
      if (entry == conditional_start_times_.end() || entry->second > prefix.deadline_ns) continue;
      prefixes_.push_back(change_state(prefix, {.is_present = is_put}));
    }
  }

  // Throws Violation if no prefix remains.
  template <typename Predicate>
  void keep_prefixes(Predicate predicate) {
    if (std::ranges::none_of(prefixes_, predicate, &Prefix::position)) throw describe_failure();
    std::erase_if(prefixes_, [&](const Prefix& prefix) { return !predicate(prefix.position); });
  }

  Violation describe_failure() const {
    const Prefix longest = std::ranges::max(prefixes_, {}, &Prefix::deadline_ns);
    const size_t blocked_index =
        std::ranges::min(longest.position.candidate_indexes, {},
                         [&](size_t index) { return operations_[index].end_ns; });
    return Violation(fmt::format("not linearizable: no order includes line {} after version {}",
                                 operations_[blocked_index].line_number, last_version_));
  }

  const std::vector<Operation>& operations_;
  std::array<std::vector<uint64_t>, GroupCount> group_start_times_;
  // The earliest unknown write with each `if_version`, separately for puts (true) and deletes.
  std::map<std::pair<uint64_t, bool>, uint64_t> conditional_start_times_;
  // The prefixes whose last definite write has `last_version_`.
  std::deque<Prefix> prefixes_;
  uint64_t last_version_ = 0;
};

}  // namespace

void check_linearizability(std::vector<Operation> operations) {
  const KeyHistory history = classify_operations(std::move(operations));
  Search search(history);
  for (const size_t write_index : history.write_indexes) search.append_write(write_index);
  search.check_complete();
}

}  // namespace checker
