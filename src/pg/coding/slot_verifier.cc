#include "pg/coding/slot_verifier.h"

#include "common/event_counter.h"

namespace reckon {

Task<SlotComparison> verify_slots(CodingContext& context, ShardCollector& collector, SlotSet slots,
                                  IrreparableShards irreparable_shards) {
  SlotComparison comparison;
  const ActiveMember* const member = context.find_member();
  if (member == nullptr || !member->get_context().has_whole_history()) co_return comparison;

  // The digest and the extra shards are of one watermark. Until this job ends, the locators can
  // only become fewer, and no shard of one of them is erased.
  collector.add_replaced_locators();
  const PgContents pg_contents = context.node.store.get_contents(context.pg);
  if (pg_contents.is_estimate) co_return comparison;
  const VersionDigest digest = pg_contents.locator_digest;
  const DigestShardsRequest request{.excluded_ids = collector.list_extra_shards()};
  if (!request.is_valid()) co_return comparison;

  const SlotSet unverified_slots = slots & ~context.list_verified_slots();
  bool do_members_agree = false;
  if (unverified_slots.any()) {
    PendingCheck check = context.make_check();
    check.coding->locator_digest = digest;
    do_members_agree = co_await context.confirm_check(std::move(check));
  }

  TaskScope tasks;
  std::map<SlotIndex, Future<Result<ShardSetContents>>> replies;
  for (const SlotIndex slot : list_slot_indexes(slots)) {
    replies[slot] = start_task(tasks, context.call_holder(slot, request));
  }
  for (const auto& [slot, reply] : replies) {
    const Result<ShardSetContents> contents = co_await reply;
    if (!contents) continue;
    std::set<ShardId>& irreparable = irreparable_shards[slot];
    std::erase_if(irreparable, [&](ShardId id) { return request.excluded_ids.contains(id); });
    const bool has_corrupt_rows = contents->corrupt_count > 0;
    if (contents->digest == digest && contents->corrupt_count == irreparable.size()) {
      comparison.matching_slots.set(slot);
      comparison.intact_slots[slot] = !has_corrupt_rows;
      continue;
    }
    RECKON_COUNT_EVENT("pg_slot_differed");
    comparison.differing_slots.set(slot);
    comparison.surplus_slots[slot] = !unverified_slots[slot] && !has_corrupt_rows &&
                                     contents->digest.version_count > digest.version_count;
  }

  const SlotSet verified_slots = comparison.matching_slots & unverified_slots;
  if (do_members_agree && verified_slots.any()) {
    RECKON_COUNT_EVENT("pg_slot_verification_sent");
    co_await context.update_table(verified_slots, {});
  }
  co_return comparison;
}

}  // namespace reckon
