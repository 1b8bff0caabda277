#include <gtest/gtest.h>

#include "unit/store/model_driver.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

constexpr uint64_t kSeedCount = 60;
constexpr int kRoundCount = 25;

// Random changes against the reference model on a simulated disk. Seeds from kSeedCount on have
// feature level 2, at which compaction's copies are in the log. From twice that on, pgs split, at
// both levels. To run further seeds, add --gtest_shuffle --gtest_repeat=N.
class StoreCrashTest : public testing::TestWithParam<uint64_t> {
 protected:
  static uint64_t get_seed() {
    const int repetition = testing::UnitTest::GetInstance()->random_seed();
    return GetParam() + (GTEST_FLAG_GET(shuffle) ? repetition * 3 * kSeedCount : 0);
  }

  void SetUp() override {
    harness_.options.min_segment_bytes = random_.draw_element({2, 8, 64}) * kKiB;
    harness_.options.checkpoint_interval_bytes = random_.draw_element({4, 32, 1024}) * kKiB;
    harness_.options.direct_write_bytes = 32 * kKiB;
    harness_.options.summary_delay = 50ms;
    harness_.options.scrub_interval = random_.draw_element({50ms, 100'000ms});
    LocationTableOptions& locations = harness_.options.locations;
    locations.key_hash_mask = random_.draw_element<uint64_t>({0x100000f, UINT64_MAX});
    locations.min_saved_entry_count = random_.draw_element({0, 0, 20, 1000});
    if (GetParam() % 3 != 2) locations.max_cached_row_count = 0;
    if (GetParam() % 20 == 0) {
      // RocksDB uses real files, which a simulated power loss leaves intact.
      harness_.options.index_kind = IndexKind::RocksDb;
      harness_.options.directory = directory_.get_path();
    }
    const bool has_splits = GetParam() >= 2 * kSeedCount;
    if (has_splits ? GetParam() % 4 == 1 : GetParam() >= kSeedCount) harness_.feature_level = 2;
    if (has_splits) {
      driver_.enable_splits();
      harness_.options.max_scan_row_count = random_.draw_element({2, 1024});
      harness_.options.min_migration_pause = random_.draw_element({1ms, 20ms, 200ms});
    }
    ASSERT_TRUE(harness_.restart_store());
  }

  CrashMode draw_crash_mode() {
    return random_.draw_element({CrashMode::Kill, CrashMode::PowerLoss});
  }

  // A scheduled crash can occur while a scan waits for the disk.
  void check_state_unless_crashed() {
    try {
      driver_.check_state();
    } catch (const std::bad_optional_access&) {
      EXPECT_FALSE(harness_.machine.is_running());
    }
  }

  // Returns early if the process crashes.
  void apply_changes() {
    uint64_t count = random_.draw_integer(0, random_.draw_element({3, 100}));
    for (; count > 0 && harness_.machine.is_running(); --count) {
      driver_.apply_random_change();
      if (random_.draw_bool(0.1)) check_state_unless_crashed();
      if (random_.draw_bool(0.3)) harness_.run_for(random_.draw_log_uniform_duration(10us, 20ms));
    }
  }

  TemporaryDirectory directory_;
  SimulatedStoreHarness harness_{get_seed()};
  SeededRandom& random_ = harness_.simulation.get_random();
  ModelDriver driver_{harness_, random_.draw_bits()};
};

TEST_P(StoreCrashTest, RecoversASyncedPrefixOfTheChanges) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    harness_.machine.get_process().crash_after_disk_operations(random_.draw_integer(0, 150),
                                                               draw_crash_mode());
    harness_.disk.get_options().sync_failure_probability = random_.draw_element({0.0, 0.0, 0.1});
    apply_changes();
    harness_.disk.get_options().sync_failure_probability = 0;
    harness_.machine.crash(draw_crash_mode());
    while (random_.draw_bool(0.3)) {
      SimulatedProcess& process = harness_.machine.start_process();
      process.crash_after_disk_operations(random_.draw_integer(0, 6), draw_crash_mode());
      std::ignore = open_store(process, process.get_file_system(), harness_.options);
      harness_.machine.crash(draw_crash_mode());
    }
    const auto restarted = harness_.restart_store();
    ASSERT_TRUE(restarted) << restarted.error().message;
    ASSERT_NO_FATAL_FAILURE(driver_.adopt_recovered_state());
    driver_.check_contents();
  }
}

TEST_P(StoreCrashTest, NeverGivesAWrongAnswerFromCorruptFiles) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    apply_changes();
    const bool is_idle = round % 2 == 1;
    if (is_idle) {
      harness_.sync_changes();
      harness_.run_for(2 * harness_.options.summary_delay);
    }
    harness_.machine.crash(draw_crash_mode());
    const auto [name, contents] = random_.draw_element(harness_.disk.take_snapshot());
    const uint64_t offset = random_.draw_integer(0, contents.size());
    if (offset < contents.size() && name.starts_with("segment-") && random_.draw_bool()) {
      harness_.disk.find_file(name)->make_sector_unreadable(offset);
    } else if (offset < contents.size()) {
      harness_.disk.corrupt_byte(name, offset);
    }
    if (const auto restarted = harness_.restart_store(); !restarted) {
      ASSERT_EQ(restarted.error().code, ErrorCode::Corrupt) << restarted.error().message;
      ASSERT_FALSE(name.starts_with("segment-")) << restarted.error().message;
      // Inverts the same bit again.
      harness_.disk.corrupt_byte(name, offset);
      ASSERT_TRUE(harness_.restart_store());
    }
    ASSERT_NO_FATAL_FAILURE(driver_.adopt_rolled_back_state(is_idle));
    driver_.check_contents(/*may_be_corrupt=*/true);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreCrashTest, testing::Range<uint64_t>(0, 3 * kSeedCount));

}  // namespace
}  // namespace reckon
