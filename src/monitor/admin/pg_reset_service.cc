#include "monitor/admin/pg_reset_service.h"

#include "map/feature_level.h"
#include "monitor/state/pg_reset.h"

namespace reckon {

Task<Result<Epoch>> PgResetService::handle_request(ResetPgsRequest request) {
  // Empty for a repeated request.
  std::map<PgId, Sequence> former_floors;
  const auto add_resets = [&](StateDraft& draft) -> Result<void> {
    const MapPointer map = draft.get_map().build_map();
    if (map->get_feature_level() < kRelease05FeatureLevel) {
      return make_error(ErrorCode::InvalidArgument,
                        "a reset needs feature level {}; run `reckon cluster finalize` first",
                        kRelease05FeatureLevel);
    }
    for (const PgId pg : request.pgs) {
      const PgRecord* const record = context_.state.get_pg_records().find_record(pg);
      const PoolInfo* const pool = map->find_pool(pg.pool);
      if (record == nullptr || pool == nullptr || !has_pg(*pool, pg)) {
        return make_error(ErrorCode::NotFound, "pg {} does not exist", pg);
      }
      RECKON_RETURN_IF_ERROR(check_can_reset_pg(*map, pg, *record));
      former_floors[pg] = record->reset_floor;
    }
    draft.reset_pgs(request.pgs);
    return {};
  };
  constexpr size_t kMaxNamedPgCount = 20;
  const Result<Epoch> epoch = co_await changes_.commit_edit(
      request.origin,
      fmt::format("reset pg {}{}, accepting data loss",
                  fmt::join(request.pgs | std::views::take(kMaxNamedPgCount), ", "),
                  request.pgs.size() > kMaxNamedPgCount ? ", ..." : ""),
      add_resets);
  RECKON_CO_RETURN_IF_ERROR(epoch);
  for (const auto& [pg, floor] : former_floors) {
    const auto is_reset = [&](PgId current_pg) {
      return context_.state.get_pg_records().find_record(current_pg)->reset_floor > floor;
    };
    if (std::ranges::all_of(list_current_pgs(*context_.state.get_map(), pg), is_reset)) continue;
    co_return make_error(ErrorCode::Unsafe, "pg {} was not reset, because a holder has returned",
                         pg);
  }
  co_await wait_for_activations(std::move(request.pgs));
  co_return epoch;
}

// Until its next attempt reads the record, a primary refuses requests with ErrorCode::PgLost.
Task<void> PgResetService::wait_for_activations(std::set<PgId> pgs) const {
  constexpr Duration kActivationTimeout = 3s;
  const MonotonicTime deadline = context_.scheduler.get_time() + kActivationTimeout;
  const auto is_inactive = [this](PgId pg) {
    const PgRecord* const record = context_.state.get_pg_records().find_record(pg);
    return record != nullptr && record->get_latest_activation().members.empty();
  };
  while (std::ranges::any_of(pgs, is_inactive) && context_.scheduler.get_time() < deadline) {
    co_await sleep_for(context_.scheduler, 50ms);
  }
}

}  // namespace reckon
