// The order of the shard store's operations while they wait for index rows.

#include <gtest/gtest.h>

#include "store/index/memory_index.h"
#include "store/local_store.h"
#include "store/log_replay.h"
#include "unit/store/shard_fixture.h"
#include "unit/store/store_harness.h"

namespace reckon {
namespace {

// Completes each prefetch_value() after 1 ms, as if no row were cached.
class UncachedIndex final : public Index {
 public:
  UncachedIndex(Scheduler& scheduler, std::unique_ptr<Index> base)
      : scheduler_(scheduler), base_(std::move(base)) {}

  void prefetch_value(std::string_view /*key*/, Callback<> on_ready) override {
    prefetches_.spawn(call_after_delay(std::move(on_ready)));
  }

  std::string_view find_value(std::string_view key) override { return base_->find_value(key); }
  bool is_value_cached(std::string_view key) override { return base_->is_value_cached(key); }
  void prefetch_batch(std::vector<std::string> keys, Callback<> on_ready) override {
    base_->prefetch_batch(std::move(keys), std::move(on_ready));
  }
  std::unique_ptr<IndexCursor> open_cursor(std::string prefix, CursorMode mode) override {
    return base_->open_cursor(std::move(prefix), mode);
  }
  void prefetch_rows(std::string prefix, std::string key, Callback<> on_ready) override {
    base_->prefetch_rows(std::move(prefix), std::move(key), std::move(on_ready));
  }
  Result<void> get_status() const override { return base_->get_status(); }
  void report_damage(std::string description) override {
    base_->report_damage(std::move(description));
  }
  void put_value(std::string_view key, std::string_view value) override {
    base_->put_value(key, value);
  }
  uint64_t get_change_count() const override { return base_->get_change_count(); }
  BlockingWork begin_checkpoint() override { return base_->begin_checkpoint(); }
  void finish_checkpoint() override { base_->finish_checkpoint(); }
  BlockingWork begin_scrub() override { return base_->begin_scrub(); }
  BlockingWork begin_merge() override { return base_->begin_merge(); }
  IndexSize get_size() const override { return base_->get_size(); }

 private:
  Task<void> call_after_delay(Callback<> on_ready) {
    co_await sleep_for(scheduler_, 1ms);
    on_ready();
  }

  Scheduler& scheduler_;
  std::unique_ptr<Index> base_;
  TaskScope prefetches_;
};

class ShardOrder : public testing::Test, public SimulatedStoreHarness {
 protected:
  void SetUp() override {
    SimulatedProcess& process = machine.start_process();
    FileSystem& file_system = process.get_file_system();
    ASSERT_TRUE(initialize_if_empty(file_system));
    auto state = std::make_unique<StoreState>(
        process, file_system, options, load_identity(process, file_system, options).value(),
        std::make_unique<UncachedIndex>(process, open_memory_index(file_system).value()));
    const LogEnd log_end = replay_log(*state).value();
    store_ = &process.adopt_object(create_local_store(process, std::move(state), log_end));
  }
};

TEST_F(ShardOrder, DigestCountsNoShardOfADropThatStartedEarlier) {
  ShardStore& shards = get_store().get_shards();
  for (const Sequence version : {1, 2}) {
    const Shard shard = make_test_shard(kTestSet, {version, 7}, 100);
    ASSERT_TRUE(run_task(shards.write_shard(kTestSet, shard)));
  }
  TaskScope tasks;
  tasks.spawn(shards.erase_shard(kTestSet, {2, 7}));
  tasks.spawn(shards.drop_set(kTestSet));
  ASSERT_EQ(shards.list_sets().size(), 1) << "the drop must wait for the row of the erasure";
  EXPECT_EQ(run_task(shards.fetch_contents(kTestSet)), ShardSetContents());
}

}  // namespace
}  // namespace reckon
