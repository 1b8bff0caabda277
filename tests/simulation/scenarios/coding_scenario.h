#pragma once

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {

// A Scenario with ten nodes, whose pool encodes each value of at least 8 bytes at once, as 2+3
// shards. Any of `a` to `f` may hold a slot.
class CodingScenario : public Scenario {
 protected:
  static constexpr size_t kSlotCount = 5;
  static constexpr Duration kCheckInterval = 8s;
  static constexpr Duration kGapDelay = 20s;
  inline static const std::string kValue = "a value that is long enough to be encoded";

  CodingScenario();
  void TearDown() override;

  void change_coding(const CodingChange& change);
  // Puts `value` at `a`, and waits until all members have its locator.
  ShardId put_coded_value(const std::string& key, const std::string& value = kValue);
  void wait_for_locator(const std::string& key, Location location = Location::current());
  void wait_for_shard_convergence(Location location = Location::current());

  ObjectInfo get_info(const std::string& key) const;
  StoredObject read_record(const std::string& key);
  // Makes all of `node`'s index show `object`, or no row if it has only a key.
  void set_wrong_row(SimulatedNode& node, StoredObject object) const;

  const SlotTable& get_table() const { return *cluster.find_slot_table(pg); }
  SimulatedNode& get_holder(SlotIndex slot);
  ShardSetContents get_shards(const SimulatedNode& node, SlotIndex slot) const;
  // Counts the shards on all running nodes.
  uint64_t count_shards();
  // Removes a shard as a disk fault would, without the knowledge of the checks.
  void destroy_shard(SlotIndex slot, ShardId id);
  // Gives `outer_slot` to another node, which it returns.
  SimulatedNode& drain_outer_holder();

  // The holder of this slot is none of `a` to `d`, so its requests pass through the network, and
  // its faults end no activation.
  const SlotIndex outer_slot = find_outer_slot();
  SimulatedNode& outer_holder = get_holder(outer_slot);

 private:
  SlotIndex find_outer_slot();
};

}  // namespace reckon::simulation
