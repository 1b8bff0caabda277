#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

struct OverwriteLoad {
  std::string name;
  size_t object_count = 1000;
  // Each object has one of these sizes.
  std::vector<size_t> sizes{4 * kKiB};
  bool is_zipf = false;
  double delete_fraction = 0;
  size_t depth = 16;
  // Bytes that compaction may copy for each byte written. These are the limits of release 0.2.
  double max_level_2_relocation_ratio = 1.5;
};

// Closed-loop writers, who are as fast as the store lets them be.
class SpaceBoundTest : public SimulatedStoreTest,
                       public testing::WithParamInterface<OverwriteLoad> {
 protected:
  void SetUp() override {
    options.checkpoint_interval_bytes = kMiB;
    options.max_segment_bytes = kGiB;
    ASSERT_TRUE(restart_store());
    for (size_t number = 0; number < GetParam().object_count; ++number) {
      store_object(number, /*is_delete=*/false);
      sync_changes();
    }
  }

  void store_object(size_t number, bool is_delete) {
    const size_t size = GetParam().sizes[number % GetParam().sizes.size()];
    data_bytes_ -= objects_.erase(number) * size;
    if (is_delete) return delete_object(std::to_string(number));
    objects_[number] = put_object(std::to_string(number), size);
    data_bytes_ += size;
    written_bytes_ += size;
  }

  void start_write() {
    SeededRandom& random = simulation.get_random();
    // The fifth power of a uniform value approximates a Zipf exponent of 0.8.
    const double rank = std::pow(random.draw_integer(0, 999'999) / 1e6, GetParam().is_zipf ? 5 : 1);
    store_object(rank * GetParam().object_count, random.draw_bool(GetParam().delete_fraction));
    get_store().sync_changes([this] {
      if (++write_count_ < 10 * GetParam().object_count) start_write();
    });
  }

  // Returns the highest ratio of disk use to data until the objects have been overwritten 10 times.
  double run_writers() {
    for (size_t count = 0; count < GetParam().depth; ++count) start_write();
    double max_ratio = 0;
    EXPECT_TRUE(run_until(
        [&] {
          max_ratio = std::max(max_ratio, get_disk_ratio());
          return write_count_ >= 10 * GetParam().object_count;
        },
        10min));
    return max_ratio;
  }

  double get_disk_ratio() const { return 1.0 * disk.get_used_bytes() / data_bytes_; }

  std::map<size_t, StoredObject> objects_;
  uint64_t data_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  size_t write_count_ = 0;
};

TEST_P(SpaceBoundTest, HoldsThroughoutTenOverwrites) {
  EXPECT_LE(run_writers(), 1.5);
  EXPECT_LE(get_store().get_statistics().relocated_bytes, 1.5 * written_bytes_);
  for (const auto& [number, object] : objects_) ASSERT_TRUE(has_object(object));
}

TEST_P(SpaceBoundTest, IsRestoredAfterMostObjectsAreDeleted) {
  for (size_t number = 0; number < GetParam().object_count; ++number) {
    if (number % 3 != 0) store_object(number, /*is_delete=*/true);
  }
  // Puts proceed although the disk use is far above the bound.
  store_object(0, /*is_delete=*/false);
  sync_changes();
  EXPECT_GT(get_disk_ratio(), 2);
  run_for(10s);
  EXPECT_LE(get_disk_ratio(), 1.5);
}

// Compaction copies to the log, as it does until an upgrade from release 0.2 is finalized.
class Level2SpaceBoundTest : public SpaceBoundTest {
 protected:
  Level2SpaceBoundTest() { feature_level = 2; }
};

TEST_P(Level2SpaceBoundTest, HoldsThroughoutTenOverwrites) {
  EXPECT_LE(run_writers(), 1.5);
  EXPECT_LE(get_store().get_statistics().relocated_bytes,
            GetParam().max_level_2_relocation_ratio * written_bytes_);
  for (const auto& [number, object] : objects_) ASSERT_TRUE(has_object(object));
}

auto list_overwrite_loads() {
  return testing::Values(
      OverwriteLoad{.name = "Uniform", .max_level_2_relocation_ratio = 1.8},
      OverwriteLoad{.name = "Zipf", .is_zipf = true, .max_level_2_relocation_ratio = 2.2},
      OverwriteLoad{.name = "Deletes",
                    .object_count = 2000,
                    .delete_fraction = 0.1,
                    .max_level_2_relocation_ratio = 1.9},
      OverwriteLoad{.name = "Large", .object_count = 200, .sizes = {300 * kKiB}, .depth = 4},
      OverwriteLoad{.name = "Mixed", .sizes = {100, kKiB, 4 * kKiB, 64 * kKiB}, .depth = 8});
}

INSTANTIATE_TEST_SUITE_P(Loads, SpaceBoundTest, list_overwrite_loads(),
                         [](const auto& parameter) { return parameter.param.name; });
INSTANTIATE_TEST_SUITE_P(Loads, Level2SpaceBoundTest, list_overwrite_loads(),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace reckon
