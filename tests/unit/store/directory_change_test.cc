#include <gtest/gtest.h>

#include "disk/disk_descriptor.h"
#include "disk/posix_file_system.h"
#include "net/event_loop.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class DirectoryChangeTest : public testing::Test {
 protected:
  TemporaryDirectory parent;
  std::filesystem::path path = parent.get_path() / "node";
  EventLoop loop;
  std::unique_ptr<FileSystem> file_system =
      open_posix_file_system(loop, path, {DiskBackend::Threads}).value();
  std::shared_ptr<File> file = file_system->open_file("old", OpenMode::CreateIfAbsent).value();
};

TEST_F(DirectoryChangeTest, NoOperationReachesAnotherDirectoryAtTheSamePath) {
  rename(path, parent.get_path() / "moved");
  copy(parent.get_path() / "moved", path);
  EXPECT_EQ(file->count_links(), 0);
  EXPECT_TRUE(
      has_error_code(file_system->open_file("new", OpenMode::CreateIfAbsent), ErrorCode::IoError));
  EXPECT_TRUE(has_error_code(file_system->rename_file("old", "new"), ErrorCode::IoError));
  EXPECT_TRUE(has_error_code(file_system->remove_file("old"), ErrorCode::IoError));
  EXPECT_TRUE(has_error_code(file_system->list_files(), ErrorCode::IoError));
  EXPECT_TRUE(exists(path / "old"));
  EXPECT_FALSE(exists(path / "new"));
}

TEST_F(DirectoryChangeTest, AfterAQuotaErrorOnlyFreedSpaceIsAvailable) {
  constexpr uint64_t kFileSize = 1 << 20;
  ASSERT_TRUE(file->resize(kFileSize));
  std::ignore = make_file_error(EDQUOT, "write", "old");
  EXPECT_EQ(file_system->get_space().value().available_bytes, 0);
  ASSERT_TRUE(file_system->remove_file("old"));
  EXPECT_EQ(file_system->get_space().value().available_bytes / kFileSize, 1);
}

// No quota limits this directory, as after the operator has removed it.
TEST_F(DirectoryChangeTest, RaisedQuotaMakesSpaceAvailable) {
  std::ignore = make_file_error(EDQUOT, "write", "old");
  ASSERT_EQ(file_system->get_space().value().available_bytes, 0);
  ASSERT_TRUE(file->resize(1 << 20));
  EXPECT_GT(file_system->get_space().value().available_bytes, 0);
}

}  // namespace
}  // namespace reckon
