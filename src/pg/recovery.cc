#include "pg/recovery.h"

#include "common/event_counter.h"
#include "map/placement.h"
#include "pg/holder_client.h"
#include "pg/one_sided_versions.h"
#include "runtime/backoff.h"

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
  if (tasks_.get_task_count() == 0 && (plan_copy() || is_report_due())) {
    tasks_.spawn(run_recovery());
  }
}

bool Recovery::has_placeholders() const {
  return !node_.store.list_placeholders(context_.get_pg()).is_empty();
}

std::optional<Recovery::CopyPlan> Recovery::plan_copy() const {
  const RangeSet& claims = context_.replica.get_state().claims;
  const SequenceRange history{0, context_.activation.start_after};
  if (claims.contains(history) || node_.store.get_usage().is_full) return std::nullopt;

  const RangeSet missing = claims.get_missing(history);
  if (claims.ranges.size() > node_.options.max_range_count) {
    RECKON_COUNT_EVENT("pg_range_limit_reached");
    return CopyPlan{missing.ranges.back(), 0, true};
  }
  const size_t copy_count = count_fewest_copies(missing);
  const bool is_substitute = std::ranges::count(compute_target_set(*node_.map, context_.get_pg()),
                                                node_.self.node_id) == 0;
  if (is_substitute && copy_count > 1) return std::nullopt;
  return CopyPlan{missing.ranges.back(), copy_count, false};
}

size_t Recovery::count_fewest_copies(const RangeSet& ranges) const {
  // Element n is the part of `ranges` that has at least n live holders.
  std::vector<RangeSet> coverage{ranges};
  for (const Holder& holder : context_.replica.get_record().holders) {
    if (holder.store_id == node_.self.store_id ||
        !is_store_up(*node_.map, holder.node_id, holder.store_id)) {
      continue;
    }
    coverage.emplace_back();
    for (size_t count = coverage.size() - 1; count > 0; --count) {
      coverage[count].add(coverage[count - 1].get_intersection(holder.ranges));
    }
  }
  return std::ranges::count(coverage, ranges) - 1;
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
  const RecoveryThrottle::Permit permit(node_.recovery_throttle, plan.copy_count);
  co_await permit.wait_for_grant();
  if (plan.is_urgent || !node_.recovery_throttle.has_client_traffic()) {
    co_return co_await copy_idle_page(plan.gap);
  }
  // The permit stays unused for as long as the page took, so slower nodes get less recovery load.
  const MonotonicTime start_time = node_.scheduler.get_time();
  RECKON_CO_RETURN_IF_ERROR(co_await copy_page(plan.gap, node_.options.busy_copy_page_bytes));
  co_await node_.sync_store();
  co_await sleep_for(node_.scheduler, node_.scheduler.get_time() - start_time);
  co_return {};
}

// While few pgs are copying, each uses the spare permits for larger pages, and to fetch one page
// while another is being written.
Task<Result<void>> Recovery::copy_idle_page(SequenceRange gap) {
  const size_t permit_count = node_.recovery_throttle.count_permits_per_grant();
  const size_t scale = std::clamp<size_t>(permit_count / 2, 1, kMaxPageScale);
  RECKON_CO_RETURN_IF_ERROR(co_await copy_page(gap, scale * node_.options.idle_copy_page_bytes));
  std::optional<Future<>> sync = node_.sync_store();
  if (permit_count > 1) sync.swap(pending_sync_);
  if (sync) co_await *sync;
  co_return {};
}

Task<Result<void>> Recovery::copy_page(SequenceRange gap, uint32_t max_bytes) {
  Result<FetchedPage> fetched = co_await fetch_page(context_, gap, max_bytes);
  RECKON_CO_RETURN_IF_ERROR(fetched);
  co_await fetch_intact_copies(fetched->page);
  if (!fetched->one_sided_sequences.is_empty()) {
    RECKON_CO_RETURN_IF_ERROR(co_await dispute_one_sided_versions(*fetched));
  }
  co_await store_page(fetched->page, gap.through);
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
  // These two errors last, and recovery must not wait for them. The next comparison of the members
  // finds the difference again.
  if (result || has_error_code(result, ErrorCode::NoSpace) ||
      has_error_code(result, ErrorCode::InvalidArgument)) {
    co_return {};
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

Task<void> Recovery::store_page(CopyReply& page, Sequence through) {
  RECKON_COUNT_EVENT("pg_page_copied");
  const PgId pg = context_.get_pg();
  const Future<> prefetch;
  // fetch_intact_copies() has loaded the index rows of `page.corrupt_objects`.
  node_.store.prefetch_copies(pg, page.objects, prefetch.get_callback());
  co_await prefetch;

  for (StoredObject& object : page.objects) node_.store.insert_copy(pg, std::move(object));
  for (StoredObject& corrupt : page.corrupt_objects) {
    RECKON_COUNT_EVENT("pg_placeholder_copied");
    may_have_placeholders_ = true;
    node_.store.insert_placeholder(pg, std::move(corrupt.key), std::move(corrupt.info));
  }
  node_.store.add_claim(pg, {page.after, through});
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
  context_.replica.apply_record(*record);
}

}  // namespace reckon
