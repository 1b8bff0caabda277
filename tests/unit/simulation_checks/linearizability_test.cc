#include "simulation/checks/linearizability.h"

#include <gtest/gtest.h>

#include "simulation/runtime/seeded_random.h"

namespace reckon::simulation {
namespace {

using enum OperationKind;
using History = std::vector<Operation>;

Operation make_operation(OperationKind kind, uint64_t value_id, Outcome outcome, Version version,
                         Duration start_time, Duration end_time) {
  return {kind, value_id, false, std::nullopt, outcome, version, start_time, end_time};
}

bool is_linearizable(const History& history) { return check_linearizability(history).has_value(); }

TEST(Linearizability, AllowsOldValueOnlyDuringOverwrite) {
  const Operation first = make_operation(Put, 1, Outcome::Ok, 1, 0s, 1s);
  const Operation second = make_operation(Put, 2, Outcome::Ok, 2, 2s, 4s);
  EXPECT_TRUE(is_linearizable({first, second, make_operation(Read, 1, Outcome::Ok, 1, 3s, 6s)}));
  EXPECT_FALSE(is_linearizable({first, second, make_operation(Read, 1, Outcome::Ok, 1, 5s, 6s)}));
}

TEST(Linearizability, AppliesUnknownPutLateButNotRefusedPut) {
  const Operation miss = make_operation(Read, 0, Outcome::NotFound, 0, 2s, 3s);
  const Operation hit = make_operation(Read, 1, Outcome::Ok, 7, 4s, 5s);
  EXPECT_TRUE(is_linearizable({make_operation(Put, 1, Outcome::Unknown, 0, 0s, 1s), miss, hit}));
  EXPECT_FALSE(is_linearizable({make_operation(Put, 1, Outcome::Refused, 0, 0s, 1s), miss, hit}));
}

TEST(Linearizability, AppliesUnknownRemoveAtMostOnce) {
  History history = {make_operation(Put, 1, Outcome::Ok, 1, 0s, 1s),
                     make_operation(Remove, 0, Outcome::Unknown, 0, 2s, 3s),
                     make_operation(Read, 0, Outcome::NotFound, 0, 4s, 5s),
                     make_operation(Put, 2, Outcome::Ok, 3, 6s, 7s)};
  EXPECT_TRUE(is_linearizable(history));
  history.push_back(make_operation(Read, 0, Outcome::NotFound, 0, 8s, 9s));
  EXPECT_FALSE(is_linearizable(history));
}

TEST(Linearizability, ClearsAKeyOnceDuringThePoolDeletion) {
  const Operation put = make_operation(Put, 1, Outcome::Ok, 1, 2s, 3s);
  const Operation miss = make_operation(Read, 0, Outcome::NotFound, 0, 6s, 7s);
  const Operation hit = make_operation(Read, 1, Outcome::Ok, 1, 6s, 7s);
  const auto make_clear = [](Duration start_time, Duration end_time) {
    return make_operation(Clear, 0, Outcome::Ok, 0, start_time, end_time);
  };
  EXPECT_TRUE(is_linearizable({put, make_clear(0s, 5s), miss}));
  EXPECT_TRUE(is_linearizable({put, make_clear(0s, 5s), hit}));
  EXPECT_FALSE(is_linearizable({put, make_clear(0s, 1s), miss}));
  EXPECT_FALSE(is_linearizable({put, make_clear(4s, 5s), hit}));
}

// A sequential key, for histories in which a mutation's version is its value id. 0 means absent.
Operation execute_operation(Operation operation, Version& current_version) {
  operation.version = 0;
  if ((operation.if_absent && current_version != 0) ||
      operation.if_version.value_or(current_version) != current_version) {
    operation.outcome = Outcome::ConditionFailed;
  } else if (operation.kind != Put && current_version == 0) {
    operation.outcome = Outcome::NotFound;
  } else {
    operation.outcome = Outcome::Ok;
    if (operation.kind == Read) operation.value_id = current_version;
    operation.version = operation.value_id;
    current_version = operation.kind == Remove ? 0 : operation.version;
  }
  return operation;
}

// Tries every order of every subset of the unknown operations.
bool search_all_orders(const History& history, const History& remaining, Version current_version,
                       Version highest_version) {
  bool is_complete = true;
  for (size_t index = 0; index < remaining.size(); ++index) {
    const Operation& operation = remaining[index];
    const bool is_known = operation.outcome != Outcome::Unknown;
    is_complete = is_complete && !is_known;
    const auto precedes_operation = [&](const Operation& other) {
      return other.outcome != Outcome::Unknown && other.end_time <= operation.start_time;
    };
    if (std::ranges::any_of(remaining, precedes_operation)) continue;
    Version next_version = current_version;
    const Operation result = execute_operation(operation, next_version);
    if (is_known && (result.outcome != operation.outcome || result.version != operation.version)) {
      continue;
    }
    const bool has_visible_version =
        operation.kind != Read && result.version != 0 &&
        std::ranges::count(history, result.version, &Operation::version) > 0;
    if (has_visible_version && result.version <= highest_version) continue;
    History others = remaining;
    others.erase(others.begin() + index);
    if (search_all_orders(history, others, next_version,
                          has_visible_version ? result.version : highest_version)) {
      return true;
    }
  }
  return is_complete;
}

// Executes random operations in sequence, then records some of them at a wrong time.
History generate_history(SeededRandom& random) {
  History history;
  Version current_version = 0;
  for (uint64_t number = 1; number <= 8; ++number) {
    Operation operation{.kind = random.draw_element({Put, Put, Remove, Read}), .value_id = number};
    operation.if_absent = operation.kind == Put && random.draw_bool(0.3);
    if (operation.kind == Put && random.draw_bool(0.3)) {
      operation.if_version =
          history.empty() || history.back().version == 0 ? 99 : history.back().version;
    }
    operation = execute_operation(operation, current_version);
    const Duration time =
        random.draw_bool(0.2) ? random.draw_duration(0s, 9s) : Duration(number * 1s);
    operation.start_time = time - random.draw_duration(1ms, 1s);
    operation.end_time = time + random.draw_duration(1ms, 1s);
    if (random.draw_bool(0.3)) {
      operation.outcome = Outcome::Unknown;
      operation.version = 0;
    }
    history.push_back(operation);
  }
  return history;
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  constexpr int kHistoryCount = 20'000;
  SeededRandom random(1);
  int linearizable_count = 0;
  for (int index = 0; index < kHistoryCount; ++index) {
    const History history = generate_history(random);
    const bool expected = search_all_orders(history, history, 0, 0);
    ASSERT_EQ(is_linearizable(history), expected) << "history " << index;
    linearizable_count += expected;
  }
  EXPECT_GT(linearizable_count, kHistoryCount / 4);
  EXPECT_LT(linearizable_count, kHistoryCount * 3 / 4);
}

}  // namespace
}  // namespace reckon::simulation
