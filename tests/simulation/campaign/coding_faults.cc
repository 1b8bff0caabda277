// Faults that aim at the holders of shards, which the other faults rarely choose.

#include <spdlog/spdlog.h>

#include "simulation/campaign/fault_context.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {
namespace {

// Returns a current or former holder of a slot of the target pg.
SimulatedNode& draw_slot_holder(FaultContext& context) {
  const SlotTable* const table = context.cluster.find_slot_table(context.get_target_pg());
  if (table == nullptr) return context.draw_node();
  const Slot& slot = context.random.draw_element(table->slots);
  return context.cluster.get_node(context.random.draw_element(slot.holders).node_id);
}

// The slot often moves back, or on to a third node, before its first move has ended.
Task<void> move_slot(FaultContext& context) {
  const NodeId id = draw_slot_holder(context).get_id();
  spdlog::info("move the slots of node{}", id);
  // A full map can be smaller than a delta that changes every node, which MapChecker accepts only
  // if the topology differs.
  const auto final_weight =
      static_cast<uint32_t>(kUnitWeight + context.random.draw_integer(1, 255));
  for (const uint32_t weight : {kUnitWeight / 256, final_weight}) {
    co_await context.cluster.call_admin(SetWeightsRequest{.weights = {{id, weight}}}, 2s);
    co_await context.sleep_for_fault_duration();
  }
}

Task<void> stop_slot_holder(FaultContext& context) {
  SimulatedNode& node = draw_slot_holder(context);
  co_await context.wait_for_protocol_step();
  spdlog::info("crash {}", node.get_name());
  node.crash(context.draw_crash_mode());
  co_await context.keep_stopped(&node);
}

Task<void> roll_back_slot_holder(FaultContext& context) {
  const Duration delay = context.random.draw_log_uniform_duration(200ms, 10s);
  return roll_back_node(context, draw_slot_holder(context), delay);
}

// Corrupts every copy of one shard's data on its disk. A read, a compaction or a scrub finds it.
Task<void> corrupt_shard(FaultContext& context) {
  constexpr size_t kMinSearchedSize = 12;
  SimulatedNode& node = draw_slot_holder(context);
  const DiskSnapshot files = node.get_disk().take_snapshot();
  StoreCopy copy(files, node.get_store_options());
  const std::vector<std::pair<PgId, IndexedShard>> shards = copy.list_shards();
  if (shards.empty()) co_return;
  const auto [set, listed] = context.random.draw_element(shards);
  const Result<Shard> shard = copy.read_shard(set, listed.id);
  if (!shard || shard->data.size() < kMinSearchedSize || !context.budget.reserve_damage(node)) {
    co_return;
  }
  spdlog::info("corrupt version {} of shard set {} on {}", listed.id.version, set, node.get_name());
  for (const auto& [name, contents] : files) {
    if (const size_t offset = contents.find(shard->data.view()); offset != std::string::npos) {
      node.corrupt_disk(name, offset);
    }
  }
}

// A backlog then meets the other faults, as when an existing pool is converted.
Task<void> postpone_encoding(FaultContext& context) {
  UpdatePoolRequest request{.pool = PoolId{1}, .coding = CodingChange{.encode_after = 5s}};
  co_await context.cluster.call_admin(request, 2s);
  co_await context.sleep_for(context.random.draw_duration(1s, 5s));
  request.coding->encode_after = context.cluster.get_options().pool.coding->encode_after;
  co_await context.cluster.call_admin(request, 2s);
}

}  // namespace

void add_coding_faults(FaultContext& context, std::vector<Fault>& faults) {
  const size_t weight = faults.size() / 6 + 1;
  for (const Fault& fault :
       {Fault{"slot_move", move_slot}, Fault{"slot_holder_crash", stop_slot_holder},
        Fault{"slot_holder_rollback", roll_back_slot_holder},
        Fault{"shard_corruption", corrupt_shard}, Fault{"postponed_encoding", postpone_encoding}}) {
    if (context.random.draw_bool()) faults.insert(faults.end(), weight, fault);
  }
}

}  // namespace reckon::simulation
