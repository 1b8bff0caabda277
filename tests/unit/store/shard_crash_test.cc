// Random changes of shard sets against a reference map, beside objects, with crashes.

#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "unit/store/shard_fixture.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class ShardCrashTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct ModelShard {
    IndexedShard row;
    // 0 for a placeholder.
    size_t size = 0;
  };

  using Model = std::map<PgId, std::map<Sequence, ModelShard>>;
  using Listing = std::map<PgId, std::vector<IndexedShard>>;

  void SetUp() override {
    StoreOptions& options = harness_.options;
    options.min_segment_bytes = random_.draw_element({2, 8, 64}) * kKiB;
    options.checkpoint_interval_bytes = random_.draw_element({4, 32, 1024}) * kKiB;
    options.scrub_interval = random_.draw_element({50ms, 100'000ms});
    options.max_scan_row_count = random_.draw_element({3, 1024});
    options.locations.key_hash_mask = random_.draw_element<uint64_t>({0x100000f, UINT64_MAX});
    options.locations.min_saved_entry_count = random_.draw_element({0, 1000});
    if (has_splits()) options.min_migration_pause = random_.draw_element({1ms, 20ms, 200ms});
    if (GetParam() % 10 == 0) {
      options.index_kind = IndexKind::RocksDb;
      options.directory = directory_.get_path();
    }
    ASSERT_TRUE(harness_.restart_store());
  }

  ShardStore& get_shards() { return harness_.get_store().get_shards(); }

  static bool has_splits() { return GetParam() >= 60; }

  PgId draw_set() {
    if (!has_splits()) {
      return random_.draw_element(
          {kTestSet, kTestPg.get_shard_set(3), PgId{PoolId{2}, 5}.get_shard_set(0)});
    }
    // A change that has started may still create its set.
    const auto is_free = [&](PgId set) {
      return !get_shards().has_relative(set) && std::ranges::none_of(busy_sets_, [&](PgId other) {
        return other != set && other.overlaps(set);
      });
    };
    if (pending_count_ == 0) busy_sets_.clear();
    while (true) {
      const uint32_t depth = random_.draw_integer(0, random_.draw_bool(0.9) ? 0 : 3);
      const PgId set = kTestSet.get_relative(random_.draw_integer(0, (1 << depth) - 1), depth);
      if (is_free(set)) return *busy_sets_.insert(set).first;
    }
  }

  void split_random_set() {
    harness_.run_until([&] { return pending_count_ == 0 || !harness_.machine.is_running(); }, 10s);
    if (!harness_.machine.is_running()) return;
    const PgId set = draw_set();
    if (set.get_split_depth() == 3) return;
    Model model = history_.back();
    for (const auto& [version, shard] : model[set]) {
      const bool is_upper = (shard.row.key_hash >> (63 - set.get_split_depth())) % 2 == 1;
      model[is_upper ? set.get_upper_child() : set.get_lower_child()][version] = shard;
    }
    model.erase(set);
    history_.push_back(std::move(model));
    get_shards().split_set(set, 1);
  }

  // Starts one change without waiting for it. Its completion makes the state after it durable.
  void start_random_change() {
    const PgId set = draw_set();
    const ShardId id{random_.draw_integer(1, 15), random_.draw_element<uint64_t>({7, 7, 7, 8})};
    Model model = history_.back();
    const auto stored = model[set].find(id.version);
    const bool is_absent = stored == model[set].end();
    const uint64_t stored_hash = is_absent ? id.content_hash : stored->second.row.id.content_hash;
    const auto acknowledge = [this, index = history_.size()](auto&&...) {
      durable_index_ = std::max(durable_index_, index);
      --pending_count_;
    };
    const auto check_hash = [=](const Result<uint64_t>& hash) {
      EXPECT_EQ(hash.value_or(0), stored_hash);
      acknowledge();
    };
    ++pending_count_;
    const uint64_t choice = random_.draw_integer(0, 99);
    if (choice < 55) {
      const size_t size = random_.draw_integer(1, random_.draw_bool(0.1) ? 40'000 : 1500);
      const Shard shard = make_test_shard(set, id, size);
      if (is_absent || (stored->second.size == 0 && stored_hash == id.content_hash)) {
        model[set][id.version] = {describe_shard(shard), size};
      }
      tasks_.spawn(forward_result(get_shards().write_shard(set, shard), check_hash));
    } else if (choice < 60) {
      if (is_absent) model[set][id.version] = {{id, 99, /*is_corrupt=*/true}};
      tasks_.spawn(forward_result(get_shards().write_placeholder(set, id, 99), check_hash));
    } else if (choice < (has_splits() ? 92 : 98)) {
      if (stored_hash == id.content_hash) model[set].erase(id.version);
      tasks_.spawn(
          forward_result(report_completion(get_shards().erase_shard(set, id)), acknowledge));
    } else {
      model.erase(set);
      tasks_.spawn(forward_result(report_completion(get_shards().drop_set(set)), acknowledge));
    }
    history_.push_back(std::move(model));
  }

  static Listing list_model(const Model& model) {
    Listing listing;
    for (const auto& [set, shards] : model) {
      for (const auto& [version, shard] : shards) listing[set].push_back(shard.row);
    }
    return listing;
  }

  bool has_contents(const Model& model) {
    for (const auto& [set, shards] : model) {
      ShardSetContents expected;
      for (const auto& [version, shard] : shards) {
        expected.digest += shard.row.id.get_digest();
        expected.size_bytes += shard.size;
        expected.corrupt_count += shard.size == 0 ? 1 : 0;
        const Result<Shard> read = harness_.run_task(get_shards().read_shard(set, shard.row.id));
        if (shard.size == 0 ? !has_error_code(read, ErrorCode::Corrupt)
                            : read != make_test_shard(set, shard.row.id, shard.size)) {
          return false;
        }
      }
      if (harness_.run_task(get_shards().fetch_contents(set)) != expected) return false;
    }
    return true;
  }

  void adopt_recovered_state() {
    Listing actual;
    for (const PgId set : get_shards().list_sets()) {
      if (auto shards = list_shards(harness_, set); !shards.empty()) actual[set] = shards;
    }
    while (list_model(history_.back()) != actual || !has_contents(history_.back())) {
      ASSERT_GT(history_.size() - 1, durable_index_) << "the state is not an acknowledged prefix";
      history_.pop_back();
    }
    durable_index_ = history_.size() - 1;
  }

  TemporaryDirectory directory_;
  SimulatedStoreHarness harness_{GetParam()};
  SeededRandom& random_ = harness_.simulation.get_random();
  std::vector<Model> history_{1};
  size_t durable_index_ = 0;
  size_t pending_count_ = 0;
  std::set<PgId> busy_sets_;
  TaskScope tasks_;
};

TEST_P(ShardCrashTest, RecoversAPrefixWithEveryAcknowledgedChange) {
  const uint64_t initial_damage_count = get_event_counter("store_damaged_segment_kept") +
                                        get_event_counter("store_scrub_missed_records");
  for (int round = 0; round < 20; ++round) {
    const CrashMode mode = random_.draw_element({CrashMode::Kill, CrashMode::PowerLoss});
    harness_.machine.get_process().crash_after_disk_operations(random_.draw_integer(0, 300), mode);
    for (uint64_t count = random_.draw_integer(0, 120); count > 0 && harness_.machine.is_running();
         --count) {
      start_random_change();
      if (random_.draw_bool(0.2)) harness_.put_object(std::to_string(count % 5), 500);
      if (has_splits() && random_.draw_bool(0.05)) split_random_set();
      if (random_.draw_bool(0.3)) harness_.run_for(random_.draw_log_uniform_duration(10us, 50ms));
    }
    if (random_.draw_bool(0.3)) harness_.run_until([&] { return pending_count_ == 0; }, 10s);
    harness_.machine.crash(mode);
    tasks_.cancel_all();
    pending_count_ = 0;
    ASSERT_TRUE(harness_.restart_store());
    ASSERT_NO_FATAL_FAILURE(adopt_recovered_state());
    for (const PgId pg : harness_.get_store().list_pgs()) ASSERT_EQ(pg, kTestPg);
  }
  EXPECT_EQ(get_event_counter("store_damaged_segment_kept") +
                get_event_counter("store_scrub_missed_records"),
            initial_damage_count);

  for (const PgId set : get_shards().list_sets()) {
    harness_.run_task(report_completion(get_shards().drop_set(set)));
  }
  harness_.get_store().drop_pg(kTestPg);
  harness_.run_for(has_splits() ? 60s : 5s);
  EXPECT_EQ(harness_.get_store().get_usage().live_bytes, 0);
  EXPECT_EQ(harness_.get_store().get_statistics().location_entry_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardCrashTest, testing::Range<uint64_t>(0, 120));

}  // namespace
}  // namespace reckon
