#include "map/last_member_table.h"

#include <algorithm>
#include <utility>

namespace reckon {
namespace {

constexpr uint16_t kEmptySlot = 0;
constexpr size_t kMinCountedSlotCount = 512;

uint16_t encode_slot(NodeId id) {
  static_assert(kMaxNodeId.value < UINT16_MAX);
  return id.value + 1;
}

}  // namespace

FailedNodes::FailedNodes(std::vector<NodeId> ids) : ids_(std::move(ids)), is_failed_(1, true) {
  for (const NodeId id : ids_) {
    is_failed_.resize(std::max<size_t>(is_failed_.size(), encode_slot(id) + 1));
    is_failed_[encode_slot(id)] = true;
  }
}

LastMemberTable::LastMemberTable(const PoolInfo& pool)
    : slots_per_pg_(get_max_replica_count(pool)),
      slots_(size_t{get_pg_count(pool)} * slots_per_pg_, kEmptySlot) {
  if (slots_.size() >= kMinCountedSlotCount) slot_counts_.push_back(slots_.size());
}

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
  if (slot_counts_.empty()) return;
  slot_counts_.assign(std::ranges::max(slots_) + 1, 0);
  for (const uint16_t slot : slots_) ++slot_counts_[slot];
}

void LastMemberTable::set_members(uint32_t ordinal, const ReplicaSet& members,
                                  uint32_t replica_count) {
  for (uint32_t rank = 0; rank < slots_per_pg_; ++rank) {
    uint16_t& slot = slots_[ordinal * slots_per_pg_ + rank];
    const uint32_t member_index = std::min(rank, replica_count - 1);
    const uint16_t previous_slot = std::exchange(
        slot, member_index < members.size() ? encode_slot(members[member_index]) : kEmptySlot);
    if (slot_counts_.empty()) continue;
    --slot_counts_[previous_slot];
    if (slot >= slot_counts_.size()) slot_counts_.resize(slot + 1);
    ++slot_counts_[slot];
  }
}

bool LastMemberTable::may_have_failed_slot(const FailedNodes& failed_nodes) const {
  return slot_counts_.empty() || slot_counts_[kEmptySlot] > 0 ||
         std::ranges::any_of(failed_nodes.ids_, [&](NodeId id) {
           return encode_slot(id) < slot_counts_.size() && slot_counts_[encode_slot(id)] > 0;
         });
}

std::vector<uint32_t> LastMemberTable::find_affected_pgs(const FailedNodes& failed_nodes) const {
  if (!may_have_failed_slot(failed_nodes)) return {};
  const std::span<const uint8_t> is_failed = failed_nodes.is_failed_;
  std::vector<uint32_t> ordinals;
  for (uint32_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    const uint16_t slot = slots_[slot_index];
    if (slot >= is_failed.size() || !is_failed[slot]) continue;
    const uint32_t ordinal = slot_index / slots_per_pg_;
    if (ordinals.empty() || ordinals.back() != ordinal) ordinals.push_back(ordinal);
  }
  return ordinals;
}

}  // namespace reckon
