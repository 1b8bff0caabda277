#include <gtest/gtest.h>

#include "disk/posix_file_system.h"
#include "net/event_loop.h"
#include "store/index/index_scanner.h"
#include "store/index/rocksdb_index.h"
#include "store/replica/request_table.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class LargeRowTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  EventLoop loop;
  StoreOptions options;
  std::unique_ptr<FileSystem> file_system =
      open_posix_file_system(loop, directory.get_path(), {DiskBackend::Threads}).value();
  std::unique_ptr<Index> index =
      open_rocksdb_index(loop, *file_system, directory.get_path() / "index", {}).value();
  const std::string prefix{IndexKey(IndexTable::Requests)};
};

TEST_F(LargeRowTest, ScanReadsABlockThatTheCacheCannotKeep) {
  constexpr size_t kValueSize = 14 * kMiB;
  index->put_value(prefix + "large", std::string(kValueSize, 'x'));
  ASSERT_TRUE(index->begin_checkpoint()());
  index->finish_checkpoint();

  IndexScanner scanner(loop, *index, options);
  size_t read_size = 0;
  TaskScope tasks;
  Timer timer(loop);
  timer.start(0s, [&] {
    timer.start(1min, [&] { loop.stop(); });
    tasks.spawn(forward_result(scanner.open_step(prefix, prefix), [&](const ScanStep& step) {
      read_size = step.get_value().size();
      loop.stop();
    }));
  });
  ASSERT_TRUE(loop.run());
  EXPECT_EQ(read_size, kValueSize);
}

TEST_F(LargeRowTest, RequestTableIsSavedInSmallRows) {
  constexpr Sequence kRowCount = 100'000;
  constexpr PgId kPg{PoolId{1}, 0};
  RequestTable saved;
  for (Sequence sequence = 1; sequence <= kRowCount; ++sequence) {
    saved.add_row({{.client_id = UINT64_MAX, .number = sequence}, sequence});
  }
  saved.save_rows(*index, kPg);
  RequestTable loaded;
  loaded.load_rows(*index, kPg);
  EXPECT_EQ(loaded.list_rows({0, kRowCount}, SIZE_MAX).size(), kRowCount);
  const auto cursor = index->open_cursor(prefix, CursorMode::Blocking);
  for (cursor->seek_key(prefix); cursor->has_row(); cursor->advance_key()) {
    EXPECT_LT(cursor->get_value().size(), 256 * kKiB);
  }
}

}  // namespace
}  // namespace reckon
