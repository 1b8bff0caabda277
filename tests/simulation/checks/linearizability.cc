#include "simulation/checks/linearizability.h"

#include <algorithm>
#include <array>
#include <set>
#include <vector>

namespace reckon::simulation {
namespace {

struct KeyState {
  bool exists = false;
  // 0 if the key is absent, or if no operation observed its version.
  Version version = 0;

  friend auto operator<=>(const KeyState&, const KeyState&) = default;
};

bool is_applied_mutation(const Operation& operation) {
  return operation.kind <= OperationKind::Remove && operation.outcome == Outcome::Ok;
}

// An operation with an unknown outcome is legal if it would be applied.
bool is_legal(const Operation& operation, KeyState state) {
  // Only push_clears() takes these.
  if (operation.kind == OperationKind::Clear) return false;
  if (operation.outcome == Outcome::NotFound) {
    return operation.kind != OperationKind::Put && !state.exists;
  }
  if (operation.kind == OperationKind::Read) return state == KeyState{true, operation.version};
  const bool holds_condition =
      !(operation.if_absent && state.exists) &&
      (!operation.if_version || state == KeyState{true, *operation.if_version});
  if (operation.outcome == Outcome::ConditionFailed) return !holds_condition;
  return holds_condition && (operation.kind == OperationKind::Put || state.exists);
}

KeyState get_state_after(const Operation& mutation) {
  return mutation.kind == OperationKind::Put ? KeyState{true, mutation.version} : KeyState{};
}

// The search of Wing and Gong, with three reductions that make it nearly linear:
//   - applied mutations are ordered by their versions;
//   - an operation that changes nothing is taken as soon as it is legal;
//   - a mutation whose effect nobody read is taken only directly before an operation that needs it.
class OrderSearch {
 public:
  explicit OrderSearch(std::vector<Operation> history) {
    std::ranges::sort(history, {}, &Operation::start_time);
    for (const Operation& operation : history) {
      if (operation.outcome == Outcome::Unknown) {
        if (operation.kind != OperationKind::Read) optional_.push_back(operation);
      } else if (operation.outcome != Outcome::Refused) {
        if (is_applied_mutation(operation)) versions_.push_back(operation.version);
        required_.push_back(operation);
      }
    }
    std::ranges::sort(versions_);
    // Of two mutations with one version, the second is never taken.
    versions_.erase(std::ranges::unique(versions_).begin(), versions_.end());
  }

  // Returns null if an order exists.
  const Operation* find_unexplained_operation() {
    std::vector<Prefix> stack = {{.is_optional_taken = std::vector<bool>(optional_.size())}};
    std::set<Prefix> visited;
    const Operation* unexplained = nullptr;
    while (!stack.empty()) {
      Prefix prefix = std::move(stack.back());
      stack.pop_back();
      take_observations(prefix);
      if (prefix.candidates.empty()) return nullptr;
      if (!visited.insert(prefix).second) continue;
      const Operation& blocker = get_first_ending_candidate(prefix);
      if (!unexplained || blocker.end_time > unexplained->end_time) unexplained = &blocker;
      push_optional_mutations(prefix, stack);
      push_clears(prefix, stack);
      push_next_mutation(std::move(prefix), stack);
    }
    return unexplained;
  }

 private:
  // The beginning of an order.
  struct Prefix {
    // The operations in `required_` below this index are taken, except for `candidates`, which real
    // time allows to be next.
    size_t next_index = 0;
    std::vector<size_t> candidates;
    size_t mutation_count = 0;
    KeyState state;
    std::vector<bool> is_optional_taken;

    friend auto operator<=>(const Prefix&, const Prefix&) = default;
  };

  const Operation& get_first_ending_candidate(const Prefix& prefix) const {
    return required_[std::ranges::min(prefix.candidates, {},
                                      [&](size_t index) { return required_[index].end_time; })];
  }

  bool can_be_next(const Prefix& prefix, const Operation& operation) const {
    return prefix.candidates.empty() ||
           operation.start_time < get_first_ending_candidate(prefix).end_time;
  }

  bool is_in_version_order(const Prefix& prefix, const Operation& operation) const {
    return !is_applied_mutation(operation) ||
           (prefix.mutation_count < versions_.size() &&
            operation.version == versions_[prefix.mutation_count]);
  }

  void take_observations(Prefix& prefix) const {
    const auto is_legal_observation = [&](size_t index) {
      return !is_applied_mutation(required_[index]) && is_legal(required_[index], prefix.state);
    };
    do {
      while (prefix.next_index < required_.size() &&
             can_be_next(prefix, required_[prefix.next_index])) {
        prefix.candidates.push_back(prefix.next_index++);
      }
    } while (std::erase_if(prefix.candidates, is_legal_observation) > 0);
  }

