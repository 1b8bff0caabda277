#include "common/codec.h"

#include <gtest/gtest.h>

#include <map>

#include "common/ids.h"
#include "common/stored_value.h"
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

struct OldItem {
  static constexpr size_t kVersion1FieldCount = 1;
  uint32_t number = 0;
};

struct NewItem {
  static constexpr size_t kVersion1FieldCount = 1;
  uint32_t number = 0;
  std::string label = "default";

  bool operator==(const NewItem&) const = default;
};

TEST(Codec, MissingFieldsTakeTheirDefaults) {
  EXPECT_EQ(decode<std::vector<NewItem>>(encode(std::vector<OldItem>{{1}, {300}})).value(),
            (std::vector<NewItem>{{1, "default"}, {300, "default"}}));
}

TEST(Codec, OmitsLastFieldsOnlyIfTheyAndTheirDefaultsAreZero) {
  EXPECT_EQ(encode(OldItem{0}).size(), 1);
  EXPECT_EQ(decode<NewItem>(encode(NewItem{0, ""})).value(), (NewItem{0, ""}));
}

struct PositiveNumber {
  uint32_t value = 0;
  bool is_valid() const { return value > 0; }
};

template <typename T>
struct Wrapper {
  T field;
};

TEST(Codec, RejectsAMissingFieldWhoseDefaultIsInvalid) {
  using Nested = Wrapper<Wrapper<std::variant<PositiveNumber>>>;
  EXPECT_TRUE(decode<Nested>(encode(Nested{{PositiveNumber{1}}})));
  EXPECT_FALSE(decode<Nested>(encode(Empty{})));
}

TEST(Codec, UnknownFieldsAreSkipped) {
  const Bytes input = encode(std::vector<NewItem>{{1, std::string(200, 'x')}, {300, "b"}});
  EXPECT_EQ(decode<std::vector<OldItem>>(input).value().at(1).number, 300);
}

TEST(Codec, FieldCannotExtendPastItsStruct) {
  using Pair = std::pair<NewItem, uint8_t>;
  EXPECT_TRUE(decode<Pair>(std::string_view("\x03\x07\x01x\x05")));
  EXPECT_FALSE(decode<Pair>(std::string_view("\x02\x07\x01x\x05")));
}

TEST(StoredValue, ReadsBothVersions) {
  // The version 1 encodings of 130 and 16,386 start with the first byte of the marker.
  for (const uint32_t number : {0, 2, 130, 16386}) {
    const NewItem item{number, "label"};
    EXPECT_EQ(decode_stored<NewItem>(encode_stored(item)).value(), item);
    EXPECT_EQ(decode_stored<NewItem>(std::string_view(encode_version1(item))).value(),
              (NewItem{number, "default"}));
  }
}

TEST(StoredValue, RefusesALaterVersion) {
  EXPECT_EQ(decode_stored<OldItem>(std::string_view("\x83\x00\x01\x07", 4)).error().message,
            "a stored value has format version 3, but this release reads at most 2");
}

}  // namespace
}  // namespace reckon
