#include "common/codec.h"

#include <gtest/gtest.h>

#include <map>

#include "common/ids.h"
#include "common/units.h"

namespace reckon {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct Sample {
  std::optional<PgId> pg;
  int32_t offset = 0;
  WallTime time;
  std::map<std::string, std::vector<NodeId>> racks;
  std::variant<Empty, Epoch> choice;
  Bytes data;

  bool operator==(const Sample&) const = default;
};

struct EvenNumber {
  uint32_t value = 0;
  bool is_valid() const { return value % 2 == 0; }
};

Sample make_sample() {
  return {PgId{PoolId{3}, 70000}, -5,
          WallTime(123s),         {{"rack0", {NodeId{1}, NodeId{300}}}},
          Epoch{UINT64_MAX},      Bytes::copy_from("payload")};
}

TEST(Codec, RoundTripsEverySupportedType) {
  EXPECT_EQ(decode<Sample>(encode(make_sample())).value(), make_sample());
  EXPECT_EQ(decode<Sample>(encode(Sample{})).value(), Sample{});
}

TEST(Codec, EncodesFieldsInDeclarationOrder) {
  EXPECT_EQ(encode(PgId{PoolId{3}, 300}).view(), "\x03\xac\x02");
}

TEST(Codec, DecodedBytesShareTheInput) {
  const Bytes input = encode(make_sample());
  EXPECT_EQ(decode<Sample>(input)->data.view().end(), input.view().end());
}

TEST(Codec, RejectsTruncatedAndExtendedInput) {
  const Bytes input = encode(make_sample());
  for (size_t size = 0; size < input.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(input.slice(0, size))) << size;
  }
  EXPECT_FALSE(decode<Sample>(std::string(input.view()) + "x"));
}

TEST(Codec, RejectsOutOfRangeValues) {
  EXPECT_FALSE(decode<uint8_t>(encode(256)));
  EXPECT_FALSE(decode<bool>(encode(2)));
  EXPECT_FALSE(decode<std::vector<NodeId>>(encode(UINT64_MAX)));
  EXPECT_FALSE((decode<std::variant<Empty, Epoch>>(encode(2))));
  EXPECT_FALSE(decode<EvenNumber>(encode(3)));
}

}  // namespace
}  // namespace reckon
