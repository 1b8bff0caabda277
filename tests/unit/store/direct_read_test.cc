#include <gmock/gmock.h>

#include "common/huge_pages.h"
#include "disk/page_cache_admission.h"
#include "runtime/buffer_pool.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

TEST(PageCacheAdmission, AdmitsARangeLessOftenAfterEachEviction) {
  PageCacheAdmission admission;
  std::vector<int> admitted_misses;
  for (int miss_number = 1; miss_number <= 20; ++miss_number) {
    if (admission.record_miss(UINT64_MAX)) admitted_misses.push_back(miss_number);
  }
  EXPECT_THAT(admitted_misses, testing::ElementsAre(2, 4, 8, 16));
}

TEST(PageCacheAdmission, RangesThatShareASlotDoNotAdmitEachOther) {
  PageCacheAdmission admission;
  for (uint64_t index = 0; index < 100; ++index) EXPECT_FALSE(admission.record_miss(index << 48));
}

// Misses each of `range_count` ranges twice, and returns the count of admissions. Each
// `hit_interval`-th admission gets a hit.
int count_admissions(PageCacheAdmission& admission, uint64_t first_range, int range_count,
                     int hit_interval) {
  int count = 0;
  for (uint64_t range = first_range; range < first_range + range_count; ++range) {
    EXPECT_FALSE(admission.record_miss(range));
    if (admission.record_miss(range) && ++count % hit_interval == 0) admission.record_hit();
  }
  return count;
}

TEST(PageCacheAdmission, AdmitsFewRangesWhileNoneGetsAHit) {
  PageCacheAdmission admission;
  EXPECT_EQ(count_admissions(admission, 0, 10'000, /*hit_interval=*/3), 10'000);
  EXPECT_LT(count_admissions(admission, 10'000, 10'000, /*hit_interval=*/INT_MAX), 600);
  EXPECT_GT(count_admissions(admission, 20'000, 10'000, /*hit_interval=*/1), 9'900);
}

TEST(PageCacheAdmission, RangeThatLackedCreditIsAdmittedAtALaterMiss) {
  PageCacheAdmission admission;
  uint64_t range = 0;
  while (count_admissions(admission, range, 1, /*hit_interval=*/INT_MAX) == 1) ++range;
  admission.record_hit();
  EXPECT_TRUE(admission.record_miss(range));
}

class BufferPoolTest : public testing::Test {
 protected:
  Simulation simulation_;
  std::optional<BufferPool> pool_{
      simulation_.add_machine("node").start_process(make_test_key(Role::Node))};
};

TEST_F(BufferPoolTest, LimitsItsPagesAndReusesOnlyReleasedBuffers) {
  constexpr size_t kSize = kMiB + 100;
  std::map<const char*, std::shared_ptr<char[]>> buffers;
  const char* first_address = nullptr;
  while (buffers.size() * kSize < BufferPool::kCapacityBytes + 2 * kSize) {
    const auto buffer = pool_->allocate_buffer(kSize);
    if (buffers.empty()) first_address = buffer.get();
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.get()) % File::kSectorSize, 0);
    EXPECT_TRUE(is_in_pooled_buffer(Bytes(buffer, {buffer.get(), kSize}).slice(100)));
    ASSERT_TRUE(buffers.emplace(buffer.get(), buffer).second);
  }
  for (auto next = std::next(buffers.begin()); next != buffers.end(); ++next) {
    EXPECT_LE(std::prev(next)->first + kSize, static_cast<const void*>(next->first));
  }
  EXPECT_EQ(pool_->count_resident_bytes(), BufferPool::kCapacityBytes);
  buffers.erase(first_address);
  EXPECT_EQ(static_cast<const void*>(pool_->allocate_buffer(kSize).get()), first_address);
  EXPECT_FALSE(is_in_pooled_buffer(Bytes::copy_from("text")));
}

TEST_F(BufferPoolTest, ReleasesSparePagesWhenIdleButNeverOneInUse) {
  const auto buffer = pool_->allocate_buffer(1);
  buffer[0] = 'x';
  ASSERT_TRUE(pool_->allocate_buffer(kHugePageSize));
  EXPECT_EQ(pool_->count_resident_bytes(), 2 * kHugePageSize);
  simulation_.run_for(5s);
  EXPECT_EQ(pool_->count_resident_bytes(), kHugePageSize);
  pool_.reset();
  EXPECT_EQ(buffer[0], 'x');
}

}  // namespace
}  // namespace reckon
