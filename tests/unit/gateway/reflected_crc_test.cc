#include "gateway/s3/reflected_crc.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "common/mix_bits.h"

namespace reckon::gateway {
namespace {

// Compares Crc with Boost's bitwise CRC of `polynomial`, for each size and split point of an input.
template <typename Crc>
void expect_bitwise_crc(typename Crc::Value polynomial) {
  constexpr auto kAllOnes = ~typename Crc::Value{0};
  boost::crc_basic<8 * sizeof polynomial> expected(polynomial, kAllOnes, kAllOnes, true, true);
  for (std::string data; data.size() < 300; expected.process_byte(data.back())) {
    for (size_t offset = 0; offset <= data.size(); ++offset) {
      const auto first_crc = Crc::extend_crc(0, data.substr(0, offset));
      const std::string_view second = std::string_view(data).substr(offset);
      ASSERT_EQ(Crc::extend_crc(first_crc, second), expected.checksum())
          << "size " << data.size() << ", offset " << offset;
      ASSERT_EQ(Crc::combine_crcs(first_crc, Crc::extend_crc(0, second), second.size()),
                expected.checksum());
    }
    data.push_back(static_cast<char>(mix_bits(data.size())));
  }
}

TEST(ReflectedCrc, Crc32MatchesTheBitwiseAlgorithm) { expect_bitwise_crc<Crc32>(0x04C11DB7); }

TEST(ReflectedCrc, Crc32cMatchesTheBitwiseAlgorithm) { expect_bitwise_crc<Crc32c>(0x1EDC6F41); }

TEST(ReflectedCrc, Crc64NvmeMatchesTheBitwiseAlgorithm) {
  expect_bitwise_crc<Crc64Nvme>(0xAD93D23594C93659);
}

}  // namespace
}  // namespace reckon::gateway
