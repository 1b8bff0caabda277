#pragma once

// The integer arithmetic of straw2. It decides where every object lives, so its results can never
// change; tests/unit/map/placement_test.cc has fixed vectors.

#include "common/ids.h"

namespace reckon {

// A lower child has the seed of its parent, so half of a pool stays where it is in a doubling.
uint64_t make_pg_seed(PgId pg);
uint32_t make_node_seed(NodeId id);

// Returns a node's uniformly distributed hash for a pg.
uint32_t draw_straw_hash(uint64_t pg_seed, uint32_t node_seed);

// A score is scaled by 2^kScoreFractionBits.
inline constexpr int kScoreFractionBits = 58;

// Returns -log2(1 - hash / 2^32) / weight. The lowest score wins. The logarithm is approximated
// from above, so that its value is at least hash / 2^32 / ln(2).
uint64_t compute_straw_score(uint32_t hash, uint64_t weight);

// The hash inputs of consecutive nodes, laid out for vector instructions.
struct alignas(64) StrawBlock {
  static constexpr size_t kSize = 64;

  uint32_t node_seeds[kSize];
  uint32_t thresholds[kSize];
};

// Returns a mask with bit i set if (hash >> shift) <= thresholds[i] for node i of `block`.
// Requires shift < 32. Uses AVX2 if the processor has it.
uint64_t filter_block(const StrawBlock& block, uint64_t pg_seed, int shift);

// As filter_block(), without vector instructions.
uint64_t filter_block_scalar(const StrawBlock& block, uint64_t pg_seed, int shift);

}  // namespace reckon
