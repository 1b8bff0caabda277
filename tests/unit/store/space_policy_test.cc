#include "store/space_policy.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace reckon {
namespace {

// Reclamation needs 2 * 10 + 40 + 2 * 8 bytes, and deletes have 10 + (40 + 8) / 4.
constexpr StoreSizes kExampleSizes{.disk_capacity_bytes = 1000,
                                   .log_bytes = 500,
                                   .segment_bytes = 10,
                                   .index = {.disk_bytes = 40, .buffered_bytes = 8}};
constexpr StoreUsage kFullUsage{.capacity_bytes = 1800, .used_bytes = 1600, .is_full = true};

SpaceLimits compute_example_limits(uint64_t StoreSizes::* field, uint64_t size_bytes) {
  StoreSizes sizes = kExampleSizes;
  sizes.*field = size_bytes;
  return compute_space_limits(sizes);
}

void expect_max_write_size(const StoreUsage& usage, WriteClass write_class, uint64_t size_bytes) {
  EXPECT_TRUE(is_write_admitted(usage, write_class, size_bytes));
  EXPECT_FALSE(is_write_admitted(usage, write_class, size_bytes + 1));
}

TEST(SpacePolicy, ReserveCoversSegmentsAndIndex) {
  const SpaceLimits limits = compute_space_limits(kExampleSizes);
  EXPECT_EQ(limits.used_bytes, 540);
  EXPECT_EQ(limits.usable_bytes, 902);
  EXPECT_EQ(limits.deletion_limit_bytes, 924);
  EXPECT_EQ(limits.capacity_bytes, 1000);
  EXPECT_EQ(limits.available_disk_bytes, 460);
}

TEST(SpacePolicy, PutsStopBeforeDeletesAreThrottled) {
  EXPECT_FALSE(compute_example_limits(&StoreSizes::log_bytes, 862).is_full());
  EXPECT_TRUE(compute_example_limits(&StoreSizes::log_bytes, 863).is_full());
  EXPECT_FALSE(compute_example_limits(&StoreSizes::log_bytes, 884).is_deletion_reserve_exhausted());
  EXPECT_TRUE(compute_example_limits(&StoreSizes::log_bytes, 885).is_deletion_reserve_exhausted());
}

TEST(SpacePolicy, ConfiguredCapacityOnlyLowersTheLimits) {
  EXPECT_EQ(compute_example_limits(&StoreSizes::configured_capacity_bytes, 2000).usable_bytes, 902);
  const SpaceLimits limits = compute_example_limits(&StoreSizes::configured_capacity_bytes, 600);
  EXPECT_TRUE(limits.is_full());
  EXPECT_EQ(limits.capacity_bytes, 600);
  // Compaction may exceed the configured capacity.
  EXPECT_EQ(limits.available_disk_bytes, 460);
}

TEST(SpacePolicy, DiskSmallerThanTheReserveLeavesNoSpace) {
  const SpaceLimits limits = compute_example_limits(&StoreSizes::disk_capacity_bytes, 50);
  EXPECT_EQ(limits.usable_bytes, 0);
  EXPECT_EQ(limits.deletion_limit_bytes, 0);
  EXPECT_EQ(limits.capacity_bytes, limits.used_bytes);
  EXPECT_EQ(limits.available_disk_bytes, 0);
}

TEST(SpacePolicy, EachClassHasItsShareOfAFullStore) {
  expect_max_write_size(kFullUsage, WriteClass::Replacement, 100);
  expect_max_write_size(kFullUsage, WriteClass::Repairs, 25);
  expect_max_write_size(kFullUsage, WriteClass::CopiedVersions, 200);
  expect_max_write_size(kFullUsage, WriteClass::RetainedChunks, 36);
  EXPECT_EQ(compute_max_page_bytes(kFullUsage), 6);
}

TEST(SpacePolicy, EmptyReplacementNeedsTheRoomForCompaction) {
  const StoreUsage usage{.capacity_bytes = 1699, .used_bytes = 1600, .is_full = true};
  EXPECT_FALSE(is_write_admitted(usage, WriteClass::Replacement, 0));
}

TEST(SpacePolicy, StoreThatIsNotFullAdmitsCopiesOfAnySize) {
  const StoreUsage usage{.capacity_bytes = 1800, .used_bytes = 1600};
  EXPECT_TRUE(is_write_admitted(usage, WriteClass::Replacement, kGiB));
  EXPECT_TRUE(is_write_admitted(usage, WriteClass::CopiedVersions, kGiB));
}

TEST(SpacePolicy, OptionalCopiesStopAt80Percent) {
  EXPECT_TRUE(
      is_write_admitted({.capacity_bytes = 1000, .used_bytes = 799}, WriteClass::OptionalCopy));
  EXPECT_FALSE(
      is_write_admitted({.capacity_bytes = 1000, .used_bytes = 800}, WriteClass::OptionalCopy));
}

}  // namespace
}  // namespace reckon
