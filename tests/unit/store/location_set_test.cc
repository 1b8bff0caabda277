#include "store/index/location_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "runtime/file_system.h"

namespace reckon {
namespace {

TEST(LocationEntry, ExtentCoversTheRecordAndLittleMore) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 100'000; ++count) {
    const SegmentNumber segment = random() % (1 << 27) + (count % 2) * kFirstRelocationSegment;
    const RecordLocation location{{segment, random() % (33 * kGiB)},
                                  static_cast<uint32_t>(21 + random() % (27 * kKiB)),
                                  static_cast<uint32_t>(random() % (kMiB >> random() % 12))};
    const RecordExtent extent = LocationEntry::from_location(7, location).value().get_extent();
    ASSERT_EQ(extent.position, location.position);
    const uint64_t offset = location.position.offset;
    const uint64_t size = location.get_size();
    ASSERT_GE(extent.size, size);
    ASSERT_LE(round_up_to_sector(offset + extent.size) - round_up_to_sector(offset + size),
              size < 252 * kKiB ? 0 : 12 * kKiB);
    ASSERT_TRUE(extent.is_small || location.get_size() > kDataBlockSize);
  }
}

TEST(LocationEntry, RefusesLocationsThatDoNotFit) {
  EXPECT_FALSE(LocationEntry::from_location(0, {{1 << 27, 0}, 100, 0}));
  EXPECT_FALSE(LocationEntry::from_location(0, {{kFirstRelocationSegment + (1 << 27), 0}, 100, 0}));
  EXPECT_FALSE(LocationEntry::from_location(0, {{1, 64 * kGiB}, 100, 0}));
  EXPECT_FALSE(LocationEntry::from_location(0, {{1, 0}, kMiB, kMiB}));
}

TEST(LocationSet, AgreesWithAReferenceSetWhileItGrowsAndShrinks) {
  std::mt19937_64 random(2);
  LocationSet entries;
  std::set<std::pair<uint32_t, uint64_t>> expected;
  for (int count = 0; count < 400'000; ++count) {
    // The highest fingerprints make clusters wrap around.
    const auto fingerprint = static_cast<uint32_t>(0xffffff - random() % 2048 * 8192);
    const uint64_t offset = random() % 2;
    const LocationEntry entry = *LocationEntry::from_location(fingerprint, {{1, offset}, 100, 0});
    const bool is_growing = count / 50'000 % 2 == 0;
    if ((random() % 20 != 0) == is_growing) {
      ASSERT_EQ(entries.insert_entry(entry), expected.emplace(fingerprint, offset).second);
    } else {
      ASSERT_EQ(entries.erase_entry(entry), expected.erase({fingerprint, offset}) == 1);
    }
    ASSERT_EQ(entries.get_size(), expected.size());
    ASSERT_EQ(entries.has_entry(entry), expected.contains({fingerprint, offset}));
    ASSERT_EQ(entries.find_entry(fingerprint) != nullptr,
              expected.contains({fingerprint, 0}) != expected.contains({fingerprint, 1}));
    ASSERT_LE(entries.get_slots().size() * sizeof(LocationEntry), 30 * expected.size() + 128);
  }
}

}  // namespace
}  // namespace reckon
