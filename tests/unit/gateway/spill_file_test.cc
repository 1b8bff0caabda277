#include "gateway/payload/spill_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>

namespace reckon::gateway {
namespace {

class SpillFileTest : public testing::Test {
 protected:
  static Bytes generate_data(size_t size_bytes) {
    std::string data(size_bytes, 0);
    std::ranges::generate(data, std::minstd_rand(size_bytes));
    return Bytes::from_string(std::move(data));
  }

  SpillFile::ContentPointer write_content(const Bytes& data, std::string_view user_name = "user") {
    SpillFile::ContentPointer content;
    file->write_content(Account::create(user_name, ""), data,
                        [&](SpillFile::ContentPointer result) { content = std::move(result); });
    file->wait_until_idle();
    return content;
  }

  Result<Bytes> read_block(const SpillFile::ContentPointer& content, uint64_t offset) {
    Result<Bytes> block;
    file->read_block(content, offset, [&](Result<Bytes> result) { block = std::move(result); });
    file->wait_until_idle();
    return block;
  }

  struct stat get_file_status() const {
    struct stat status{};
    EXPECT_EQ(::fstat(descriptor, &status), 0);
    return status;
  }

  // The file has no name, and gets the lowest unused descriptor.
  const int descriptor = FileDescriptor(::open("/dev/null", O_RDONLY | O_CLOEXEC)).get();
  const std::unique_ptr<SpillFile> file = SpillFile::create(testing::TempDir(), 4 * kMiB).value();
};

TEST_F(SpillFileTest, EachContentIsReadBackInBlocks) {
  std::vector<std::pair<Bytes, SpillFile::ContentPointer>> contents;
  for (const size_t size_bytes : {kMiB, uint64_t{667'000}, uint64_t{1}}) {
    const Bytes data = generate_data(size_bytes);
    contents.emplace_back(data, write_content(data));
  }
  for (const auto& [data, content] : contents) {
    for (size_t offset = 0; offset < data.size(); offset += SpillFile::kBlockSize) {
      EXPECT_EQ(read_block(content, offset).value().view(),
                data.view().substr(offset, SpillFile::kBlockSize));
    }
  }
}

TEST_F(SpillFileTest, FreedSlotsAreReused) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_NE(write_content(generate_data(kMiB)), nullptr);
    file->wait_until_idle();
  }
  EXPECT_EQ(file->get_used_size(), 0);
  EXPECT_EQ(get_file_status().st_size, kMiB);
  EXPECT_LT(get_file_status().st_blocks * 512, SpillFile::kBlockSize);
}

TEST_F(SpillFileTest, OneUserLeavesSpaceForAnother) {
  const Bytes data = generate_data(kMiB);
  const std::vector contents{write_content(data), write_content(data), write_content(data)};
  EXPECT_NE(contents.back(), nullptr);
  EXPECT_EQ(write_content(data), nullptr);
  EXPECT_NE(write_content(data, "other"), nullptr);
}

TEST_F(SpillFileTest, DamagedBlockIsAnError) {
  const SpillFile::ContentPointer content = write_content(generate_data(kMiB));
  ASSERT_EQ(::pwrite(descriptor, "damage", 6, SpillFile::kBlockSize + 100), 6);
  EXPECT_TRUE(read_block(content, 0));
  EXPECT_TRUE(has_error_code(read_block(content, SpillFile::kBlockSize), ErrorCode::IoError));
}

}  // namespace
}  // namespace reckon::gateway
