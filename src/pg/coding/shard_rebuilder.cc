#include "pg/coding/shard_rebuilder.h"

#include "common/event_counter.h"
#include "pg/coding/coding_context.h"
#include "runtime/background.h"

namespace reckon {

std::shared_ptr<SlotTable> make_repair_sources(SlotTable table, SlotSet slots) {
  for (const SlotIndex slot : list_slot_indexes(slots)) {
    table.slots[slot].holders.erase(table.slots[slot].holders.begin());
  }
  return std::make_shared<SlotTable>(std::move(table));
}

Task<Result<RebuildShardsRequest::Reply>> rebuild_shards(PgContext& context, ShardClient& holders,
                                                         RebuildShardsRequest request,
                                                         std::optional<Duration> queue_timeout) {
  RecoveryThrottle& throttle = context.recovery_throttle;
  const RecoveryThrottle::Permit permit(throttle, request.priority);
  if (queue_timeout) {
    const Future<bool> is_granted;
    Timer timer(context.scheduler);
    timer.start(*queue_timeout, std::bind_front(is_granted.get_callback(), false));
    TaskScope waiter;
    waiter.spawn([](Future<> grant, Callback<bool> on_grant) -> Task<void> {
      co_await grant;
      on_grant(true);
    }(permit.wait_for_grant(), make_deferred_callback(context.scheduler, is_granted)));
    if (!co_await is_granted) co_return RebuildShardsRequest::Reply{.is_busy = true};
  } else {
    co_await permit.wait_for_grant();
  }
  const MonotonicTime start_time = context.scheduler.get_time();
  const size_t concurrent_count = throttle.get_granted_count();

  SlotSet slots;
  for (const SlotIndex slot : request.slots) slots.set(slot);
  const CodedRecord coded{request.pg, make_repair_sources(request.table, slots),
                          request.header.get_id(), request.header.locator};
  const Result<ShardDecoder> decoder = co_await holders.fetch_shards(coded, slots);
  RECKON_CO_RETURN_IF_ERROR(decoder);
  const auto table = std::make_shared<const SlotTable>(std::move(request.table));
  for (const SlotIndex slot : request.slots) {
    const Future<Result<Bytes>> decoding = compute_in_background(
        context.scheduler, std::bind_front(&ShardDecoder::read_shard, *decoder, slot));
    Result<Bytes> data = co_await decoding;
    RECKON_CO_RETURN_IF_ERROR(data);
    Shard shard{request.header, std::move(*data)};
    shard.header.slot = slot;
    RECKON_CO_RETURN_IF_ERROR(co_await holders.write_shard(request.pg, table, std::move(shard)));
    RECKON_COUNT_EVENT("pg_shard_repaired");
  }
  throttle.record_page(coded.locator.size_bytes, concurrent_count,
                       context.scheduler.get_time() - start_time);
  co_return RebuildShardsRequest::Reply{};
}

}  // namespace reckon
