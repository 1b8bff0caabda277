#include "pg/context/commit_times.h"

#include <gtest/gtest.h>

#include <random>

namespace reckon {
namespace {

TEST(CommitTimes, UncommittedSequenceHasNoAge) {
  CommitTimes times;
  EXPECT_EQ(times.get_min_age(1, MonotonicTime(5s)), 0s);
  times.record_watermark(3, MonotonicTime(1s));
  times.record_watermark(3, MonotonicTime(2s));
  EXPECT_EQ(times.get_min_age(1, MonotonicTime(5s)), 4s);
  EXPECT_EQ(times.get_min_age(3, MonotonicTime(5s)), 4s);
  EXPECT_EQ(times.get_min_age(4, MonotonicTime(5s)), 0s);
}

TEST(CommitTimes, WatermarkAtATimeOmitsLaterCommits) {
  CommitTimes times;
  times.record_watermark(3, MonotonicTime(1s));
  times.record_watermark(7, MonotonicTime(4s));
  EXPECT_EQ(times.get_watermark_at(MonotonicTime(0s)), 0);
  EXPECT_EQ(times.get_watermark_at(MonotonicTime(3s)), 3);
  EXPECT_EQ(times.get_watermark_at(MonotonicTime(4s)), 7);
}

TEST(CommitTimes, FewSamplesBoundEveryAgeWithinAFactorOfTwo) {
  std::mt19937 random(1);
  CommitTimes times;
  std::vector<MonotonicTime> commit_times{MonotonicTime()};
  for (Sequence committed = 1; committed <= 100'000; ++committed) {
    commit_times.push_back(commit_times.back() + 1us * (1 << random() % 20));
    const MonotonicTime time = commit_times.back();
    times.record_watermark(committed, time);
    ASSERT_LT(times.get_sample_count(), 100);
    for (const Sequence distance : {random() % 10, random() % 1000, random()}) {
      const Sequence sequence = committed - distance % committed;
      const Duration age = time - commit_times[sequence];
      ASSERT_LE(times.get_min_age(sequence, time), age);
      ASSERT_GE(times.get_min_age(sequence, time), age / 2);
    }
  }
}

}  // namespace
}  // namespace reckon
