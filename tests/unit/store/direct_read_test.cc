#include <gmock/gmock.h>

#include "common/huge_pages.h"
#include "disk/page_cache_admission.h"
#include "disk/read_buffer_pool.h"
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

class ReadBufferPoolTest : public testing::Test {
 protected:
  Simulation simulation_;
  std::optional<ReadBufferPool> pool_{
      simulation_.add_machine("node").start_process(make_test_key(Role::Node))};
};

TEST_F(ReadBufferPoolTest, LimitsItsBuffersAndReusesOnlyReleasedOnes) {
  EXPECT_FALSE(pool_->try_allocate_buffer(kHugePageSize + 1));
  std::map<const char*, Bytes> buffers;
  while (const auto buffer = pool_->try_allocate_buffer(kMiB)) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer->data()) % kHugePageSize, 0);
    ASSERT_TRUE(buffers.emplace(buffer->data(), buffer->slice(100, 1)).second);
  }
  EXPECT_EQ(buffers.size(), ReadBufferPool::kMaxBufferCount);
  const void* const released_address = buffers.extract(buffers.begin()).key();
  EXPECT_EQ(pool_->try_allocate_buffer(kMiB).value_or(Bytes()).data(), released_address);
}

TEST_F(ReadBufferPoolTest, FreesSpareBuffersWhenIdleButNeverOneInUse) {
  const Bytes buffer = pool_->try_allocate_buffer(1).value_or(Bytes());
  *const_cast<char*>(buffer.data()) = 'x';
  ASSERT_TRUE(pool_->try_allocate_buffer(1));
  EXPECT_EQ(pool_->get_buffer_count(), 2);
  simulation_.run_for(5s);
  EXPECT_EQ(pool_->get_buffer_count(), 1);
  pool_.reset();
  EXPECT_EQ(buffer.view(), "x");
}

}  // namespace
}  // namespace reckon
