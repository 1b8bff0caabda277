#include "map/last_member_table.h"

#include <algorithm>
#include <utility>

namespace reckon {
namespace {

constexpr uint16_t kEmptySlot = 0;

uint16_t encode_slot(NodeId id) {
  static_assert(kMaxNodeId.value < UINT16_MAX);
  return id.value + 1;
}

}  // namespace

LastMemberTable::LastMemberTable(const PoolInfo& pool)
    : slots_per_pg_(get_max_replica_count(pool)),
      slots_(size_t{get_pg_count(pool)} * slots_per_pg_, kEmptySlot),
      slot_counts_(1, slots_.size()) {}

void LastMemberTable::change_pgs(const PoolInfo& previous_pool, const PoolInfo& pool) {
  const LastMemberTable previous = std::exchange(*this, LastMemberTable(pool));
  for (uint32_t ordinal = 0; ordinal < get_pg_count(pool); ++ordinal) {
    const PgId pg = get_pg_at(pool, ordinal);
    const std::optional<uint32_t> previous_ordinal = find_pg_ordinal(previous_pool, pg);
    if (!previous_ordinal ||
        get_failure_domain(previous_pool, pg) != get_failure_domain(pool, pg) ||
        get_replica_count(previous_pool, pg) != get_replica_count(pool, pg)) {
      continue;
    }
    for (uint32_t rank = 0; rank < slots_per_pg_; ++rank) {
      slots_[ordinal * slots_per_pg_ + rank] =
          previous.slots_[*previous_ordinal * previous.slots_per_pg_ +
                          std::min(rank, previous.slots_per_pg_ - 1)];
    }
  }
  slot_counts_.assign(previous.slot_counts_.size(), 0);
  for (const uint16_t slot : slots_) ++slot_counts_[slot];
}

void LastMemberTable::set_members(uint32_t ordinal, const ReplicaSet& members,
                                  uint32_t replica_count) {
  for (uint32_t rank = 0; rank < slots_per_pg_; ++rank) {
    uint16_t& slot = slots_[ordinal * slots_per_pg_ + rank];
    --slot_counts_[slot];
    const uint32_t member_index = std::min(rank, replica_count - 1);
    slot = member_index < members.size() ? encode_slot(members[member_index]) : kEmptySlot;
    if (slot >= slot_counts_.size()) slot_counts_.resize(slot + 1);
    ++slot_counts_[slot];
  }
}

std::vector<uint32_t> LastMemberTable::find_affected_pgs(
    std::span<const NodeId> failed_nodes) const {
  std::vector<uint8_t> is_failed(slot_counts_.size());
  is_failed[kEmptySlot] = true;
  bool has_failed_slot = slot_counts_[kEmptySlot] > 0;
  for (const NodeId id : failed_nodes) {
    const uint16_t slot = encode_slot(id);
    if (slot >= slot_counts_.size() || slot_counts_[slot] == 0) continue;
    is_failed[slot] = true;
    has_failed_slot = true;
  }
  if (!has_failed_slot) return {};

  std::vector<uint32_t> ordinals;
  for (uint32_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    if (!is_failed[slots_[slot_index]]) continue;
    const uint32_t ordinal = slot_index / slots_per_pg_;
    if (ordinals.empty() || ordinals.back() != ordinal) ordinals.push_back(ordinal);
  }
  return ordinals;
}

}  // namespace reckon
