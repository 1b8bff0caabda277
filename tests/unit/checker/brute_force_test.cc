// Compares the checker with a search over all permutations of small random histories.

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "checker/linearizability.h"

namespace checker {
namespace {

// The second half of the histories have placeholder versions.
constexpr uint64_t kHistoryCount = 200'000;
constexpr uint64_t kMaxOperationCount = 8;
// Versions in replies are multiples of this, which leaves room for unknown writes between them.
constexpr uint64_t kVersionStep = 100;

// The sequential specification.
struct Register {
  std::optional<uint64_t> value;
  uint64_t version = 0;
  // The last version that was not a placeholder.
  uint64_t ordered_version = 0;

  // Returns `operation` with its reply.
  Operation execute_operation(Operation operation, uint64_t new_version) {
    const bool is_write = operation.kind != Kind::Read;
    const bool is_unordered = is_write && new_version >= kFirstPlaceholderVersion;
    if ((operation.if_absent && value) ||
        (operation.if_version && (!value || version != *operation.if_version))) {
      operation.outcome = Outcome::ConditionFailed;
    } else if (operation.kind != Kind::Put && !value && !is_unordered) {
      operation.outcome = Outcome::NotFound;
    } else {
      if (operation.kind == Kind::Read) operation.value = *value;
      if (operation.kind == Kind::Put) value = operation.value;
      if (operation.kind == Kind::Delete) value.reset();
      if (is_write) version = new_version;
      if (is_write && !is_unordered) ordered_version = new_version;
      operation.outcome = Outcome::Ok;
      operation.version = version;
    }
    return operation;
  }
};

bool is_answered(const Operation& operation) {
  return operation.outcome != Outcome::Unknown && operation.outcome != Outcome::Refused;
}

bool has_same_reply(const Operation& left, const Operation& right) {
  return left.outcome == right.outcome &&
         (left.outcome != Outcome::Ok ||
          (left.value == right.value && left.version == right.version));
}

// An unknown write takes an unused version, or one at which its value is read.
std::set<uint64_t> list_versions(const Operation& write, const std::vector<Operation>& remaining,
                                 const Register& state) {
  if (write.outcome == Outcome::Ok && write.kind != Kind::Read) return {write.version};
  std::set<uint64_t> versions{state.ordered_version + 1};
  for (const Operation& read : remaining) {
    if (write.kind == Kind::Put && read.kind == Kind::Read && read.outcome == Outcome::Ok &&
        read.value == write.value) {
      versions.insert(read.version);
    }
  }
  return versions;
}

bool search_permutations(const std::vector<Operation>& operations, const Register& state) {
  if (std::ranges::none_of(operations, is_answered)) return true;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& next = operations[index];
    const auto precedes_next = [&](const Operation& other) {
      return is_answered(other) && other.end_ns < next.start_ns;
    };
    if (next.outcome == Outcome::Refused || std::ranges::any_of(operations, precedes_next)) {
      continue;
    }
    std::vector<Operation> remaining = operations;
    remaining.erase(remaining.begin() + index);
    for (const uint64_t version : list_versions(next, remaining, state)) {
      Register next_state = state;
      const Operation executed = next_state.execute_operation(next, version);
      if (version > state.ordered_version &&
          (!is_answered(next) || has_same_reply(executed, next)) &&
          search_permutations(remaining, next_state)) {
        return true;
      }
    }
  }
  return false;
}

// Executes random operations, sometimes on an earlier state or with the wrong times.
std::vector<Operation> generate_history(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Register> states(1);
  std::vector<Operation> operations(2 + random() % (kMaxOperationCount - 1));
  const uint64_t placeholder_mask = seed < kHistoryCount / 2 ? 0 : random();
  const auto get_version = [&](uint64_t number) {
    const bool is_placeholder = (placeholder_mask >> number) % 2 == 1;
    return is_placeholder ? 2 * kFirstPlaceholderVersion - number : kVersionStep * number;
  };
  for (uint64_t index = 0; index < operations.size(); ++index) {
    Operation request{.kind = Kind(random() % 3), .value = index, .line_number = index};
    if (request.kind != Kind::Read && random() % 4 == 0) {
      request.if_version = get_version(index - random() % std::min<uint64_t>(index + 1, 3));
    } else {
      request.if_absent = request.kind == Kind::Put && random() % 3 == 0;
    }
    const uint64_t time = 10 + 2 * (random() % 4 == 0 ? random() % operations.size() : index);
    request.start_ns = time - random() % 4;
    request.end_ns = time + random() % 4;
    states.push_back(states[random() % 3 == 0 ? random() % states.size() : index]);
    operations[index] = states.back().execute_operation(request, get_version(index + 1));
    if (random() % 4 < seed % 3) {
      operations[index].outcome = random() % 5 == 0 ? Outcome::Refused : Outcome::Unknown;
      operations[index].version = 0;
    }
  }
  return operations;
}

TEST(Linearizability, AgreesWithBruteForce) {
  uint64_t valid_count = 0;
  for (uint64_t seed = 0; seed < kHistoryCount; ++seed) {
    const std::vector<Operation> history = generate_history(seed);
    if (search_permutations(history, {})) {
      ++valid_count;
      ASSERT_NO_THROW(check_linearizability(history)) << "seed " << seed;
    } else {
      ASSERT_THROW(check_linearizability(history), Violation) << "seed " << seed;
    }
  }
  EXPECT_GT(valid_count, kHistoryCount / 10);
  EXPECT_GT(kHistoryCount - valid_count, kHistoryCount / 10);
}

}  // namespace
}  // namespace checker
