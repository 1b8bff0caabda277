#pragma once

#include <isa-l/crc.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <string_view>

namespace reckon::gateway {

// A CRC that takes the lowest bit of each byte first, and whose initial value and final XOR are all
// ones. The highest bit of kPolynomial is the coefficient of x^0. See journal/s3-checksums.md.
template <typename ValueType, ValueType kPolynomial>
class ReflectedCrc {
 public:
  using Value = ValueType;

  // Returns the CRC of an input whose CRC is `crc`, followed by `data`. An empty input has CRC 0.
  static Value extend_crc(Value crc, std::string_view data) {
    Value state = ~crc;
    for (; data.size() >= kBlockSize; data.remove_prefix(kBlockSize)) {
      const auto* const block = reinterpret_cast<const unsigned char*>(data.data());
      state = reduce_word<0>(boost::endian::load_little_u64(block + kWordSize)) ^
              reduce_word<kWordSize>(boost::endian::load_little_u64(block) ^ state);
    }
    for (const char byte : data) {
      state = (state >> 8) ^ kTables[0][static_cast<uint8_t>(state ^ byte)];
    }
    return ~state;
  }

  // Returns the CRC of the concatenation of two inputs. The initial value and the final XOR cancel,
  // so this is first_crc * x^(8 * second_size) + second_crc.
  static Value combine_crcs(Value first_crc, Value second_crc, uint64_t second_size) {
    for (Value power = kByteShift; second_size > 0; second_size >>= 1) {
      if ((second_size & 1) != 0) first_crc = multiply_polynomials(first_crc, power);
      power = multiply_polynomials(power, power);
    }
    return first_crc ^ second_crc;
  }

 private:
  static constexpr size_t kWordSize = sizeof(uint64_t);
  static constexpr size_t kBlockSize = 2 * kWordSize;
  // The polynomials x^0 and x^8.
  static constexpr Value kOne = Value{1} << (8 * sizeof(Value) - 1);
  static constexpr Value kByteShift = kOne >> 8;

  static constexpr Value multiply_by_x(Value value) {
    return (value >> 1) ^ ((value & 1) != 0 ? kPolynomial : 0);
  }

  static Value multiply_polynomials(Value left, Value right) {
    Value product = 0;
    for (Value term = kOne; term != 0; term >>= 1, right = multiply_by_x(right)) {
      if ((left & term) != 0) product ^= right;
    }
    return product;
  }

  // kTables[N][B] is the remainder of byte B followed by N zero bytes.
  static constexpr auto kTables = [] {
    std::array<std::array<Value, 256>, kBlockSize> tables{};
    for (Value byte = 0; byte < 256; ++byte) {
      Value remainder = byte;
      for (auto& table : tables) {
        for (int bit = 0; bit < 8; ++bit) remainder = multiply_by_x(remainder);
        table[byte] = remainder;
      }
    }
    return tables;
  }();

  // Returns the remainder of the bytes of `word`, lowest first, followed by kZeroCount zero bytes.
  template <size_t kZeroCount>
  static Value reduce_word(uint64_t word) {
    Value remainder = 0;
    for (size_t index = 1; index <= kWordSize; ++index, word >>= 8) {
      remainder ^= kTables[kZeroCount + kWordSize - index][word & 0xff];
    }
    return remainder;
  }
};

struct Crc32 : ReflectedCrc<uint32_t, 0xEDB88320> {
  static Value extend_crc(Value crc, std::string_view data) {
    return crc32_gzip_refl(crc, reinterpret_cast<const unsigned char*>(data.data()), data.size());
  }
};

struct Crc32c : ReflectedCrc<uint32_t, 0x82F63B78> {
  // `data` has less than 2 GiB.
  static Value extend_crc(Value crc, std::string_view data) {
    // The function only reads it.
    auto* const bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
    return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~crc);
  }
};

// ISA-L has this one only from release 2.31.
using Crc64Nvme = ReflectedCrc<uint64_t, 0x9A6C9329AC4BC9B5>;

}  // namespace reckon::gateway
