#include "map/straw_table.h"

#include <absl/container/fixed_array.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>

namespace reckon {
namespace {

// The mean number of nodes that pass their thresholds at depth 0.
constexpr uint64_t kCandidateCount = 8;

// Up to this many blocks are ranked without an allocation.
constexpr size_t kInlineBlockCount = 64;

// The candidates of one block.
struct BlockMask {
  size_t block_index;
  uint64_t lanes;
};

uint64_t compute_rack_key(const NodeInfo& node) {
  return XXH3_64bits(node.rack.data(), node.rack.size());
}

StrawNode make_straw_node(const NodeInfo& node, uint32_t zone_index) {
  return {.id = node.id,
          .zone_index = zone_index,
          .weight = std::max<uint64_t>(uint64_t{node.weight} * node.correction / kUnitWeight, 1),
          .rack_key = compute_rack_key(node),
          .host_key = compute_host_key(node)};
}

// Sorts by score; `candidates` arrive in the order of their ids, which breaks ties. For few
// candidates, counting the predecessors of each one is faster than a comparison sort because it has
// no unpredictable branches.
void sort_candidates(Ranking& candidates) {
  constexpr size_t kMaxCountedSize = 16;
  if (candidates.size() > kMaxCountedSize) {
    std::ranges::sort(candidates, {}, [](const RankedNode& candidate) {
      return std::pair(candidate.score, candidate.node->id);
    });
    return;
  }
  std::array<RankedNode, kMaxCountedSize> padded;
  padded.fill({UINT64_MAX, nullptr});
  std::ranges::copy(candidates, padded.begin());
  std::array<uint8_t, kMaxCountedSize> tie_counts{};
  for (const RankedNode& candidate : std::span(padded).first(candidates.size())) {
    size_t rank = 0;
    for (const RankedNode& other : padded) rank += other.score < candidate.score;
    candidates[rank + tie_counts[rank]++] = candidate;
  }
}

}  // namespace

uint64_t compute_host_key(const NodeInfo& node) {
  return XXH3_64bits_withSeed(node.host.data(), node.host.size(), compute_rack_key(node));
}

StrawTable::StrawTable(std::span<const NodeInfo> nodes) {
  uint64_t total_weight = 0;
  nodes_.reserve(nodes.size());
  std::map<std::string_view, uint32_t> zone_indexes;
  for (const NodeInfo& node : nodes) {
    if (node.weight == 0) continue;
    const auto [zone, is_new] = zone_indexes.try_emplace(node.zone, zone_names_.size());
    if (is_new) zone_names_.push_back(node.zone);
    total_weight += nodes_.emplace_back(make_straw_node(node, zone->second)).weight;
  }
  if (total_weight == 0) return;

  blocks_.resize((nodes_.size() + StrawBlock::kSize - 1) / StrawBlock::kSize);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const __uint128_t threshold =
        (__uint128_t{kCandidateCount} << 32) * nodes_[index].weight / total_weight;
    StrawBlock& block = blocks_[index / StrawBlock::kSize];
    block.node_seeds[index % StrawBlock::kSize] = make_node_seed(nodes_[index].id);
    block.thresholds[index % StrawBlock::kSize] = std::clamp<__uint128_t>(threshold, 1, UINT32_MAX);
  }
  // A rejected node has hash / 2^32 / weight > kCandidateCount / total_weight, and its score is at
  // least that divided by ln(2). 23 / 16 is slightly less than 1 / ln(2).
  score_limit_ = (kCandidateCount << kScoreFractionBits) / 16 * 23 / total_weight;
}

Ranking StrawTable::rank_nodes(PgId pg, int depth) const {
  const uint64_t pg_seed = make_pg_seed(pg);
  // Which nodes pass is unpredictable, so neither loop branches on it. The first collects the
  // blocks with a candidate.
  absl::FixedArray<BlockMask, kInlineBlockCount> masks(blocks_.size());
  size_t candidate_count = 0;
  for (size_t block_index = 0, mask_count = 0; block_index < blocks_.size(); ++block_index) {
    uint64_t lanes = filter_block(blocks_[block_index], pg_seed, depth);
    if (block_index + 1 == blocks_.size()) {
      lanes &= UINT64_MAX >> (-nodes_.size() % StrawBlock::kSize);
    }
    masks[mask_count] = {block_index, lanes};
    mask_count += lanes != 0;
    candidate_count += std::popcount(lanes);
  }

  Ranking candidates;
  for (BlockMask* mask = masks.data(); candidate_count > 0; --candidate_count) {
    const size_t lane = std::countr_zero(mask->lanes);
    const StrawNode& node = nodes_[mask->block_index * StrawBlock::kSize + lane];
    const uint32_t hash = draw_straw_hash(pg_seed, blocks_[mask->block_index].node_seeds[lane]);
    candidates.push_back({compute_straw_score(hash, node.weight), &node});
    mask->lanes &= mask->lanes - 1;
    mask += mask->lanes == 0;
  }
  sort_candidates(candidates);
  if (candidates.size() < nodes_.size()) {
    // A rejected node could precede a candidate at or above the limit.
    const __uint128_t limit = __uint128_t{score_limit_} << depth;
    while (!candidates.empty() && candidates.back().score >= limit) candidates.pop_back();
  }
  return candidates;
}

}  // namespace reckon
