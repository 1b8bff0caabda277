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
