#include "disk/posix_file_system.h"

#include <gmock/gmock.h>

#include "common/result.h"
#include "net/event_loop.h"
#include "runtime/buffer_pool.h"
#include "runtime/file_salvage.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class PosixFileSystemTest : public testing::TestWithParam<DiskBackend> {
 protected:
  Result<std::unique_ptr<FileSystem>> open_directory() {
    return open_posix_file_system(loop_, path_, {GetParam()});
  }

  TemporaryDirectory parent_;
  std::filesystem::path path_ = parent_.get_path() / "nested/data/";
  EventLoop loop_;
  std::unique_ptr<FileSystem> file_system_ = open_directory().value();
};

TEST_P(PosixFileSystemTest, LocksTheDirectoryUntilItIsDestroyed) {
  EXPECT_EQ(status(path_).permissions(), std::filesystem::perms::owner_all);
  EXPECT_TRUE(has_error_code(open_directory(), ErrorCode::AlreadyExists));
  file_system_.reset();
  EXPECT_TRUE(open_directory());
}

TEST_P(PosixFileSystemTest, ReplacesListsAndRemovesFiles) {
  ASSERT_TRUE(replace_file(*file_system_, "b", "first contents"));
  ASSERT_TRUE(replace_file(*file_system_, "b", "second"));
  ASSERT_TRUE(replace_file(*file_system_, "a", ""));
  EXPECT_THAT(file_system_->list_files().value(), testing::ElementsAre("a", "b"));
  EXPECT_EQ(salvage_file(*file_system_, "b").value().view(), "second");
  ASSERT_TRUE(file_system_->remove_file("b"));
  EXPECT_TRUE(has_error_code(salvage_file(*file_system_, "b"), ErrorCode::NotFound));
}

TEST_P(PosixFileSystemTest, CompletesManyReadsThatCrossTheEndOfTheFile) {
  const auto file = file_system_->open_file("file", OpenMode::CreateIfAbsent).value();
  ASSERT_TRUE(file->resize(2));
  constexpr int kReadCount = 1000;
  int completed_count = 0;
  file->write_durably_async(2, Bytes::copy_from("end"), [&](Result<void> written) {
    EXPECT_TRUE(written);
    for (int count = 0; count < kReadCount; ++count) {
      file->read_async(1, 100, [&](Result<Bytes> data) {
        EXPECT_EQ(data.value().view(), std::string_view("\0end", 4));
        if (++completed_count == kReadCount) loop_.stop();
      });
    }
  });
  EXPECT_TRUE(loop_.run());
}

TEST_P(PosixFileSystemTest, CompletesABacklogOfLargeReads) {
  const auto file = file_system_->open_file("file", OpenMode::CreateIfAbsent).value();
  std::string contents;
  while (contents.size() < kMiB) contents += std::to_string(contents.size());
  ASSERT_TRUE(file->write(0, contents));
  constexpr size_t kReadCount = 50;
  size_t completed_count = 0;
  for (size_t offset = 0; offset < kReadCount; ++offset) {
    file->read_async(offset, kMiB, [&, offset](Result<Bytes> data) {
      EXPECT_TRUE(data.value().view() == contents.substr(offset, kMiB));
      ++completed_count;
    });
  }
  loop_.run_until([&] { return completed_count == kReadCount; });
}

TEST_P(PosixFileSystemTest, ReadsUnalignedRangesWithoutThePageCache) {
  const auto file = file_system_->open_file("file", OpenMode::CreateIfAbsent).value();
  std::string contents;
  while (contents.size() < 3 * File::kSectorSize) contents += std::to_string(contents.size());
  contents.resize(3 * File::kSectorSize);
  ASSERT_TRUE(file->write(0, contents));
  for (const size_t offset : {0, 1, 4095, 4096, 12'000}) {
    std::optional<Result<Bytes>> data;
    file->read_uncached_async(offset, 5000,
                              [&](Result<Bytes> result) { data = std::move(result); });
    loop_.run_until([&] { return data.has_value(); });
    EXPECT_EQ(data->value().view(), contents.substr(offset, 5000));
  }
}

TEST_P(PosixFileSystemTest, LargeReadsThatMissThePageCacheShareOneDescriptor) {
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto file = file_system_->open_file("file", OpenMode::CreateIfAbsent).value();
  std::string contents;
  while (contents.size() <= kMiB) contents += std::to_string(contents.size());
  ASSERT_TRUE(file->write(0, contents) && file->sync() && file->evict_cached_pages());
  const auto initial_descriptor_count = count_descriptors();
  // Most ranges cross the end of the file.
  constexpr size_t kReadCount = 70;
  std::map<size_t, Bytes> results;
  for (size_t offset = 0; offset < kReadCount; ++offset) {
    file->read_async(offset, kMiB,
                     [&, offset](Result<Bytes> data) { results[offset] = data.value(); });
  }
  // A background thread may still be closing a previous one.
  EXPECT_LE(count_descriptors(), initial_descriptor_count + 2);
  loop_.run_until([&] { return results.size() == kReadCount; });
  for (const auto& [offset, data] : results) {
    EXPECT_TRUE(data.view() == std::string_view(contents).substr(offset, kMiB)) << offset;
  }
}

TEST_P(PosixFileSystemTest, LargeReadIsInspectedOnAnotherThreadFirst) {
  const auto file = file_system_->open_file("file", OpenMode::CreateIfAbsent).value();
  ASSERT_TRUE(file->write(0, std::string(kMiB, 'x')) && file->sync() && file->evict_cached_pages());
  // The first read is direct, and the second fills the page cache.
  for (int count = 0; count < 3; ++count) {
    Bytes inspected;
    std::optional<Bytes> result;
    file->read_and_inspect_async(
        100, kMiB,
        [&, loop_id = std::this_thread::get_id()](const Bytes& data) {
          EXPECT_NE(std::this_thread::get_id(), loop_id);
          inspected = data;
        },
        [&](Result<Bytes> data) { result = data.value(); });
    loop_.run_until([&] { return result.has_value(); });
    EXPECT_EQ(result->size(), kMiB - 100);
    EXPECT_TRUE(inspected == *result && is_in_pooled_buffer(inspected));
  }
}

TEST_P(PosixFileSystemTest, WritesMorePartsThanOneSystemCallTakes) {
  const auto file = file_system_->open_file("file", OpenMode::CreateIfAbsent).value();
  BufferPool pool(loop_);
  for (const size_t part_size : {File::kSectorSize, size_t{100}}) {
    std::vector<Bytes> parts;
    std::string expected;
    while (parts.size() < 1500) {
      const auto buffer = pool.allocate_buffer(part_size);
      std::fill_n(buffer.get(), part_size, static_cast<char>(parts.size()));
      expected += parts.emplace_back(buffer, std::string_view(buffer.get(), part_size)).view();
    }
    std::optional<Result<void>> written;
    file->write_uncached_async(File::kSectorSize, parts,
                               [&](Result<void> result) { written = std::move(result); });
    loop_.run_until([&] { return written.has_value(); });
    ASSERT_TRUE(*written);
    EXPECT_TRUE(file->read(File::kSectorSize, expected.size()).value().view() == expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, PosixFileSystemTest,
                         testing::Values(DiskBackend::IoUring, DiskBackend::Threads));

}  // namespace
}  // namespace reckon
