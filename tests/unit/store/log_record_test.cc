#include "store/log/log_record.h"

#include <gtest/gtest.h>

#include "unit/store/store_harness.h"

namespace reckon {
namespace {

class LogRecordTest : public testing::Test {
 protected:
  static constexpr LogPosition kPosition{3, 1024};

  LogRecordTest() {
    const LogRecord record = log_record::InsertCopy{kTestPg, {object_.key, object_.info}};
    const auto location = RecordCodec::compute_location(record, object_.data.size(), kPosition);
    encoded_.resize(location.header_size);
    codec_.encode_header(record, object_.data.view(), location, encoded_.data());
    encoded_ += object_.data.view();
  }

  const RecordCodec codec_{/*salt=*/5};
  const StoredObject object_ = make_test_object("key", 9, kDataBlockSize + 10);
  std::string encoded_;
};

TEST_F(LogRecordTest, IsValidOnlyAtItsPositionInItsStore) {
  const Bytes input = Bytes::copy_from(encoded_);
  auto decoded = codec_.decode_record(input, kPosition);
  ASSERT_TRUE(decoded);
  EXPECT_TRUE(*find_record_object(decoded->record) == object_);
  EXPECT_FALSE(codec_.decode_record(input, {3, 512}));
  EXPECT_FALSE(codec_.decode_record(input, {4, 1024}));
  EXPECT_FALSE(RecordCodec(/*salt=*/6).decode_record(input, kPosition));
}

TEST_F(LogRecordTest, RejectsEveryTruncationAndEveryChangedByte) {
  for (size_t offset = 0; offset < encoded_.size(); ++offset) {
    std::string changed = encoded_;
    changed[offset] ^= 1;
    const Bytes input = Bytes::from_string(std::move(changed));
    ASSERT_FALSE(codec_.decode_record(input, kPosition)) << offset;
    ASSERT_FALSE(codec_.decode_record(input.slice(0, offset), kPosition)) << offset;
  }
}

}  // namespace
}  // namespace reckon
