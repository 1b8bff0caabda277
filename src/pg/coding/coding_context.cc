#include "pg/coding/coding_context.h"

#include "runtime/backoff.h"

namespace reckon {

std::set<SlotIndex> list_slot_indexes(SlotSet slots) {
  std::set<SlotIndex> indexes;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (slots[index]) indexes.insert(static_cast<SlotIndex>(index));
  }
  return indexes;
}

SlotSet CodingContext::list_up_slots() const {
  SlotSet slots;
  for (size_t index = 0; index < get_slot_count(); ++index) {
    const SlotHolder& holder = table->slots[index].holders.front();
    slots[index] = is_store_up(*node.map, holder.node_id, holder.store_id);
  }
  return slots;
}

SlotSet CodingContext::list_verified_slots() const {
  SlotSet slots;
  for (size_t index = 0; index < get_slot_count(); ++index) {
    slots[index] = table->slots[index].is_verified();
  }
  return slots;
}

Task<bool> CodingContext::confirm_check(PendingCheck check) const {
  std::vector<PendingCheck> checks;
  checks.push_back(std::move(check));
  const std::set<size_t> confirmed_indexes = co_await confirm_checks(host, std::move(checks));
  co_return !confirmed_indexes.empty();
}

bool CodingContext::can_record_gaps(SlotSet slots) const {
  const ActiveMember* const member = find_member();
  if (member == nullptr || slots.none()) return false;
  const SlotUpdate update{activation, table->version, {}, list_slot_indexes(slots)};
  return apply_slot_update(*table, member->get_context().replica.get_record(), update).has_value();
}

Task<void> CodingContext::update_table(SlotSet verified_slots, SlotSet incomplete_slots) {
  const UpdateSlotTableRequest request{
      pg,
      {activation, table->version, list_slot_indexes(verified_slots),
       list_slot_indexes(incomplete_slots)}};
  Backoff backoff(node.options.maintenance_interval / 4, 8 * node.options.maintenance_interval);
  while (true) {
    const Result<SlotTable> later_table =
        co_await node.call_in_background(node.services.update_slot_table(request));
    if (later_table) {
      table = node.slot_tables.record_table(pg, *later_table);
      co_return;
    }
    // The leader refuses the update only if the activation has ended, which cancels this task.
    co_await sleep_for(node.scheduler, backoff.get_next_delay(node.scheduler));
  }
}

Task<Result<StoredObject>> CodingContext::read_record(std::string key) const {
  const Future<Result<StoredObject>> read;
  host.read_verified_object(pg, key, {}, make_deferred_callback(node.scheduler, read));
  Result<StoredObject> record = co_await read;
  if (record) record->key = std::move(key);
  co_return record;
}

void CodingContext::erase_undecodable_record(ShardId id) const {
  const auto records = node.undecodable_records.find(pg);
  if (records != node.undecodable_records.end()) records->second.erase(id);
}

Task<ObjectInfo> CodingContext::find_record(std::string key) const {
  co_await node.prefetch_object(pg, key);
  co_return node.store.find_object(pg, key);
}

}  // namespace reckon