  void push_optional_mutations(const Prefix& prefix, std::vector<Prefix>& stack) const {
    // Started mutations with the same kind and conditions are interchangeable.
    std::set<std::tuple<OperationKind, bool, std::optional<Version>>> tried_signatures;
    for (size_t index = 0; index < optional_.size(); ++index) {
      const Operation& mutation = optional_[index];
      if (prefix.is_optional_taken[index] || !can_be_next(prefix, mutation) ||
          !is_legal(mutation, prefix.state) ||
          !tried_signatures.emplace(mutation.kind, mutation.if_absent, mutation.if_version)
               .second) {
        continue;
      }
      const bool is_needed = std::ranges::any_of(prefix.candidates, [&](size_t candidate) {
        return is_in_version_order(prefix, required_[candidate]) &&
               !is_legal(required_[candidate], prefix.state) &&
               is_legal(required_[candidate], get_state_after(mutation));
      });
      if (!is_needed) continue;
      Prefix& successor = stack.emplace_back(prefix);
      successor.is_optional_taken[index] = true;
      successor.state = get_state_after(mutation);
    }
  }

  void push_clears(const Prefix& prefix, std::vector<Prefix>& stack) const {
    for (const size_t index : prefix.candidates) {
      if (required_[index].kind != OperationKind::Clear) continue;
      Prefix& successor = stack.emplace_back(prefix);
      successor.state = {};
      std::erase(successor.candidates, index);
    }
  }

  void push_next_mutation(Prefix prefix, std::vector<Prefix>& stack) const {
    const auto candidate = std::ranges::find_if(prefix.candidates, [&](size_t index) {
      return is_in_version_order(prefix, required_[index]) &&
             is_legal(required_[index], prefix.state);
    });
    if (candidate == prefix.candidates.end()) return;
    prefix.state = get_state_after(required_[*candidate]);
    ++prefix.mutation_count;
    prefix.candidates.erase(candidate);
    stack.push_back(std::move(prefix));
  }

  std::vector<Operation> required_;
  std::vector<Operation> optional_;
  std::vector<Version> versions_;
};

// Marks each put with an unknown outcome as applied if a read returned its value.
Result<void> match_reads_to_puts(std::vector<Operation>& history) {
  std::map<uint64_t, Operation*> puts;
  for (Operation& operation : history) {
    if (operation.kind == OperationKind::Put) puts[operation.value_id] = &operation;
  }
  for (const Operation& read : history) {
    if (read.kind != OperationKind::Read || read.outcome != Outcome::Ok) continue;
    Operation* const put = puts[read.value_id];
    if (put == nullptr) {
      return make_error(ErrorCode::Corrupt, "no put wrote the value of {}",
                        describe_operation(read));
    }
    if (put->outcome == Outcome::Unknown) {
      put->outcome = Outcome::Ok;
      put->version = read.version;
      put->end_time = Duration::max();
    }
    if (put->outcome != Outcome::Ok || put->version != read.version) {
      return make_error(ErrorCode::Corrupt, "{} contradicts {}", describe_operation(read),
                        describe_operation(*put));
    }
  }
  return {};
}

}  // namespace

Result<void> check_linearizability(std::span<const Operation> history) {
  std::vector<Operation> operations(history.begin(), history.end());
  RECKON_RETURN_IF_ERROR(match_reads_to_puts(operations));
  OrderSearch search(std::move(operations));
  const Operation* const unexplained = search.find_unexplained_operation();
  if (unexplained == nullptr) return {};
  return make_error(ErrorCode::Corrupt, "no order explains {}", describe_operation(*unexplained));
}

std::string describe_operation(const Operation& operation) {
  constexpr std::array kKindNames = {"put", "remove", "read", "clear"};
  constexpr std::array kOutcomeNames = {"ok", "not_found", "condition_failed", "refused",
                                        "unknown"};
  return fmt::format(
      "[{:.6f}, {:.6f}] {}{}{}: {} value_id={} version={}", operation.start_time / 1.0s,
      operation.end_time / 1.0s, kKindNames.at(static_cast<size_t>(operation.kind)),
      operation.if_absent ? " if_absent" : "",
      operation.if_version ? fmt::format(" if_version={}", *operation.if_version) : "",
      kOutcomeNames.at(static_cast<size_t>(operation.outcome)), operation.value_id,
      operation.version);
}

}  // namespace reckon::simulation
