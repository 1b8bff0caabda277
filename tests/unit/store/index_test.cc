#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"
#include "store/memory_index.h"
#include "store/rocksdb_index.h"
#include "store/row_cache.h"
#include "store/store_options.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class IndexTest : public testing::TestWithParam<IndexKind> {
 protected:
  void reopen_index() {
    index_.reset();
    FileSystem& files = process_.get_file_system();
    index_ = (GetParam() == IndexKind::Memory
                  ? open_memory_index(files)
                  : open_rocksdb_index(process_, files, directory_.get_path() / "index"))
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
    const auto cursor = index_->open_cursor(prefix);
    cursor->seek_key(prefix);
    for (auto row = expected_.lower_bound(prefix);
         row != expected_.end() && row->first.starts_with(prefix); ++row, cursor->advance_key()) {
      ASSERT_TRUE(cursor->has_row());
      ASSERT_EQ(cursor->get_key(), row->first);
      ASSERT_EQ(cursor->get_value(), row->second);
    }
    ASSERT_FALSE(cursor->has_row());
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
};

TEST_P(IndexTest, MatchesAnOrderedMapAndReopensAtTheLastCheckpoint) {
  reopen_index();
  for (int round = 0; round < 24; ++round) {
    apply_changes(round % 8 == 0 ? 15'000 : 1000);
    Index::BlockingWork write_checkpoint = index_->begin_checkpoint();
    const auto checkpoint_contents = expected_;
    apply_changes(1000);
    check_lookups();
    ASSERT_TRUE(std::exchange(write_checkpoint, nullptr)());
    index_->finish_checkpoint();
    ASSERT_TRUE(index_->begin_scrub()());
    if (round % 5 == 0) {
      reopen_index();
      expected_ = checkpoint_contents;
    }
    check_lookups();
    check_prefix("o");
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
