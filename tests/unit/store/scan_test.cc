// Scans of the index: skipping deleted keys, and waiting for the disk off the loop.

#include <numeric>

#include "common/mix_bits.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

std::string make_name(size_t number) { return fmt::format("{:06}", number); }

enum class DeletionOrder : uint8_t { Ascending, Descending, Random };

class MassDeletionTest : public SimulatedStoreTest,
                         public testing::WithParamInterface<DeletionOrder> {
 protected:
  static constexpr size_t kDeletedCount = 2000;

  // Leaves one object, after all the deleted ones.
  void SetUp() override {
    options.max_scan_row_count = 128;
    options.deletion_sample_interval = 8;
    SimulatedStoreTest::SetUp();
    for (size_t number = 0; number <= kDeletedCount; ++number) put_object(make_name(number), 1);
    std::vector<size_t> numbers(kDeletedCount);
    std::iota(numbers.begin(), numbers.end(), 0);
    if (GetParam() == DeletionOrder::Descending) std::ranges::reverse(numbers);
    if (GetParam() == DeletionOrder::Random) std::ranges::sort(numbers, {}, mix_bits);
    for (const size_t number : numbers) {
      delete_object(make_name(number));
      if (number % 10 == 0) sync_changes();
    }
    run_for(1s);
  }

  // Returns the number of scans that it takes to list the pool.
  size_t count_scans(size_t expected_object_count) {
    size_t scan_count = 0;
    size_t object_count = 0;
    for (std::optional<std::string> key = ""; key; ++scan_count) {
      const KeyScan scan = run_task(get_store().scan_keys({kTestPg.pool, {.start_key = *key}}));
      object_count += scan.objects.size();
      key = scan.next_key;
    }
    EXPECT_EQ(object_count, expected_object_count);
    return scan_count;
  }
};

TEST_P(MassDeletionTest, FirstListingSkipsTheTombstones) { EXPECT_EQ(count_scans(1), 1); }

TEST_P(MassDeletionTest, ListingFindsKeysThatAreCreatedAmongTheTombstones) {
  put_object(make_name(500), 1);
  get_store().insert_copy({kTestPg.pool, 1}, make_test_object(make_name(1500) + "x", 1, 1));
  EXPECT_EQ(count_scans(3), 1);
}

TEST_P(MassDeletionTest, TombstonesAreScannedByOneListingAfterARestart) {
  force_checkpoint();
  ASSERT_TRUE(restart_store());
  ASSERT_GT(count_scans(1), 1);
  run_for(1s);
  EXPECT_EQ(count_scans(1), 1);
}

INSTANTIATE_TEST_SUITE_P(Orders, MassDeletionTest,
                         testing::Values(DeletionOrder::Ascending, DeletionOrder::Descending,
                                         DeletionOrder::Random));

class UncachedScanTest : public testing::Test {
 protected:
  static constexpr size_t kObjectCount = 5000;

  void SetUp() override {
    harness_.options.min_segment_bytes = harness_.options.max_segment_bytes = kMiB;
    ASSERT_TRUE(harness_.restart_store());
    for (size_t number = 0; number < kObjectCount; ++number) {
      harness_.put_object(make_name(number), 1);
    }
    ASSERT_TRUE(harness_.run_until(
        [&] { return harness_.get_store().get_statistics().checkpoint_count > 0; }, 1min));
    ASSERT_TRUE(harness_.restart_store());
  }

  DiskStoreHarness harness_{DiskBackend::Threads};
  TaskScope scope_;
};

TEST_F(UncachedScanTest, KeyScanSuspendsInsteadOfReadingTheDisk) {
  // The first keys share their block with the checkpoint, which the restart has read.
  const KeyRange range{.start_key = make_object_key(make_name(kObjectCount / 2))};
  EXPECT_FALSE(
      start_task(scope_, harness_.get_store().scan_keys({kTestPg.pool, range})).is_ready());
  EXPECT_EQ(harness_.list_keys({kTestPg.pool}).size(), kObjectCount);
}

TEST_F(UncachedScanTest, SequenceScanSuspendsInsteadOfReadingTheDisk) {
  EXPECT_FALSE(
      start_task(scope_, harness_.get_store().scan_sequences(kTestPg, {0, 1000}, 1)).is_ready());
  EXPECT_EQ(harness_.list_by_sequence(kTestPg, {0, kObjectCount}, SIZE_MAX).size(), kObjectCount);
}

TEST_F(UncachedScanTest, SequenceScanCoversNothingIfThePgIsDroppedMeanwhile) {
  Store& store = harness_.get_store();
  std::optional<SequenceScan> scan;
  scope_.spawn(forward_result(store.scan_sequences(kTestPg, {0, 1000}, 10),
                              [&](SequenceScan result) { scan = std::move(result); }));
  store.drop_pg(kTestPg);
  store.insert_copy(kTestPg, make_test_object("copied", 1000, 1));
  ASSERT_TRUE(harness_.run_until([&] { return scan.has_value(); }, 1min));
  EXPECT_EQ(scan.value().remainder, (SequenceRange{0, 1000}));
}

}  // namespace
}  // namespace reckon
