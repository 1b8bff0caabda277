#include <gtest/gtest.h>

#include "protocol/key_range.h"
#include "simulation/runtime/simulation.h"
#include "store/index/memory_index.h"
#include "store/index/rocksdb_index.h"
#include "store/index/row_cache.h"
#include "store/store_options.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class IndexTest : public testing::TestWithParam<IndexKind> {
 protected:
  void reopen_index(const RocksDbOptions& options = {}) {
    index_.reset();
    FileSystem& files = process_.get_file_system();
    index_ = (GetParam() == IndexKind::Memory
                  ? open_memory_index(files)
                  : open_rocksdb_index(process_, files, directory_.get_path() / "index", options))
                 .value();
  }

  std::string draw_key() { return fmt::format("o{}", random_.draw_integer(1000, 20'000)); }

  void apply_changes(uint64_t count) {
    for (; count > 0; --count) {
      const std::string key = draw_key();
      if (random_.draw_bool(0.3)) {
        index_->erase_value(key);
        expected_.erase(key);
      } else {
        index_->put_value(key, expected_[key] = std::to_string(random_.draw_bits()));
      }
      if (random_.draw_bool(0.002)) check_prefix(draw_key().substr(0, 4));
    }
  }

  void check_prefix(const std::string& prefix) {
    std::vector<std::pair<const std::string, std::string>> rows;
    for (std::string key = prefix;;) {
      auto cursor = index_->open_cursor(prefix, CursorMode::NonBlocking);
      for (cursor->seek_key(key); cursor->has_row(); cursor->advance_key()) {
        key = get_key_successor(cursor->get_key());
        if (!cursor->get_value().empty()) rows.emplace_back(cursor->get_key(), cursor->get_value());
      }
      if (!std::exchange(cursor, nullptr)->needs_prefetch()) break;
      const Future<> prefetch;
      index_->prefetch_rows(prefix, key, prefetch.get_callback());
      simulation_.wait_for(prefetch);
      ++prefetch_count_;
    }
    ASSERT_TRUE(std::equal(rows.begin(), rows.end(), expected_.lower_bound(prefix),
                           expected_.lower_bound(get_prefix_end(prefix))));
  }

  void write_checkpoint() {
    ASSERT_TRUE(index_->begin_checkpoint()());
    index_->finish_checkpoint();
  }

  void check_lookups() {
    for (int count = 0; count < 2000; ++count) {
      const std::string key = draw_key();
      // A lookup that stops at the cache must not record the key as absent.
      index_->is_value_cached(key);
      ASSERT_EQ(index_->find_value(key), expected_.contains(key) ? expected_[key] : "");
    }
  }

  TemporaryDirectory directory_;
  Simulation simulation_;
  SeededRandom& random_ = simulation_.get_random();
  SimulatedProcess& process_ = simulation_.add_machine("node").start_process();
  std::unique_ptr<Index> index_;
  std::map<std::string, std::string> expected_;
  size_t prefetch_count_ = 0;
};

TEST_P(IndexTest, MatchesAnOrderedMapAndReopensAtTheLastCheckpoint) {
  reopen_index();
  for (int round = 0; round < 24; ++round) {
    apply_changes(round % 8 == 0 ? 15'000 : 1000);
    Index::BlockingWork write_files = index_->begin_checkpoint();
    const auto checkpoint_contents = expected_;
    apply_changes(1000);
    check_lookups();
    ASSERT_TRUE(std::exchange(write_files, nullptr)());
    index_->finish_checkpoint();
    ASSERT_TRUE(index_->begin_scrub()());
    if (round % 5 == 0) {
      reopen_index();
      expected_ = checkpoint_contents;
    }
    check_lookups();
    check_prefix("o");
  }
  EXPECT_EQ(prefetch_count_ > 0, GetParam() == IndexKind::RocksDb);
}

TEST_P(IndexTest, FindsTheRowsBetweenLongRunsOfErasedKeys) {
  reopen_index();
  const auto make_key = [](size_t number) { return fmt::format("o{:06}", number); };
  constexpr size_t kKeyCount = 50'000;
  for (size_t number = 0; number < kKeyCount; ++number) {
    index_->put_value(make_key(number), "value");
  }
  write_checkpoint();
  // The runs have every length up to about 300.
  for (size_t number = 0; number < kKeyCount; number += expected_.size()) {
    expected_[make_key(number)] = "value";
  }
  for (size_t number = 0; number < kKeyCount; ++number) {
    if (!expected_.contains(make_key(number))) index_->erase_value(make_key(number));
  }
  check_prefix("o");
  write_checkpoint();
  reopen_index();
  check_prefix("o");
}

TEST_P(IndexTest, ScansOfLoadedPrefixesNeedNoPrefetch) {
  reopen_index();
  // 40 MB of incompressible rows, because a small index ignores load_prefixes().
  std::vector<std::string> prefixes(100);
  for (size_t index = 0; index < prefixes.size(); ++index) {
    prefixes[index] = fmt::format("o{:03}", index);
    for (int number = 0; number < 100; ++number) {
      std::string value(4000, 0);
      std::ranges::generate(value, [&] { return static_cast<char>(random_.draw_bits()); });
      const std::string key = prefixes[index] + std::to_string(number);
      index_->put_value(key, expected_[key] = value);
    }
  }
  write_checkpoint();
  reopen_index();
  check_prefix(prefixes[50]);
  EXPECT_EQ(std::exchange(prefetch_count_, 0) > 0, GetParam() == IndexKind::RocksDb);

  index_->load_prefixes(prefixes);
  for (const std::string& prefix : prefixes) check_prefix(prefix);
  EXPECT_EQ(prefetch_count_, 0);
  EXPECT_TRUE(index_->get_status());
}

TEST_P(IndexTest, ScanContinuesAtAnUncachedTableFile) {
  const RocksDbOptions options{.table_file_bytes = 1};
  reopen_index(options);
  for (int round = 0; round < 2; ++round) {
    apply_changes(5000);
    write_checkpoint();
  }
  ASSERT_TRUE(index_->begin_merge()());
  reopen_index(options);
  for (const auto& [key, value] : expected_) {
    // Caches the block of `key`, and no later one.
    ASSERT_EQ(index_->find_value(key), value);
    const auto cursor = index_->open_cursor("o", CursorMode::NonBlocking);
    cursor->seek_key(key);
    if (cursor->has_row()) cursor->advance_key();
    ASSERT_TRUE(cursor->has_row() || cursor->needs_prefetch() || key == expected_.rbegin()->first);
  }
}

TEST_P(IndexTest, BatchPrefetchReflectsChangesAndCheckpointsWhileItRuns) {
  reopen_index();
  for (int round = 0; round < 40; ++round) {
    std::vector<std::string> keys(200);
    std::ranges::generate(keys, [&] { return draw_key(); });
    const auto change_some_keys = [&] {
      for (const std::string& key : keys) {
        if (random_.draw_bool()) continue;
        EXPECT_EQ(index_->find_value(key), expected_.contains(key) ? expected_[key] : "");
        index_->put_value(key, expected_[key] = std::to_string(random_.draw_bits()));
      }
    };
    // The first batch to complete changes the keys of the other.
    size_t completed_count = 0;
    for (int batch = 0; batch < 2; ++batch) {
      index_->prefetch_batch(keys, [&] {
        change_some_keys();
        ++completed_count;
      });
    }
    ASSERT_TRUE(simulation_.run_until([&] { return completed_count > 0; }));
    if (round % 2 == 1) write_checkpoint();
    ASSERT_TRUE(simulation_.run_until([&] { return completed_count == 2; }));
    change_some_keys();
  }
}

TEST_P(IndexTest, ConcurrentPrefetchesReflectEachOthersChanges) {
  for (int round = 0; round < 10; ++round) {
    reopen_index();
    constexpr size_t kLookupCount = 300;
    size_t completed_count = 0;
    for (size_t count = 0; count < kLookupCount; ++count) {
      const std::string key = fmt::format("o{}", random_.draw_integer(0, 100));
      index_->prefetch_value(key, [&, key] {
        EXPECT_TRUE(index_->is_value_cached(key));
        EXPECT_EQ(index_->find_value(key), expected_.contains(key) ? expected_[key] : "");
        index_->put_value(key, expected_[key] = std::to_string(random_.draw_bits()));
        ++completed_count;
      });
    }
    ASSERT_TRUE(simulation_.run_until([&] { return completed_count > 0; }));
    write_checkpoint();
    ASSERT_TRUE(simulation_.run_until([&] { return completed_count == kLookupCount; }));
    // A checkpoint needs at least one change.
    apply_changes(1);
    write_checkpoint();
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, IndexTest, testing::Values(IndexKind::RocksDb, IndexKind::Memory));

TEST(RowCache, EvictsRowsBeyondItsCapacityAndNeverReturnsAnOldValue) {
  constexpr size_t kKeyCount = 20'000;
  RowCache cache(kMiB);
  for (const char letter : {'a', 'b'}) {
    const std::string value(200, letter);
    for (size_t index = 0; index < kKeyCount; ++index) {
      ASSERT_EQ(cache.put_value(HashedKey::from_text(std::to_string(index)), value), value);
    }
  }
  size_t cached_bytes = 0;
  for (size_t index = 0; index < kKeyCount; ++index) {
    const auto value = cache.find_value(HashedKey::from_text(std::to_string(index))).value_or("");
    ASSERT_FALSE(value.starts_with('a'));
    cached_bytes += value.size();
  }
  EXPECT_GT(cached_bytes, kMiB / 2);
  EXPECT_LT(cached_bytes, kMiB);
}

}  // namespace
}  // namespace reckon
