#pragma once

#include <map>
#include <optional>

#include "map/cluster_map.h"
#include "protocol/range_set.h"

namespace reckon {

// Identifies a peering attempt, and the activation that it starts if it wins. A pg has one primary
// process in each epoch, so ids are unique. Successive activations of a pg have increasing ids.
struct ActivationId {
  static constexpr bool kHasFixedLayout = true;
  // The primary's epoch when it began the attempt; 0 means "no activation".
  Epoch epoch;
  // Counts from 1.
  uint64_t attempt_number = 0;

  // Returns an id that is lower than this one, and not lower than that of any earlier attempt.
  ActivationId get_predecessor() const {
    return {epoch, attempt_number > 0 ? attempt_number - 1 : 0};
  }

  friend auto operator<=>(const ActivationId&, const ActivationId&) = default;
};

struct Member {
  static constexpr size_t kVersion1FieldCount = 3;
  NodeId node_id;
  StoreId store_id;
  BootId boot_id;

  friend bool operator==(const Member&, const Member&) = default;
};

// A period in which one fixed replica set serves a pg.
struct Activation {
  static constexpr size_t kVersion1FieldCount = 3;
  ActivationId id;
  // Primary first.
  std::vector<Member> members;
  // The end of the preceding activation. This one's entries start at `start_after` + 1.
  Sequence start_after = 0;
  // Feature level 3. A member has no disk space for a stage, which a read-only activation does not
  // need.
  bool lacks_space = false;

  bool is_writable(size_t replica_count) const {
    return members.size() == replica_count && !lacks_space;
  }
  const Member* find_member(StoreId store_id) const;

  friend bool operator==(const Activation&, const Activation&) = default;
};

inline constexpr size_t kMaxHolderRangeCount = 32;

// Returns the lowest of `ranges` and the highest ones, at most kMaxHolderRangeCount in all.
RangeSet truncate_holder_ranges(RangeSet ranges);

// The last committed entry of each of some writable activations that have ended.
using ActivationEnds = std::map<ActivationId, Sequence>;

// A store that has been a member of a writable activation and has not been released.
struct Holder {
  static constexpr size_t kVersion1FieldCount = 5;
  NodeId node_id;
  StoreId store_id;
  // What the store has reported, after truncate_holder_ranges(). It may hold more, and only its own
  // claims prove that it still holds a range. For a member of the current writable activation,
  // everything above `start_after` is implied.
  RangeSet ranges;
  // The last writable activation with this store as a member and, if it has ended, its end.
  ActivationId last_activation;
  Sequence last_activation_end = 0;

  friend bool operator==(const Holder&, const Holder&) = default;
};

// The monitors' record of one pg. The default value describes a pg that has never been active.
struct PgRecord {
  static constexpr size_t kVersion1FieldCount = 5;
  // Increases with every change.
  uint64_t version = 0;
  Activation writable;
  // Follows `writable`, while fewer than R hosts are up or a member lacks space.
  std::optional<Activation> read_only;
  std::vector<Holder> holders;
  // Tombstones up to this sequence number may have been purged.
  Sequence purge_floor = 0;
  // The members had equal digests at this watermark, so none of them has missed a deletion up to
  // it. At feature level 3, `purge_floor` rises no further. If that is already higher, it is from
  // an earlier release or a rebuild, and was never compared.
  Sequence compared_floor = 0;
  // Feature level 5, after `reckon pg reset`. No object has a sequence number up to this one.
  Sequence reset_floor = 0;
  // The holders that a reset has given up. They keep their data, and never join the cluster again.
  std::map<StoreId, NodeId> abandoned_stores;

  const Activation& get_latest_activation() const { return read_only ? *read_only : writable; }
  const Holder* find_holder(StoreId store_id) const;

  friend bool operator==(const PgRecord&, const PgRecord&) = default;
};

// Returns the nodes of `replica_set` with the store ids and boot ids that they have in `map`.
std::vector<Member> get_members(const ClusterMap& map, std::span<const NodeId> replica_set);

// A store is lost if its node was removed, has registered another store, or was declared lost.
bool is_store_lost(const ClusterMap& map, NodeId node_id, StoreId store_id);
bool is_store_up(const ClusterMap& map, NodeId node_id, StoreId store_id);
// Neither up nor lost, so it may return.
bool is_store_down(const ClusterMap& map, NodeId node_id, StoreId store_id);

}  // namespace reckon

template <>
struct fmt::formatter<reckon::ActivationId> : fmt::formatter<fmt::string_view> {
  auto format(reckon::ActivationId id, format_context& context) const {
    return fmt::format_to(context.out(), "{}:{}", id.epoch, id.attempt_number);
  }
};
