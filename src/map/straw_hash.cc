#include "map/straw_hash.h"

#include <array>
#include <bit>

#include "common/mix_bits.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace reckon {
namespace {

constexpr uint32_t kFirstMultiplier = 0x7feb352d;
constexpr uint32_t kSecondMultiplier = 0x846ca68b;
constexpr int kHashShift = 15;

constexpr int kLogFractionBits = 32;
constexpr int kLogIndexBits = 8;

// Entry i is log2(1 + i / 2^kLogIndexBits), rounded down. Each squaring yields one bit.
constexpr auto kLogTable = [] {
  constexpr int kMantissaBits = 62;
  std::array<uint64_t, (1 << kLogIndexBits) + 1> table{};
  for (uint64_t index = 0; index + 1 < table.size(); ++index) {
    __uint128_t mantissa = (index + (1 << kLogIndexBits)) << (kMantissaBits - kLogIndexBits);
    for (int bit_index = 0; bit_index < kLogFractionBits; ++bit_index) {
      mantissa = (mantissa * mantissa) >> kMantissaBits;
      const auto bit = static_cast<uint64_t>(mantissa >> (kMantissaBits + 1));
      table[index] = table[index] << 1 | bit;
      mantissa >>= bit;
    }
  }
  table.back() = uint64_t{1} << kLogFractionBits;
  return table;
}();

// Interpolates linearly. The logarithm is concave, so the result never exceeds the exact value.
uint64_t compute_log2(uint64_t value) {
  const int exponent = std::bit_width(value) - 1;
  const auto fraction = static_cast<uint32_t>(value << (32 - exponent));
  const uint32_t index = fraction >> (32 - kLogIndexBits);
  const uint32_t remainder = fraction << kLogIndexBits;
  return (static_cast<uint64_t>(exponent) << kLogFractionBits) + kLogTable[index] +
         (((kLogTable[index + 1] - kLogTable[index]) * remainder) >> 32);
}

#ifdef __x86_64__
[[gnu::target("avx2")]] uint64_t filter_block_avx2(const StrawBlock& block, uint64_t pg_seed,
                                                   int shift) {
  constexpr size_t kLaneCount = 8;
  const __m256i low_seed = _mm256_set1_epi32(static_cast<int>(pg_seed));
  const __m256i high_seed = _mm256_set1_epi32(static_cast<int>(pg_seed >> 32));
  uint64_t mask = 0;
  for (size_t index = 0; index < StrawBlock::kSize; index += kLaneCount) {
    __m256i hash = _mm256_load_si256(reinterpret_cast<const __m256i*>(block.node_seeds + index));
    hash = _mm256_mullo_epi32(hash ^ low_seed, _mm256_set1_epi32(kFirstMultiplier));
    hash ^= _mm256_srli_epi32(hash, kHashShift) ^ high_seed;
    hash = _mm256_mullo_epi32(hash, _mm256_set1_epi32(static_cast<int>(kSecondMultiplier)));
    hash = _mm256_srlv_epi32(hash, _mm256_set1_epi32(shift));
    const __m256i threshold =
        _mm256_load_si256(reinterpret_cast<const __m256i*>(block.thresholds + index));
    const __m256i passes = _mm256_cmpeq_epi32(_mm256_min_epu32(hash, threshold), hash);
    mask |= static_cast<uint64_t>(_mm256_movemask_ps(_mm256_castsi256_ps(passes))) << index;
  }
  return mask;
}
#endif

}  // namespace

uint64_t make_pg_seed(PgId pg) {
  while (pg.get_split_depth() > 0 && pg.get_hash_prefix() % 2 == 0) pg = pg.get_parent();
  return mix_bits(uint64_t{pg.pool.value} << 32 | pg.index);
}

// A bijection, so two nodes never draw the same hash for a pg.
uint32_t make_node_seed(NodeId id) {
  const uint32_t seed = draw_straw_hash(mix_bits(0), id.value);
  return seed ^ (seed >> 16);
}

uint32_t draw_straw_hash(uint64_t pg_seed, uint32_t node_seed) {
  uint32_t hash = (node_seed ^ static_cast<uint32_t>(pg_seed)) * kFirstMultiplier;
  hash ^= (hash >> kHashShift) ^ static_cast<uint32_t>(pg_seed >> 32);
  return hash * kSecondMultiplier;
}

uint64_t compute_straw_score(uint32_t hash, uint64_t weight) {
  const uint64_t negative_log =
      (uint64_t{32} << kLogFractionBits) - compute_log2((uint64_t{1} << 32) - hash);
  return (negative_log << (kScoreFractionBits - kLogFractionBits)) / weight;
}

uint64_t filter_block_scalar(const StrawBlock& block, uint64_t pg_seed, int shift) {
  uint64_t mask = 0;
  for (size_t index = 0; index < StrawBlock::kSize; ++index) {
    const uint32_t hash = draw_straw_hash(pg_seed, block.node_seeds[index]);
    mask |= uint64_t{(hash >> shift) <= block.thresholds[index]} << index;
  }
  return mask;
}

uint64_t filter_block(const StrawBlock& block, uint64_t pg_seed, int shift) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return filter_block_avx2(block, pg_seed, shift);
#endif
  return filter_block_scalar(block, pg_seed, shift);
}

}  // namespace reckon
