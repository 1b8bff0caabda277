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

  friend auto operator<=>(TaggedInteger, TaggedInteger) = default;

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

struct PgId {
  static constexpr bool kHasFixedLayout = true;
  PoolId pool;
  uint32_t index = 0;

  friend auto operator<=>(PgId, PgId) = default;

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
    return fmt::format_to(context.out(), "{}.{}", id.pool.value, id.index);
  }
};
