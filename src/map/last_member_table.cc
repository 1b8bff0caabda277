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
    : replica_count_(pool.replica_count),
      slots_(get_pg_count(pool) * pool.replica_count, kEmptySlot),
      slot_counts_(1, slots_.size()) {}

void LastMemberTable::change_pgs(const PoolInfo& previous_pool, const PoolInfo& pool) {
  const std::vector<uint16_t> previous_slots =
      std::exchange(slots_, std::vector(size_t{get_pg_count(pool)} * replica_count_, kEmptySlot));
  for (uint32_t ordinal = 0; ordinal < get_pg_count(pool); ++ordinal) {
    if (const auto previous_ordinal = find_pg_ordinal(previous_pool, get_pg_at(pool, ordinal))) {
      std::copy_n(&previous_slots[size_t{*previous_ordinal} * replica_count_], replica_count_,
                  &slots_[size_t{ordinal} * replica_count_]);
    }
  }
  std::ranges::fill(slot_counts_, 0);
  for (const uint16_t slot : slots_) ++slot_counts_[slot];
}

void LastMemberTable::set_members(uint32_t ordinal, const ReplicaSet& members) {
  for (size_t rank = 0; rank < replica_count_; ++rank) {
    uint16_t& slot = slots_[ordinal * replica_count_ + rank];
    --slot_counts_[slot];
    slot = rank < members.size() ? encode_slot(members[rank]) : kEmptySlot;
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
    const uint32_t ordinal = slot_index / replica_count_;
    if (ordinals.empty() || ordinals.back() != ordinal) ordinals.push_back(ordinal);
  }
  return ordinals;
}

}  // namespace reckon
