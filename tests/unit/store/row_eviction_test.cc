#include <gtest/gtest.h>

#include "common/units.h"
#include "store/index/row_cache.h"

namespace reckon {
namespace {

// The cache holds about 60,000 rows. Half of the prefetched rows were cached long before.
TEST(RowEviction, PrefetchedRowsStayUntilTheirCommit) {
  constexpr size_t kPendingCount = 1000;
  RowCache cache(8 * kMiB);
  const std::string value(64, 'x');
  const auto put_row = [&](size_t index) {
    cache.put_value(HashedKey::from_text(std::to_string(index)), value);
  };
  const auto has_row = [&](size_t index) {
    return cache.find_value(HashedKey::from_text(std::to_string(index))).has_value();
  };
  size_t row_count = 0;
  while (row_count < 200'000) put_row(row_count++);

  std::vector<size_t> prefetched_indexes;
  for (size_t index = 0; prefetched_indexes.size() < kPendingCount / 2; ++index) {
    if (has_row(index)) prefetched_indexes.push_back(index);
  }
  while (prefetched_indexes.size() < kPendingCount) {
    prefetched_indexes.push_back(row_count);
    put_row(row_count++);
  }
  for (size_t count = 0; count < 2 * kPendingCount; ++count) put_row(row_count++);
  EXPECT_EQ(std::ranges::count_if(prefetched_indexes, has_row), kPendingCount);
}

}  // namespace
}  // namespace reckon
