#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace reckon {

// An integer that does not convert to an integer with another `Tag`.
template <typename Tag, typename Integer>
struct TaggedInteger {
  static constexpr bool kHasFixedLayout = true;
  Integer value = 0;

  friend constexpr auto operator<=>(TaggedInteger, TaggedInteger) = default;

  template <typename State>
  friend State AbslHashValue(State state, TaggedInteger id) {
    return State::combine(std::move(state), id.value);
  }
};

// Random; chosen when the cluster is created.
using ClusterId = TaggedInteger<struct ClusterIdTag, uint64_t>;
// The version of the cluster map. The first map has epoch 1; 0 means "no map".
using Epoch = TaggedInteger<struct EpochTag, uint64_t>;
using MonitorId = TaggedInteger<struct MonitorIdTag, uint32_t>;
using NodeId = TaggedInteger<struct NodeIdTag, uint32_t>;
// Never reused, even after the pool is deleted.
using PoolId = TaggedInteger<struct PoolIdTag, uint32_t>;
// Random and non-zero; chosen when a storage node's directory is created.
using StoreId = TaggedInteger<struct StoreIdTag, uint64_t>;
// One run of a storage node's process. The monitors assign it; it increases for each node.
using BootId = TaggedInteger<struct BootIdTag, uint64_t>;

// A pg, or the shard set of one of its slots. map/pg_layout.h relates ids to a pool's key hashes.
struct PgId {
  static constexpr bool kHasFixedLayout = true;
  static constexpr int kSplitDepthShift = 20;
  static constexpr int kSlotShift = 25;
  static constexpr uint32_t kMaxSlotCount = 31;

  PoolId pool;
  // Bits 0 to 19 are the hash prefix, 20 to 24 the split depth, and 25 to 29 the slot of a shard
  // set plus 1. The shard sets of a pool therefore sort after its pgs.
  uint32_t index = 0;

  // Requires `hash_prefix` < 2^20 and `split_depth` < 32.
  static constexpr PgId make(PoolId pool, uint32_t hash_prefix, uint32_t split_depth = 0) {
    return {pool, hash_prefix | split_depth << kSplitDepthShift};
  }

  // The top bits of the key hashes: log2(PoolInfo::pg_count) + get_split_depth() of them.
  constexpr uint32_t get_hash_prefix() const { return index % (1U << kSplitDepthShift); }
  // The number of splits between a pg that the pool was created with and this one.
  constexpr uint32_t get_split_depth() const { return get_replica_pg().index >> kSplitDepthShift; }

  constexpr bool is_shard_set() const { return index >> kSlotShift != 0; }
  // Requires is_shard_set().
  constexpr uint32_t get_shard_slot() const { return (index >> kSlotShift) - 1; }
  // Requires `slot` < kMaxSlotCount.
  constexpr PgId get_shard_set(uint32_t slot) const {
    return {pool, get_replica_pg().index | (slot + 1) << kSlotShift};
  }
  // Returns the pg that a shard set belongs to, and a pg itself.
  constexpr PgId get_replica_pg() const { return {pool, index % (1U << kSlotShift)}; }

  // The relatives of a shard set are shard sets of the same slot. Requires get_split_depth() > 0.
  constexpr PgId get_parent() const {
    return get_relative(get_hash_prefix() / 2, get_split_depth() - 1);
  }
  // These require get_hash_prefix() < 2^19.
  constexpr PgId get_lower_child() const {
    return get_relative(2 * get_hash_prefix(), get_split_depth() + 1);
  }
  constexpr PgId get_upper_child() const {
    return get_relative(2 * get_hash_prefix() + 1, get_split_depth() + 1);
  }
  constexpr PgId get_relative(uint32_t hash_prefix, uint32_t split_depth) const {
    return {pool, make(pool, hash_prefix, split_depth).index | index >> kSlotShift << kSlotShift};
  }
  // Returns whether one or more splits lead from this id to `other`.
  constexpr bool is_ancestor_of(PgId other) const {
    const uint32_t depth = get_split_depth();
    return depth < other.get_split_depth() &&
           *this == other.get_relative(other.get_hash_prefix() >> (other.get_split_depth() - depth),
                                       depth);
  }
  // Returns whether the ids are equal, or one is an ancestor of the other.
  constexpr bool overlaps(PgId other) const {
    return *this == other || is_ancestor_of(other) || other.is_ancestor_of(*this);
  }

  friend constexpr auto operator<=>(PgId, PgId) = default;

  template <typename State>
  friend State AbslHashValue(State state, PgId id) {
    return State::combine(std::move(state), id.pool.value, id.index);
  }
};

}  // namespace reckon

template <typename Tag, typename Integer>
struct fmt::formatter<reckon::TaggedInteger<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(reckon::TaggedInteger<Tag, Integer> id, format_context& context) const {
    return formatter<Integer>::format(id.value, context);
  }
};

template <>
struct fmt::formatter<reckon::PgId> : fmt::formatter<fmt::string_view> {
  auto format(reckon::PgId id, format_context& context) const {
    auto output = fmt::format_to(context.out(), "{}.{}", id.pool.value, id.get_hash_prefix());
    if (id.get_split_depth() > 0) output = fmt::format_to(output, "d{}", id.get_split_depth());
    return id.is_shard_set() ? fmt::format_to(output, "s{}", id.get_shard_slot()) : output;
  }
};
