#pragma once

// MD5 (RFC 1321). One input is a chain of dependent steps, so the only way to save CPU time is to
// hash several in the lanes of a vector. See journal/s3-checksums.md.

#include <array>
#include <cstdint>
#include <span>

#include "gateway/s3/digest.h"

namespace reckon::gateway {

inline constexpr size_t kMd5BlockSize = 64;
inline constexpr size_t kMd5LaneCount = 16;

using Md5State = std::array<uint32_t, 4>;

// Whole blocks that extend `state`.
struct Md5Input {
  Md5State state{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  const char* data = nullptr;
  size_t block_count = 0;
};

enum class InstructionSet : uint8_t { Baseline, Avx2, Avx512 };

// Returns the widest that this CPU has.
InstructionSet detect_instruction_set();

// Consumes `block_count` blocks of each of `inputs`, of which there are 1 to kMd5LaneCount. Any
// number above one takes about three times as long as one.
void hash_md5_blocks(std::span<Md5Input* const> inputs, size_t block_count,
                     InstructionSet instruction_set = detect_instruction_set());

class Md5Hasher final : public Hasher {
 public:
  void add_data(std::string_view data) override;
  std::string finish_digest() override;

  // Like add_data(), but leaves the whole blocks of `data` in the result. hash_md5_blocks() must
  // consume them before the next call.
  Md5Input& stage_data(std::string_view data);

 private:
  Md5Input input_;
  uint64_t size_bytes_ = 0;
  // Has the last `size_bytes_ % kMd5BlockSize` bytes.
  std::array<char, kMd5BlockSize> partial_block_{};
};

}  // namespace reckon::gateway
