#include "bench/object_value.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <charconv>

#include "common/mix_bits.h"

namespace reckon::bench {
namespace {

constexpr int kFingerprintBits = 16;
constexpr size_t kTagSize = 16;

using Block = std::array<uint64_t, 512>;

// Each block of content is this one with a random word added to every word. No sequence of 8 bytes
// repeats within or between blocks, and generating one is as fast as copying it.
constexpr Block kRandomBlock = [] {
  Block block{};
  for (size_t index = 0; index < block.size(); ++index) block[index] = mix_bits(index);
  return block;
}();

uint64_t hash_key(std::string_view key, uint64_t seed) {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

// Passes the `size` bytes of content at `offset` to `consume`, in order.
template <typename Consume>
void generate_content(std::string_view key, uint64_t value_id, uint64_t offset, size_t size,
                      Consume consume) {
  const uint64_t seed = hash_key(key, value_id);
  for (const uint64_t end = offset + size; offset < end;) {
    const uint64_t block_seed = mix_bits(seed + offset / sizeof(Block));
    Block block;
    for (size_t index = 0; index < block.size(); ++index) {
      block[index] = kRandomBlock[index] + block_seed;
    }
    const std::string_view part =
        std::string_view(reinterpret_cast<const char*>(&block), sizeof(Block))
            .substr(offset % sizeof(Block), end - offset);
    consume(part);
    offset += part.size();
  }
}

}  // namespace

uint64_t make_value_id(std::string_view key, uint64_t serial_number, uint64_t size_bytes) {
  const uint64_t high_bits = serial_number << kFingerprintBits;
  return high_bits | (1 + hash_key(key, mix_bits(high_bits) + size_bytes) % UINT16_MAX);
}

bool matches_value_id(std::string_view key, uint64_t value_id, uint64_t size_bytes) {
  return make_value_id(key, value_id >> kFingerprintBits, size_bytes) == value_id;
}

std::string format_value_id(uint64_t value_id) {
  return fmt::format("{:0{}x}", value_id, kTagSize);
}

std::optional<uint64_t> parse_value_id(std::string_view tag) {
  uint64_t value_id = 0;
  if (tag.size() != kTagSize ||
      std::from_chars(tag.begin(), tag.end(), value_id, 16).ptr != tag.end()) {
    return std::nullopt;
  }
  return value_id;
}

Bytes make_content(std::string_view key, uint64_t value_id, size_t size_bytes) {
  return Bytes::create(size_bytes, [&](char* position) {
    generate_content(key, value_id, 0, size_bytes,
                     [&](std::string_view part) { position += part.copy(position, part.size()); });
  });
}

bool matches_content(std::string_view key, uint64_t value_id, uint64_t offset,
                     std::string_view data) {
  bool is_equal = true;
  generate_content(key, value_id, offset, data.size(), [&](std::string_view part) {
    is_equal = is_equal && data.starts_with(part);
    data.remove_prefix(part.size());
  });
  return is_equal;
}

}  // namespace reckon::bench
