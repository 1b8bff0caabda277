#include "protocol/slot_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "common/assertion.h"

namespace reckon {
namespace {

bool share_domain(const NodeInfo& left, const NodeInfo& right, FailureDomain domain) {
  if (domain == FailureDomain::Zone) return left.zone == right.zone;
  return left.rack == right.rack && (domain == FailureDomain::Rack || left.host == right.host);
}

// Returns the slots with a current or former holder in the host, rack or zone of `node`.
SlotSet list_slots_in_domain(const ClusterMap& map, const SlotTable& table, const NodeInfo& node,
                             FailureDomain domain) {
  const auto is_in_domain = [&](const SlotHolder& holder) {
    const NodeInfo* const other = map.find_node(holder.node_id);
    return other != nullptr && share_domain(node, *other, domain);
  };
  SlotSet slots;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    slots[index] = std::ranges::any_of(table.slots[index].holders, is_in_domain);
  }
  return slots;
}

// In the order in which targets choose, so that none takes the only slot that another may have.
enum class SlotPreference : uint8_t { SameHost, SameDomain, Any };

// Returns the slots that `node` may take and that match `preference`.
SlotSet list_permitted_slots(const ClusterMap& map, FailureDomain domain, const SlotTable& table,
                             const NodeInfo& node, SlotPreference preference) {
  const SlotSet host_slots = list_slots_in_domain(map, table, node, FailureDomain::Host);
  if (host_slots.any() || preference == SlotPreference::SameHost) return host_slots;
  const SlotSet domain_slots = list_slots_in_domain(map, table, node, domain);
  const bool is_domain_full = domain_slots.count() >= table.profile.parity_count;
  return is_domain_full || preference == SlotPreference::SameDomain ? domain_slots : ~SlotSet();
}

SlotSet list_complete_slots(const SlotTable& table) {
  SlotSet slots;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    slots[index] = table.slots[index].is_complete;
  }
  return slots;
}

}  // namespace

SlotTable create_slot_table(const ClusterMap& map, ErasureProfile profile,
                            std::span<const NodeId> targets) {
  RECKON_ASSERT(targets.size() == profile.get_slot_count());
  SlotTable table{.version = 1, .profile = profile};
  for (const NodeId id : targets) {
    table.slots.push_back({.holders = {{id, map.find_node(id)->store_id}}, .is_complete = true});
  }
  return table;
}

std::optional<SlotTable> assign_slots(const ClusterMap& map, FailureDomain domain, SlotTable table,
                                      std::span<const NodeId> targets) {
  std::vector<const NodeInfo*> waiting_nodes;
  for (const NodeId id : targets) waiting_nodes.push_back(map.find_node(id));
  SlotSet vacated_slots;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    vacated_slots[index] =
        std::erase_if(waiting_nodes, [&](const NodeInfo* node) {
          return table.slots[index].holders.front() == SlotHolder{node->id, node->store_id};
        }) == 0;
  }
  const size_t waiting_count = waiting_nodes.size();
  for (const SlotPreference preference :
       {SlotPreference::SameHost, SlotPreference::SameDomain, SlotPreference::Any}) {
    for (auto node = waiting_nodes.begin(); node != waiting_nodes.end();) {
      const SlotSet slots =
          vacated_slots & list_permitted_slots(map, domain, table, **node, preference);
      if (slots.none()) {
        ++node;
        continue;
      }
      const size_t index = std::countr_zero(slots.to_ulong());
      const SlotHolder holder{(*node)->id, (*node)->store_id};
      std::vector<SlotHolder>& holders = table.slots[index].holders;
      std::erase(holders, holder);
      holders.insert(holders.begin(), holder);
      vacated_slots.reset(index);
      node = waiting_nodes.erase(node);
    }
  }
  if (waiting_nodes.size() == waiting_count) return std::nullopt;
  ++table.version;
  return table;
}

bool is_within_domain_limits(const ClusterMap& map, FailureDomain domain, const SlotTable& table) {
  absl::InlinedVector<std::pair<const NodeInfo*, size_t>, kMaxSlotCount> holders;
  for (size_t index = 0; index < table.slots.size(); ++index) {
    for (const auto& [node_id, store_id] : table.slots[index].holders) {
      if (!is_store_lost(map, node_id, store_id))
        holders.emplace_back(map.find_node(node_id), index);
    }
  }
  for (const auto& [node, index] : holders) {
    SlotSet domain_slots;
    for (const auto& [other, other_index] : holders) {
      if (!share_domain(*node, *other, domain)) continue;
      if (other_index != index && share_domain(*node, *other, FailureDomain::Host)) return false;
      domain_slots.set(other_index);
    }
    if (domain_slots.count() > table.profile.parity_count) return false;
  }
  return true;
}

Result<SlotTable> apply_slot_update(SlotTable table, const PgRecord& record,
                                    const SlotUpdate& update) {
  if (record.read_only || update.activation != record.writable.id ||
      update.base_version != table.version) {
    return make_error(ErrorCode::ConditionFailed,
                      "the slot update is for activation {} and table version {}, but the pg has "
                      "activation {} and table version {}",
                      update.activation, update.base_version, record.get_latest_activation().id,
                      table.version);
  }
  for (const std::set<SlotIndex>* const indexes :
       {&update.verified_slots, &update.incomplete_slots}) {
    if (!indexes->empty() && *indexes->rbegin() >= table.slots.size()) {
      return make_error(ErrorCode::InvalidArgument, "erasure code {} has no slot {}", table.profile,
                        *indexes->rbegin());
    }
  }
  for (const SlotIndex index : update.verified_slots) {
    table.slots[index].holders.resize(1);
    table.slots[index].is_complete = true;
  }
  for (const SlotIndex index : update.incomplete_slots) table.slots[index].is_complete = false;
  const size_t complete_count = list_complete_slots(table).count();
  const size_t min_count = get_min_shard_count(table, record.writable.members.size());
  if (!update.incomplete_slots.empty() && complete_count < min_count) {
    return make_error(ErrorCode::Unsafe,
                      "the slot update would leave {} complete slots, but encoding needs {}",
                      complete_count, min_count);
  }
  ++table.version;
  return table;
}

size_t get_min_shard_count(const SlotTable& table, size_t replica_count) {
  return table.profile.data_count + replica_count - 1;
}

bool can_commit_locator(const SlotTable& table, SlotSet acknowledged_slots, size_t replica_count) {
  return (list_complete_slots(table) & ~acknowledged_slots).none() &&
         acknowledged_slots.count() >= get_min_shard_count(table, replica_count);
}

bool can_drop_shard_set(const SlotTable& table, SlotIndex slot, StoreId store_id,
                        uint64_t request_version) {
  return table.version > request_version && slot < table.slots.size() &&
         table.slots[slot].is_verified() && table.slots[slot].holders.front().store_id != store_id;
}

}  // namespace reckon
