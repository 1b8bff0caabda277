#include "erasure/codec.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <random>

namespace reckon {
namespace {

using ::testing::ElementsAre;

Bytes make_random_content(size_t size_bytes) {
  std::mt19937_64 generator(size_bytes);
  return Bytes::create(size_bytes, [&](char* data) {
    std::generate_n(data, size_bytes, [&] { return static_cast<char>(generator()); });
  });
}

ShardDecoder make_decoder(const EncodedContent& encoded, SlotSet slots) {
  ShardDecoder decoder(encoded.locator);
  for (size_t slot = 0; slot < encoded.shards.size(); ++slot) {
    if (slots[slot]) EXPECT_TRUE(decoder.add_shard(slot, encoded.shards[slot]));
  }
  return decoder;
}

// The expected values of the next two tests were computed from docs/formats.md, without ISA-L.
TEST(ErasureCodec, ShortContentHasFixedShardsAndHashes) {
  const EncodedContent encoded = encode_content({4, 2}, Bytes::copy_from("hello, world!")).value();
  std::vector<std::string> shards;
  shards.reserve(encoded.shards.size());
  for (const Bytes& shard : encoded.shards) {
    shards.push_back(boost::algorithm::hex_lower(std::string(shard.view())));
  }
  EXPECT_THAT(shards,
              ElementsAre("68656c6c", "6f2c2077", "6f726c64", "21000000", "0ae750e5", "2e980065"));
  EXPECT_EQ(encoded.locator.content_hash, 0x37d0952b447ba6cc);
  EXPECT_THAT(encoded.locator.shard_hashes,
              ElementsAre(0x1b628cb72518aa91, 0xc2aceea223840077, 0x1689eefdd7cb528a,
                          0xaa5ef3dab442bf92, 0xd9d7fc42492fc83a, 0x4947e4db041de831));
}

TEST(ErasureCodec, LongContentHasFixedParity) {
  std::string content(100'003, 0);
  for (size_t index = 0; index < content.size(); ++index) {
    content[index] = static_cast<char>(index * index + index / 251);
  }
  const auto hash_parity = [&](ErasureProfile profile) {
    const Locator locator = encode_content(profile, Bytes::copy_from(content)).value().locator;
    EXPECT_EQ(locator.content_hash, 0xfa8b27abeb85afc3);
    return std::vector(locator.shard_hashes.begin() + profile.data_count,
                       locator.shard_hashes.end());
  };
  EXPECT_THAT(hash_parity({8, 3}),
              ElementsAre(0x5f894965a911a96c, 0x95de9b624c8e153a, 0xca641d16dce2a836));
  EXPECT_THAT(hash_parity({7, 5}),
              ElementsAre(0xb58bfeadd6c55e6a, 0xce5b4616bc85cf1e, 0xe19892a59875e88f,
                          0x7d9d41395d7f6276, 0x89461b2839a84df3));
  EXPECT_THAT(hash_parity({4, 2}), ElementsAre(0xf3cfde9f8d8b902d, 0x5ca5b8fdf394d898));
  EXPECT_THAT(hash_parity({2, 1}), ElementsAre(0x7d702012587450eb));
}

class ErasurePatternTest : public ::testing::TestWithParam<ErasureProfile> {};

TEST_P(ErasurePatternTest, EverySubsetOfShardsGivesTheRightBytesOrUnavailable) {
  const ErasureProfile profile = GetParam();
  const Bytes content = make_random_content(3001);
  const EncodedContent encoded = encode_content(profile, content).value();
  const size_t shard_size = get_shard_size(encoded.locator);
  for (uint32_t mask = 0; mask < 1U << profile.get_slot_count(); ++mask) {
    const SlotSet slots(mask);
    const ShardDecoder decoder = make_decoder(encoded, slots);
    const auto is_expected = [&](const Result<Bytes>& actual, bool has_own_shards,
                                 const Bytes& expected) {
      return has_own_shards || slots.count() >= profile.data_count
                 ? actual && *actual == expected
                 : has_error_code(actual, ErrorCode::Unavailable);
    };
    ASSERT_TRUE(is_expected(decoder.read_range({}), false, content)) << slots;
    ASSERT_TRUE(is_expected(decoder.read_range({shard_size - 3, 10}), slots[0] && slots[1],
                            content.slice(shard_size - 3, 10)))
        << slots;
    for (size_t slot = 0; slot < profile.get_slot_count(); ++slot) {
      ASSERT_TRUE(is_expected(decoder.read_shard(slot), slots[slot], encoded.shards[slot]))
          << slots << " " << slot;
    }
  }
}

// The sizes cover shards that are only padding, and ISA-L's scalar and vector code.
TEST_P(ErasurePatternTest, EverySizeSurvivesTheLossOfTheFirstShards) {
  const ErasureProfile profile = GetParam();
  std::vector<size_t> sizes{256 * kKiB + 1, kMaxInlineSize - 1, kMaxInlineSize};
  for (size_t size_bytes = 1; size_bytes <= 1100; ++size_bytes) sizes.push_back(size_bytes);
  for (const size_t size_bytes : sizes) {
    const Bytes content = make_random_content(size_bytes);
    const EncodedContent encoded = encode_content(profile, content).value();
    const ShardDecoder decoder = make_decoder(encoded, ~SlotSet() << profile.parity_count);
    ASSERT_TRUE(decoder.read_range({}).value() == content) << size_bytes;
  }
}

TEST_P(ErasurePatternTest, EveryRangeIsReadFromItsOwnShardsOrFromParity) {
  const ErasureProfile profile = GetParam();
  const Bytes content = make_random_content(61);
  const EncodedContent encoded = encode_content(profile, content).value();
  const ShardDecoder degraded = make_decoder(encoded, ~SlotSet() << profile.parity_count);
  for (uint64_t offset = 0; offset < 64; ++offset) {
    for (uint64_t length = 0; length < 64; ++length) {
      const ByteRange range{offset, length};
      const SlotSet slots = get_overlapping_slots(encoded.locator, range);
      ASSERT_EQ(make_decoder(encoded, slots).read_range(range).value(),
                content.slice(offset, length));
      ASSERT_EQ(degraded.read_range(range).value(), content.slice(offset, length));
      if (length <= get_shard_size(encoded.locator)) ASSERT_LE(slots.count(), 2);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Profiles, ErasurePatternTest,
                         ::testing::Values(ErasureProfile{8, 3}, ErasureProfile{7, 5},
                                           ErasureProfile{4, 2}, ErasureProfile{2, 1},
                                           ErasureProfile{2, 5}),
                         [](const auto& info) {
                           return fmt::format("{}_{}", info.param.data_count,
                                              info.param.parity_count);
                         });

TEST(ErasureCodec, EveryValidProfileEncodes) {
  const Bytes content = make_random_content(2000);
  for (uint8_t data_count = 2; data_count < kMaxSlotCount; ++data_count) {
    for (uint8_t parity_count = 1; data_count + parity_count <= int{kMaxSlotCount};
         ++parity_count) {
      const EncodedContent encoded = encode_content({data_count, parity_count}, content).value();
      ASSERT_EQ(make_decoder(encoded, ~SlotSet() << parity_count).read_range({}).value(), content);
    }
  }
}

TEST(ErasureCodec, ExtremeRangesAndLengthLimitsNeedNoShards) {
  const Bytes content = make_random_content(800);
  const EncodedContent encoded = encode_content({8, 3}, content).value();
  const ShardDecoder decoder(encoded.locator);
  EXPECT_TRUE(decoder.read_range({UINT64_MAX, UINT64_MAX}).value().empty());
  EXPECT_TRUE(decoder.read_range({.length_limit = 799}).value().empty());
  EXPECT_EQ(get_overlapping_slots(encoded.locator, {700, UINT64_MAX, 100}), SlotSet().set(7));
}

TEST(ErasureCodec, RejectsEmptyAndOversizedContentAndInvalidProfiles) {
  EXPECT_FALSE(encode_content({8, 3}, {}));
  EXPECT_FALSE(encode_content({8, 3}, make_random_content(kMaxInlineSize + 1)));
  EXPECT_FALSE(encode_content({0, 3}, make_random_content(10)));
}

TEST(ErasureCodec, RejectsEveryWrongShard) {
  const EncodedContent encoded = encode_content({4, 2}, make_random_content(400)).value();
  ShardDecoder decoder = make_decoder(encoded, SlotSet(0b111000));
  const auto is_rejected = [&](SlotIndex slot, const Bytes& data) {
    return has_error_code(decoder.add_shard(slot, data), ErrorCode::Corrupt);
  };
  for (size_t bit = 0; bit < 800; ++bit) {
    std::string data(encoded.shards[0].view());
    data[bit / 8] = static_cast<char>(data[bit / 8] ^ (1 << bit % 8));
    ASSERT_TRUE(is_rejected(0, Bytes::copy_from(data)));
  }
  EXPECT_TRUE(is_rejected(0, encoded.shards[0].slice(0, 99)));
  EXPECT_TRUE(is_rejected(0, encoded.shards[1]));
  EXPECT_TRUE(is_rejected(200, encoded.shards[0]));
  EXPECT_TRUE(is_rejected(0, encode_content({4, 2}, make_random_content(399))->shards[0]));
  EXPECT_EQ(decoder.read_range({}).error().code, ErrorCode::Unavailable);
}

TEST(ErasureCodec, WithholdsAReconstructionWithAWrongHash) {
  // Parity of other content, under its own hash, as a faulty encoder would have stored it.
  EncodedContent encoded = encode_content({2, 1}, make_random_content(400)).value();
  const EncodedContent other = encode_content({2, 1}, make_random_content(399)).value();
  encoded.shards[2] = other.shards[2];
  encoded.locator.shard_hashes[2] = other.locator.shard_hashes[2];
  const ShardDecoder decoder = make_decoder(encoded, SlotSet(0b110));
  EXPECT_EQ(decoder.read_range({}).error().code, ErrorCode::Corrupt);
  EXPECT_EQ(decoder.read_range({5, 1}).error().code, ErrorCode::Corrupt);
  EXPECT_EQ(decoder.read_shard(0).error().code, ErrorCode::Corrupt);
}

TEST(ErasureCodec, DoesNotDecodeAnUnknownCodec) {
  EncodedContent encoded = encode_content({2, 1}, make_random_content(400)).value();
  encoded.locator.codec = ErasureCodec{2};
  EXPECT_EQ(make_decoder(encoded, ~SlotSet()).read_range({}).error().code,
            ErrorCode::ProtocolError);
}

}  // namespace
}  // namespace reckon
