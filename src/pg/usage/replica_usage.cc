#include "pg/usage/replica_usage.h"

#include "pg/usage/moving_usage_meter.h"
#include "runtime/task_window.h"

namespace reckon {
namespace {

constexpr size_t kMaxMeasuredPgCount = 16;
constexpr Duration kUsageMeasurementTimeout = 1s;

// Only a scan could tell the size of the records that are large enough to be encoded. So while any
// is left, all replicated content counts as pending.
void add_coding_usage(const ActivationContext& active, const PgContents& contents,
                      ReplicaUsage& usage) {
  const PoolInfo* const pool = active.node.map->find_pool(active.get_pg().pool);
  if (!active.is_primary() || pool == nullptr || !pool->coding) return;
  if (active.encoded_through >= active.get_committed()) return;
  const uint64_t content_bytes = contents.usage.size_bytes + contents.upload_bytes;
  usage.pending_encode_bytes = content_bytes - std::min(content_bytes, contents.coded_bytes);
}

// Leaves `usage` unchanged unless the meter accounts for every write up to `view.committed`.
Task<void> measure_moving_pg(PgContext& context, PgView view, ReplicaUsage& usage) {
  MovingUsageMeter meter(context);
  co_await meter.update_sizes(view);
  const std::optional<PgSizes>& sizes = meter.get_sizes();
  if (!sizes || meter.get_counted_end() < view.committed) co_return;
  usage = {.claimed_count = meter.get_counted_end(),
           .usage = {sizes->object_count, sizes->object_bytes},
           .upload_bytes = sizes->upload_bytes,
           .committed = usage.committed};
}

Task<void> measure_moving_pgs(PgContext& context, std::vector<PgView> views,
                              ListReplicaUsageRequest::Reply& replicas, Callback<> on_done) {
  TaskWindow measurements(kMaxMeasuredPgCount);
  for (const PgView& view : views) {
    co_await measurements.start_task(measure_moving_pg(context, view, replicas.at(view.pg)));
  }
  co_await measurements.wait_until_idle();
  on_done();
}

}  // namespace

Task<ListReplicaUsageRequest::Reply> list_replica_usage(PgContext& context, PgTable& pgs) {
  ListReplicaUsageRequest::Reply replicas;
  std::vector<PgView> moving_views;
  for (const PgId pg : context.store.list_pgs()) {
    const PgContents contents = context.store.get_contents(pg);
    const ReplicaState& replica = context.store.get_replica(pg);
    Pg* const state = pgs.find_pg(pg);
    const ActiveMember* const member =
        state ? state->get_membership().get_active_member() : nullptr;
    replicas[pg] = {replica.claims.count_sequences(), contents.usage, contents.upload_bytes,
                    !member || !member->get_context().has_whole_history(), replica.committed};
    replicas[pg].coded_bytes = contents.coded_bytes;
    // While its rows migrate, a replica reports no usage rather than an estimate.
    if (contents.is_estimate)
      replicas[pg] = {.may_be_incomplete = true, .committed = replica.committed};
    if (member != nullptr) add_coding_usage(member->get_context(), contents, replicas[pg]);
    if (member != nullptr && needs_usage_meter(member->get_context())) {
      moving_views.push_back(member->get_context().get_view());
    }
  }
  const Future<> completion;
  Timer timer(context.scheduler);
  timer.start(kUsageMeasurementTimeout, completion.get_callback());
  TaskScope task;
  task.spawn(
      measure_moving_pgs(context, std::move(moving_views), replicas, completion.get_callback()));
  co_await completion;
  task.cancel_all();
  co_return replicas;
}

}  // namespace reckon
