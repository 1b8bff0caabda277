#include "store/log/page_cache_budget.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

int count_cached_writes(PageCacheBudget& budget, int reads_per_write) {
  int cached_count = 0;
  for (int write = 0; write < 100; ++write) {
    for (int read = 0; read < reads_per_write; ++read) budget.record_read();
    if (budget.try_spend_bytes(kMiB)) ++cached_count;
  }
  return cached_count;
}

TEST(PageCacheBudget, IsExhaustedByABulkLoadAndRestoredByReads) {
  PageCacheBudget budget(10 * kMiB);
  EXPECT_EQ(count_cached_writes(budget, 0), 10);
  EXPECT_EQ(count_cached_writes(budget, 100), 100);
  EXPECT_EQ(count_cached_writes(budget, 0), 9);
}

}  // namespace
}  // namespace reckon
