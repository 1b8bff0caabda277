#include "common/checksummed_record.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

bool is_corrupt(std::string_view record) {
  Bytes input = Bytes::copy_from(record);
  return has_error_code(take_checksummed_record(input, 1, "file"), ErrorCode::Corrupt) &&
         input.view() == record;
}

TEST(ChecksummedRecord, TakesOneRecordAtATime) {
  Bytes input = Bytes::from_string(fmt::format("{}{}rest", make_checksummed_record(1, "a").view(),
                                               make_checksummed_record(1, "").view()));
  EXPECT_EQ(take_checksummed_record(input, 1, "file").value().view(), "a");
  EXPECT_EQ(take_checksummed_record(input, 1, "file").value().view(), "");
  EXPECT_EQ(input.view(), "rest");
}

TEST(ChecksummedRecord, AnyTruncationOrChangedByteIsCorrupt) {
  const std::string record(make_checksummed_record(1, "body").view());
  for (size_t index = 0; index < record.size(); ++index) {
    EXPECT_TRUE(is_corrupt(record.substr(0, index))) << index;
    std::string changed = record;
    changed[index] = static_cast<char>(~changed[index]);
    EXPECT_TRUE(is_corrupt(changed)) << index;
  }
}

}  // namespace
}  // namespace reckon
