#pragma once

#include <gtest/gtest.h>

#include "map/map_editor.h"
#include "map/synthetic_map.h"
#include "protocol/slot_table.h"

namespace reckon {

// A synthetic map, and the slot table of a pg with three members.
class SlotFixture : public ::testing::Test {
 protected:
  // Node i is in rack i % rack_count.
  void create_map(uint32_t node_count, uint32_t rack_count, uint32_t zone_count = 0) {
    map_ = make_synthetic_map({.node_count = node_count,
                               .rack_count = rack_count,
                               .pg_count = 1,
                               .zone_count = zone_count})
               .value();
    record_.writable = {{Epoch{1}, 1}, get_members(*map_, make_ids({0, 1, 2}))};
  }

  static std::vector<NodeId> make_ids(std::initializer_list<uint32_t> values) {
    std::vector<NodeId> ids;
    for (const uint32_t value : values) ids.push_back(NodeId{value});
    return ids;
  }

  StoreId get_store_id(uint32_t node) const { return map_->find_node(NodeId{node})->store_id; }

  void set_liveness(uint32_t node, bool NodeLiveness::* flag, bool value) {
    MapEditor editor(map_);
    NodeLiveness liveness = editor.get_liveness(NodeId{node});
    liveness.*flag = value;
    ASSERT_TRUE(editor.set_liveness(NodeId{node}, liveness));
    map_ = editor.build_map();
  }

  // Returns whether the table has changed.
  bool assign_targets(std::span<const NodeId> targets, FailureDomain domain = FailureDomain::Rack) {
    const std::optional<SlotTable> table = assign_slots(*map_, domain, table_, targets);
    if (table) table_ = *table;
    return table.has_value();
  }

  Result<void> update_slots(std::set<SlotIndex> verified, std::set<SlotIndex> incomplete = {}) {
    const SlotUpdate update{record_.writable.id, table_.version, std::move(verified),
                            std::move(incomplete)};
    return apply_slot_update(table_, record_, update).map([&](const SlotTable& table) {
      table_ = table;
    });
  }

  MapPointer map_;
  PgRecord record_;
  SlotTable table_;
};

}  // namespace reckon
