#include "protocol/shard.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "common/stored_value.h"
#include "protocol/client_messages.h"

namespace reckon {
namespace {

Locator make_sample_locator() {
  return {.profile = {2, 1}, .size_bytes = 5, .content_hash = 9, .shard_hashes = {1, 2, 3}};
}

StoredObject make_replicated_record() {
  return {make_object_key("a"),
          {.sequence = 7, .kind = ObjectKind::Inline, .size_bytes = 5, .tag = "t"},
          Bytes::copy_from("m"),
          Bytes::copy_from("hello")};
}

ShardHeader make_sample_header() {
  return make_shard_header(make_replicated_record(), make_sample_locator(), 2);
}

TEST(Shard, LocatorRecordKeepsVersionSizeTagAndMetadata) {
  StoredObject record = make_locator_record(make_sample_header());
  record.info.sequence = 20;
  EXPECT_EQ(record.key, "oa");
  EXPECT_EQ(record.info.get_version(), ObjectVersion{7});
  EXPECT_EQ(record.info.size_bytes, 5);
  EXPECT_EQ(record.info.tag, "t");
  EXPECT_EQ(record.metadata.view(), "m");
  EXPECT_EQ(ShardId::from_locator(record.info), make_sample_header().get_id());
  EXPECT_EQ(parse_locator(record).value(), make_sample_locator());
}

TEST(Shard, HeaderIsTheSameFromTheRecordAndFromItsDisputedLocator) {
  StoredObject record = make_locator_record(make_sample_header());
  record.info.sequence = 20;
  record.info.is_disputed = true;
  EXPECT_EQ(make_shard_header(record, make_sample_locator(), 2), make_sample_header());
}

TEST(Shard, LocatorMustAgreeWithItsRecord) {
  EXPECT_EQ(parse_locator(make_replicated_record()).error().code, ErrorCode::Corrupt);
  StoredObject record = make_locator_record(make_sample_header());
  ++record.info.content_hash;
  EXPECT_FALSE(parse_locator(record));
  --record.info.content_hash;
  ++record.info.size_bytes;
  EXPECT_FALSE(parse_locator(record));
}

TEST(Shard, DecodingRejectsInconsistentHeaders) {
  const auto is_decodable = [](auto modify) {
    ShardHeader header = make_sample_header();
    modify(header);
    return decode_stored<ShardHeader>(encode_stored(header)).has_value();
  };
  EXPECT_TRUE(is_decodable([](ShardHeader&) {}));
  EXPECT_FALSE(is_decodable([](ShardHeader& header) { header.slot = 3; }));
  EXPECT_FALSE(is_decodable([](ShardHeader& header) { header.locator.shard_hashes.pop_back(); }));
  EXPECT_FALSE(is_decodable([](ShardHeader& header) { header.locator.content_hash = 0; }));
  EXPECT_FALSE(is_decodable([](ShardHeader& header) { header.locator.profile = {0, 3}; }));
  EXPECT_FALSE(is_decodable([](ShardHeader& header) { header.info.size_bytes = 6; }));
  EXPECT_FALSE(is_decodable([](ShardHeader& header) { header.key.clear(); }));
}

TEST(Shard, EncodingAndDigestAreFixed) {
  const Shard shard{make_sample_header(), Bytes::copy_from("xyz")};
  EXPECT_EQ(boost::algorithm::hex_lower(std::string(encode_stored(shard).view())),
            "82001c170209010201050903010203026f6106070105000174016d0378797a");
  EXPECT_EQ(shard.header.get_id().get_digest().hash_sum, 2213740665349477912U);
}

TEST(Shard, ClientsCannotWriteALocator) {
  Mutation mutation{.object = make_replicated_record()};
  EXPECT_TRUE(mutation.is_valid());
  mutation.object.info.content_hash = 9;
  EXPECT_FALSE(mutation.is_valid());
}

}  // namespace
}  // namespace reckon
