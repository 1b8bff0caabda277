#include "net/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace reckon::net {
namespace {

TEST(TimerQueue, MatchesAnOrderedMapUnderRandomOperations) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  std::map<TimerId, int> expected_timers;
  std::vector<TimerId> ids;
  MonotonicTime time;
  int fired_step = -1;
  for (int step = 0; step < 100'000; ++step, time += 1ns) {
    ids.push_back(queue.add(time + Duration(random() % 1000), [&, step] { fired_step = step; }));
    expected_timers[ids.back()] = step;
    // Some of these ids have already fired or been cancelled, and their slots reused.
    for (int cancellation = 0; cancellation < 2; ++cancellation) {
      const TimerId id = ids.rbegin()[random() % std::min<size_t>(ids.size(), 20)];
      queue.cancel(id);
      expected_timers.erase(id);
    }
    while (Callback<> callback = queue.pop_expired(time)) {
      callback();
      ASSERT_LE(expected_timers.begin()->first.deadline, time);
      ASSERT_EQ(fired_step, expected_timers.begin()->second);
      expected_timers.erase(expected_timers.begin());
    }
    ASSERT_TRUE(expected_timers.empty() || expected_timers.begin()->first.deadline > time);
  }
}

}  // namespace
}  // namespace reckon::net
