#include "store/index/range_digests.h"

#include <gtest/gtest.h>

#include "common/stored_value.h"
#include "simulation/runtime/seeded_random.h"
#include "store/index/index_key.h"
#include "store/index/object_index.h"
#include "store/index/rocksdb_index.h"
#include "unit/store/disk_store_harness.h"

namespace reckon {
namespace {

TEST(RangeDigests, EnclosingRangeHasTheDigestOfItsVersionsAfterRemovalsAndMerges) {
  SeededRandom random(1);
  RangeDigests digests;
  std::set<Sequence> sequences;
  constexpr Sequence kEnd = 200'000;
  for (int count = 0; count < 3000; ++count) {
    const bool is_removal = !sequences.empty() && random.draw_bool(0.3);
    const Sequence sequence =
        is_removal ? random.draw_element(sequences) : random.draw_integer(1, kEnd);
    const VersionDigest version = VersionDigest::from_version("key", sequence);
    if (is_removal ? sequences.erase(sequence) > 0 : sequences.insert(sequence).second) {
      digests.apply_change(sequence, is_removal ? -version : version);
    }
    if (random.draw_bool(0.01)) digests.merge_ranges(random.draw_integer(1, kEnd));

    const SequenceRange range{sequence - 1, random.draw_integer(sequence, kEnd)};
    const RangeDigest enclosing = digests.find_enclosing_range(range);
    ASSERT_TRUE(RangeSet{{enclosing.range}}.contains(range));
    VersionDigest expected;
    std::for_each(sequences.upper_bound(enclosing.range.after),
                  sequences.upper_bound(enclosing.range.through),
                  [&](Sequence member) { expected += VersionDigest::from_version("key", member); });
    ASSERT_TRUE(enclosing.digest == expected);
  }
  digests.merge_ranges(UINT64_MAX);
  EXPECT_LE(digests.ranges.size(), 2 * sequences.size() / RangeDigests::kRangeLength + 1);
}

// An index that has lost a row without any error, as after a defect in RocksDB.
class SilentRowLossTest : public testing::Test {
 protected:
  static constexpr Sequence kObjectCount = 1000;

  void SetUp() override {
    ASSERT_TRUE(harness_.restart_store());
    for (Sequence sequence = 1; sequence <= kObjectCount; ++sequence) {
      harness_.put_object(std::to_string(sequence), 100);
    }
    ASSERT_TRUE(harness_.run_until(
        [&] { return harness_.get_store().get_statistics().checkpoint_count > 0; }, 1min));
    harness_.close_store();
  }

  void erase_row_and_restart(const IndexKey& key) {
    edit_index_and_restart([&](Index& index) { index.erase_value(key); });
  }

  void edit_index_and_restart(absl::FunctionRef<void(Index&)> edit_index) {
    {
      Simulation simulation;
      SimulatedProcess& process = simulation.add_machine("editor").start_process();
      const auto index = open_rocksdb_index(process, process.get_file_system(),
                                            harness_.options.directory / kIndexDirectoryName, {});
      edit_index(*index.value());
      ASSERT_TRUE(index.value()->begin_checkpoint()());
    }
    ASSERT_TRUE(harness_.restart_store());
  }

  DiskStoreHarness harness_{DiskBackend::Threads};
};

TEST_F(SilentRowLossTest, RangeThatLacksASequenceRowIsNotVerified) {
  erase_row_and_restart(IndexKey(IndexTable::Sequences, uint64_t{1}, ~Sequence{600}));
  EXPECT_THROW(harness_.run_task(harness_.get_store().list_verified_sequences(kTestPg, {590, 610})),
               std::bad_optional_access);
  EXPECT_TRUE(has_error_code(harness_.loop_status, ErrorCode::Corrupt));

  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(harness_.list_by_sequence(kTestPg, {0, kObjectCount}, SIZE_MAX).size(), kObjectCount);
}

TEST_F(SilentRowLossTest, ScrubFindsAMissingObjectRowAndTheRebuildRestoresIt) {
  erase_row_and_restart(make_object_row_key(kTestPg.pool, make_object_key("600")));
  harness_.get_store().start_scrub();
  harness_.run_until([&] { return !harness_.get_store().get_statistics().is_scrubbing; }, 1min);
  EXPECT_TRUE(has_error_code(harness_.loop_status, ErrorCode::Corrupt));

  ASSERT_TRUE(harness_.restart_store());
  EXPECT_EQ(harness_.get_store().get_replica(kTestPg).claims, (RangeSet{{{0, kObjectCount}}}));
  EXPECT_TRUE(harness_.read_object(kTestPg, make_object_key("600")) ==
              make_test_object("600", 600, 100));
}

TEST_F(SilentRowLossTest, ScrubFindsAnObjectRowThatHasBecomeATombstone) {
  edit_index_and_restart([](Index& index) {
    const IndexKey key = make_object_row_key(kTestPg.pool, make_object_key("600"));
    ObjectRow row = decode_object_row(index.find_value(key));
    row.info.kind = ObjectKind::Tombstone;
    index.put_value(key, encode_stored(row).view());
  });
  harness_.get_store().start_scrub();
  harness_.run_until([&] { return !harness_.get_store().get_statistics().is_scrubbing; }, 1min);
  EXPECT_TRUE(has_error_code(harness_.loop_status, ErrorCode::Corrupt));
}

}  // namespace
}  // namespace reckon
