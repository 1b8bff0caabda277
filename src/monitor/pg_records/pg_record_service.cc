#include "monitor/pg_records/pg_record_service.h"

#include "common/event_counter.h"
#include "map/placement.h"

namespace reckon {

Task<Result<PgRecord>> PgRecordService::handle_request(ReadPgRecordRequest request) {
  co_return read_record(request.pg);
}

Task<Result<PgRecord>> PgRecordService::handle_request(ActivatePgRequest request) {
  const ActivationId id = request.activation.id;
  Result<PgRecord> record = co_await commit_activation(std::move(request));
  // After an error the primary repeats the request, which then finds its activation in the record.
  if (record && record->writable.id == id) {
    RECKON_CO_RETURN_IF_ERROR(
        co_await activations_.confirm_activation(record->writable.members.size()));
  }
  co_return record;
}

Task<Result<PgRecord>> PgRecordService::commit_activation(ActivatePgRequest request) {
  const PgId pg = request.pg;
  if (!context_.state.get_pg_records().can_activate_pg(request, *context_.state.get_map())) {
    RECKON_COUNT_EVENT("monitor_activation_refused");
    co_return read_record(pg);
  }
  const bool is_writable =
      request.activation.is_writable(get_replica_count(*context_.state.get_map(), pg));
  const MonotonicTime fence_time = get_fence_time(request);
  if (const MonotonicTime now = context_.scheduler.get_time(); now < fence_time) {
    RECKON_COUNT_EVENT("monitor_activation_waited_for_lease");
    co_await sleep_for(context_.scheduler, fence_time - now);
  }
  // A read-only activation acknowledges no write, so a cold start may lose it.
  if (is_writable && !co_await returns_.confirm_members(request.activation.members)) {
    co_return read_record(pg);
  }
  // Only get_fence_time() reads `sealed_members`, so they stay out of the log.
  request.sealed_members.clear();
  RECKON_CO_RETURN_IF_ERROR(co_await context_.commit_command(std::move(request)));
  co_return read_record(pg);
}

Task<Result<PgRecord>> PgRecordService::handle_request(UpdateHolderRequest request) {
  const PgId pg = request.pg;
  RECKON_CO_RETURN_IF_ERROR(co_await context_.commit_command(std::move(request)));
  co_await purge_floors_.raise_purge_floor(pg);
  co_return read_record(pg);
}

Result<PgRecord> PgRecordService::read_record(PgId pg) const {
  if (const PgRecord* record = context_.state.get_pg_records().find_record(pg)) return *record;
  return context_.state.get_pg_records().make_unknown_pg_error(pg);
}

MonotonicTime PgRecordService::get_fence_time(const ActivatePgRequest& request) const {
  // A member uses a lease for the current epoch or a later one only after it has applied that
  // epoch, which seals the old activation. Renewals therefore never extend the wait.
  const Epoch current_epoch = context_.state.get_map()->get_epoch();
  const PgRecord& record = *context_.state.get_pg_records().find_record(request.pg);
  MonotonicTime fence_time = MonotonicTime::min();
  for (const Member& member : list_unsealed_members(record, request)) {
    fence_time =
        std::max(fence_time, leases_.get_expiry(member.node_id, member.boot_id, current_epoch));
  }
  return fence_time;
}

}  // namespace reckon
