#include "pg/recovery/recovery.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/holders/copy_count.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/replica_size.h"
#include "pg/recovery/one_sided_versions.h"
#include "runtime/backoff.h"
#include "store/space_policy.h"

namespace reckon {
namespace {

// Bounds the time for which one page holds the loops of both nodes.
constexpr size_t kMaxPageScale = 4;

}  // namespace

Recovery::Recovery(ActivationContext& context)
    : context_(context),
      node_(context.node),
      may_have_placeholders_(has_placeholders()),
      next_purge_report_time_(node_.scheduler.get_time() +
                              apply_jitter(node_.scheduler, node_.options.purge_interval)) {}

void Recovery::start_due_work() {
  if (may_have_placeholders_) may_have_placeholders_ = has_placeholders();
  const bool has_slow_holder = std::ranges::any_of(
      context_.replica.get_record().holders,
      [this](const Holder& holder) { return node_.map->get_liveness(holder.node_id).is_slow; });
  replaces_slow_holder_ =
      context_.replica.track_slow_holder(has_slow_holder) > node_.options.slow_holder_timeout;
  if (tasks_.get_task_count() > 0) return;
  if (plan_copy() || is_report_due()) tasks_.spawn(run_recovery());
}

bool Recovery::has_placeholders() const {
  return !node_.store.list_placeholders(context_.get_pg()).is_empty();
}

std::optional<Recovery::CopyPlan> Recovery::plan_copy() const {
  if (context_.has_whole_history() && !may_have_placeholders_) return std::nullopt;
  const StoreUsage usage = node_.store.get_usage();
  if (usage.is_out_of_space) return std::nullopt;
  if (!node_.reserve_budget.is_exhausted()) {
    if (const std::optional<CopyPlan> plan = plan_claim()) return plan;
  }
  return usage.is_full ? plan_replacement() : plan_placeholder_fill();
}

std::optional<Recovery::CopyPlan> Recovery::plan_claim() const {
  const RangeSet& claims = context_.replica.get_state().claims;
  const SequenceRange history{0, context_.activation.start_after};
  if (claims.contains(history)) return std::nullopt;

  const RangeSet missing = claims.get_missing(history);
  if (claims.ranges.size() > node_.options.max_range_count) {
    RECKON_COUNT_EVENT("pg_range_limit_reached");
    return CopyPlan{missing.ranges.back(), /*copy_count=*/0};
  }
  const size_t copy_count = count_fewest_copies(missing);
  const bool has_space = is_write_admitted(node_.store.get_usage(), WriteClass::OptionalCopy);
  if (!(replaces_slow_holder_ && has_space) &&
      !should_copy_history(*node_.map, context_.get_pg(), context_.replica.get_record(), node_.self,
                           missing, has_space)) {
    return std::nullopt;
  }
  return CopyPlan{missing.ranges.back(), copy_count};
}

std::optional<Recovery::CopyPlan> Recovery::plan_replacement() const {
  const RangeSet& claims = context_.replica.get_state().claims;
  if (claims.is_empty()) return std::nullopt;
  // A write below the lowest claim replaces no object of this store.
  const RangeSet missing =
      claims.get_missing({claims.ranges.front().after, next_replacement_sequence_});
  if (missing.is_empty()) return std::nullopt;
  return CopyPlan{.gap = missing.ranges.back(), .mode = CopyMode::ReplaceObjects};
}

std::optional<Recovery::CopyPlan> Recovery::plan_placeholder_fill() const {
  if (!may_have_placeholders_) return std::nullopt;
  const RangeSet remainder = node_.store.list_placeholders(context_.get_pg())
                                 .get_intersection({{{0, next_fill_sequence_}}});
  if (remainder.is_empty()) return std::nullopt;
  return CopyPlan{.gap = {remainder.ranges.front().after, remainder.ranges.back().through},
                  .copy_count = count_fewest_copies(remainder),
                  .mode = CopyMode::FillPlaceholders};
}

size_t Recovery::count_fewest_copies(const RangeSet& ranges) const {
  return count_fewest_live_copies(*node_.map, context_.replica.get_record(), node_.self.store_id,
                                  ranges);
}

bool Recovery::has_unreported_copies() const {
  const SequenceRange history{0, context_.activation.start_after};
  const Holder* const holder = context_.replica.get_record().find_holder(node_.self.store_id);
  if (holder == nullptr || holder->ranges.contains(history)) return false;
  RangeSet ranges = context_.replica.get_intact_claims().get_intersection({{history}});
  ranges.add(holder->ranges);
  return truncate_holder_ranges(std::move(ranges)) != holder->ranges;
}

bool Recovery::is_report_due() const {
  const ReplicaState& state = context_.replica.get_state();
  return has_unreported_copies() ||
         context_.compared_through > context_.replica.get_record().compared_floor ||
         (state.claims.get_prefix_end() > state.purge_floor &&
          node_.scheduler.get_time() >= next_purge_report_time_);
}

Task<void> Recovery::run_recovery() {
  Result<void> copy_result;
  while (copy_result) {
    const std::optional<CopyPlan> plan = plan_copy();
    if (!plan) break;
    copy_result = co_await copy_throttled_page(*plan);
  }
  if (has_error_code(copy_result, ErrorCode::Sealed)) {
    context_.seal_activation();
  } else if (is_report_due()) {
    co_await report_claims();
  } else if (!copy_result) {
    // A newer record may name other holders for the next attempt.
    apply_record(
        co_await node_.call_in_background(node_.services.read_pg_record({context_.get_pg()})));
  }
}

Task<Result<void>> Recovery::copy_throttled_page(CopyPlan plan) {
  // Before the permit, so that the timeouts of dead nodes delay no other pg's copies.
  plan.fallback_holder =
      co_await find_fallback_holder(context_, plan.gap, failed_fallback_holders_);
  if (plan.fallback_holder) co_return co_await copy_fallback_page(plan);
  failed_fallback_holders_.clear();
  const uint64_t remaining_bytes = estimator_.estimate_remaining_bytes(
      context_.replica.get_state().claims.get_missing({0, context_.activation.start_after}),
      estimate_replica_bytes(node_.store, context_.get_pg()));
  const RecoveryThrottle::Permit permit(node_.recovery_throttle, plan.copy_count, remaining_bytes);
  co_await permit.wait_for_grant();

  // While few pgs are copying, each uses the spare permits for larger pages, and to fetch one page
  // while another is being written.
  const size_t permit_count = node_.recovery_throttle.count_permits_per_grant();
  const size_t scale = std::clamp<size_t>(permit_count / 2, 1, kMaxPageScale);
  const size_t page_bytes =
      std::min(page_sizer_.get_page_bytes(scale * node_.options.idle_copy_page_bytes),
               node_.recovery_throttle.get_max_page_bytes());
  const MonotonicTime start_time = node_.scheduler.get_time();
  RECKON_CO_RETURN_IF_ERROR(co_await copy_page(plan, page_bytes));
  page_sizer_.record_page(page_bytes, node_.scheduler.get_time() - start_time);
  std::optional<Future<>> sync = node_.sync_store();
  if (permit_count > 1) sync.swap(pending_sync_);
  if (sync) co_await *sync;
  co_return {};
}

// The holder's disk may hang for reads too, so the page takes no permit from other holders' pages.
Task<Result<void>> Recovery::copy_fallback_page(CopyPlan plan) {
  const NodeId holder = *plan.fallback_holder;
  SendPermit permit;
  co_await permit.acquire(node_.recovery_throttle.get_fallback_window(holder),
                          node_.scheduler.get_time());
  const Result<void> result = co_await copy_page(plan, node_.options.idle_copy_page_bytes);
  if (!result) failed_fallback_holders_.insert(holder);
  RECKON_CO_RETURN_IF_ERROR(result);
  co_await node_.sync_store();
  co_return {};
}

Task<Result<void>> Recovery::copy_page(CopyPlan plan, uint32_t max_bytes) {
  if (plan.mode == CopyMode::ClaimRange) {
    max_bytes = std::min<uint64_t>(max_bytes, compute_max_page_bytes(node_.store.get_usage()));
  }
  const MonotonicTime start_time = node_.scheduler.get_time();
  const size_t page_count = node_.recovery_throttle.get_granted_count();
  Result<FetchedPage> fetched =
      co_await fetch_page(context_, plan.gap, max_bytes, plan.fallback_holder);
  RECKON_CO_RETURN_IF_ERROR(fetched);
  const size_t page_bytes = get_encoded_size(fetched->page);
  estimator_.record_page({fetched->page.after, plan.gap.through}, page_bytes,
                         fetched->page.replica_bytes);
  node_.recovery_throttle.record_page(page_bytes, page_count,
                                      node_.scheduler.get_time() - start_time);
  co_await fetch_intact_copies(fetched->page);
  if (plan.mode == CopyMode::ClaimRange && !fetched->one_sided_sequences.is_empty()) {
    RECKON_CO_RETURN_IF_ERROR(co_await dispute_one_sided_versions(*fetched));
  }
  co_await store_page(fetched->page, plan);
  co_return {};
}

Task<Result<void>> Recovery::dispute_one_sided_versions(const FetchedPage& fetched) {
  const PgId pg = context_.get_pg();
  std::map<std::string_view, size_t> version_counts;
  for (const auto* const objects : {&fetched.page.objects, &fetched.page.corrupt_objects}) {
    for (const StoredObject& object : *objects) ++version_counts[object.key];
  }
  std::vector<StoredObject> objects;
  for (const StoredObject& object : fetched.page.objects) {
    const Sequence sequence = object.info.sequence;
    if (!fetched.one_sided_sequences.contains(SequenceRange{sequence - 1, sequence}) ||
        version_counts[object.key] > 1) {
      continue;
    }
    co_await node_.prefetch_object(pg, object.key);
    if (may_be_deleted(object, node_.store.find_object(pg, object.key),
                       context_.replica.get_state().purge_floor)) {
      objects.push_back(object);
    }
  }
  const size_t object_count = objects.size();
  // This store has every write above the page, so none up to its watermark has deleted `objects`.
  const auto result = co_await resolve_one_sided_versions(
      node_, context_.get_view(), std::move(objects), context_.get_committed());
  if (result && result->size() < object_count) {
    // The next attempt finds the disputed versions committed here, and ignores those of the page.
    co_return make_error(ErrorCode::Unavailable, "pg {} has newly disputed versions", pg);
  }
  if (result) co_return {};
  // A copy could spread a deleted object to every replica, so recovery waits for the operator too.
  if (has_error_code(result, ErrorCode::InvalidArgument) &&
      !std::exchange(has_logged_wait_, true)) {
    spdlog::error("recovery is suspended: {}", result.error().message);
  }
  co_return make_error(ErrorCode::Unavailable, "{}", result.error().message);
}

Task<void> Recovery::fetch_intact_copies(CopyReply& page) {
  for (StoredObject& corrupt : std::exchange(page.corrupt_objects, {})) {
    Result<StoredObject> copy =
        co_await read_through_holders(node_, context_.get_view(), corrupt.key, {});
    if (copy && copy->info.sequence == corrupt.info.sequence) {
      page.objects.push_back(std::move(*copy));
    } else {
      page.corrupt_objects.push_back(std::move(corrupt));
    }
  }
}

Task<void> Recovery::store_page(CopyReply& page, CopyPlan plan) {
  RECKON_COUNT_EVENT("pg_page_copied");
  const PgId pg = context_.get_pg();
  const Future<> prefetch;
  // fetch_intact_copies() has loaded the index rows of `page.corrupt_objects`.
  node_.store.prefetch_copies(pg, page.objects, prefetch.get_callback());
  co_await prefetch;

  if (plan.mode == CopyMode::ReplaceObjects) next_replacement_sequence_ = page.after;
  if (plan.mode == CopyMode::FillPlaceholders) next_fill_sequence_ = page.after;
  for (StoredObject& object : page.objects) {
    if (should_store_version(object, plan.mode)) store_version(std::move(object));
  }
  for (StoredObject& corrupt : page.corrupt_objects) {
    if (!should_store_version(corrupt, plan.mode)) continue;
    RECKON_COUNT_EVENT("pg_placeholder_copied");
    may_have_placeholders_ = true;
    node_.store.insert_placeholder(pg, std::move(corrupt.key), std::move(corrupt.info),
                                   PlaceholderCause::Corruption);
  }
  if (plan.mode == CopyMode::ClaimRange) node_.store.add_claim(pg, {page.after, plan.gap.through});
}

bool Recovery::should_store_version(const StoredObject& object, CopyMode mode) const {
  if (mode == CopyMode::ClaimRange) return true;
  // These modes never add a key, whose later deletion this store may lack or have purged.
  const ObjectInfo local = node_.store.find_object(context_.get_pg(), object.key);
  return mode == CopyMode::ReplaceObjects ? local.exists() : local.sequence == object.info.sequence;
}

void Recovery::store_version(StoredObject object) {
  const PgId pg = context_.get_pg();
  if (!node_.store.get_usage().is_full) return node_.store.insert_copy(pg, std::move(object));
  // A member reads its own copy of a manifest to confirm the collection of chunks.
  const bool omits_data = object.info.kind == ObjectKind::Inline;
  const ObjectInfo local = node_.store.find_object(pg, object.key);
  if (local.sequence == 0 || object.info.kind == ObjectKind::Manifest) {
    node_.reserve_budget.charge_version(
        object.key, omits_data ? 0 : object.data.size() + object.metadata.size());
  }
  if (!omits_data) return node_.store.insert_copy(pg, std::move(object));
  RECKON_COUNT_EVENT("pg_copy_deferred_when_full");
  may_have_placeholders_ = true;
  next_fill_sequence_ = std::max(next_fill_sequence_, object.info.sequence);
  node_.store.insert_placeholder(pg, std::move(object.key), std::move(object.info),
                                 PlaceholderCause::LackOfSpace);
}

Task<void> Recovery::report_claims() {
  UpdateHolderRequest request{context_.get_pg(), context_.activation.id, node_.self.store_id,
                              context_.replica.get_intact_claims(), context_.compared_through};
  next_purge_report_time_ = node_.scheduler.get_time() + node_.options.purge_interval;
  co_await node_.sync_store();
  apply_record(co_await node_.call_in_background(node_.services.update_holder(std::move(request))));
}

void Recovery::apply_record(const Result<PgRecord>& record) {
  if (!record) return;
  if (record->get_latest_activation().id > context_.activation.id) {
    return context_.seal_activation();
  }
  const bool has_floor_risen = record->purge_floor > context_.replica.get_record().purge_floor;
  context_.replica.apply_record(*record);
  if (!has_floor_risen) return;
  // Any member may be the next primary, whose first attempt fails with an outdated floor.
  for (const Member& member : context_.activation.members) {
    if (member == node_.self) continue;
    node_.messenger.send_notice(node_.get_destination(member.node_id),
                                RecordNotice{context_.get_pg(), *record});
  }
}

}  // namespace reckon
