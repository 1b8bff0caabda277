#include "simulation/campaign/seed_run.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "simulation/campaign/fault_context.h"
#include "simulation/campaign/lasting_faults.h"
#include "simulation/campaign/random_options.h"
#include "simulation/campaign/workload.h"
#include "simulation/s3/s3_workload.h"

namespace reckon::simulation {
namespace {

constexpr uint64_t kCodedSeedInterval = 5;
constexpr uint64_t kSplitSeedInterval = 3;

// A run with few kinds of fault repeats each often enough to reach deep states, which a run with
// all kinds rarely does. Each fault appears in proportion to its probability.
std::vector<Fault> draw_enabled_faults(SeededRandom& random) {
  const double fraction = random.draw_element({0.1, 0.25, 0.25, 0.5, 1.0});
  std::vector<Fault> enabled;
  while (enabled.empty()) {
    for (const auto& list_faults :
         {list_process_faults, list_network_faults, list_disk_faults, list_index_faults,
          list_admin_operations, list_key_changes, list_pool_changes, list_monitor_changes}) {
      for (const Fault& fault : list_faults()) {
        if (random.draw_bool(fraction)) {
          enabled.insert(enabled.end(), random.draw_element({1, 1, 4}), fault);
        }
      }
    }
  }
  return enabled;
}

Task<void> inject_faults(FaultContext& context, Duration duration, std::vector<Fault> faults) {
  const Duration mean_interval = duration / context.random.draw_element({8, 20, 20, 50});
  while (true) {
    co_await context.sleep_for(context.random.draw_duration(100ms, 2 * mean_interval));
    if (context.cluster.get_time() >= context.end_time) co_return;
    do {
      const Fault fault = context.random.draw_element(faults);
      ++get_event_counter(fmt::format("simulator_fault_{}", fault.name));
      spdlog::info("fault {}", fault.name);
      context.tasks.spawn(fault.inject(context));
      // A second fault often strikes while the cluster reacts to the first.
      co_await context.sleep_for(context.random.draw_log_uniform_duration(100us, 50ms));
    } while (context.random.draw_bool(0.3));
  }
}

Task<void> supervise_cluster(FaultContext& context) {
  while (true) {
    co_await context.sleep_for(200ms);
    context.budget.release_repaired_damage();
    context.supervisor.restart_stopped_servers();
  }
}

void count_totals(CheckedCluster& cluster) {
  const History& history = cluster.get_history();
  get_event_counter("simulator_operation_ok") += history.count_operations(Outcome::Ok);
  get_event_counter("simulator_operation_not_found") += history.count_operations(Outcome::NotFound);
  get_event_counter("simulator_operation_condition_failed") +=
      history.count_operations(Outcome::ConditionFailed);
  get_event_counter("simulator_operation_refused") += history.count_operations(Outcome::Refused);
  get_event_counter("simulator_operation_unknown") += history.count_operations(Outcome::Unknown);
  get_event_counter("simulator_virtual_second") += cluster.get_time() / 1s;
}

// A creation with an unknown outcome may be executed after the listing of remove_leftovers().
void abort_late_uploads(CheckedCluster& cluster, UploadRecord& uploads) {
  const Duration end_time = cluster.get_time() + 2 * kRequestLifetime;
  cluster.wait_until([&](SimulatedCluster&) {
    return cluster.get_time() < end_time ? check_chunk_collection(cluster) : Result<void>();
  });
  if (check_chunk_collection(cluster)) return;
  SimulatedClient& client = cluster.add_client();
  cluster.wait_until(
      [&](SimulatedCluster&) { return S3Workload::abort_uploads(cluster, client, uploads); });
}

}  // namespace

uint64_t run_seed(uint64_t seed, const SeedOptions& seed_options) {
  SeededRandom random(seed);
  // Only a long run lets requests expire.
  const Duration duration = random.draw_bool(0.05) ? 80s : random.draw_duration(5s, 20s);
  const double durability_check_fraction = random.draw_element({0.01, 0.01, 0.1});
  ClusterOptions options =
      draw_cluster_options(random, seed_options.is_coded || seed % kCodedSeedInterval == 0);
  // Without an id, a node keeps no file of commit times.
  if (seed % 2 == 1) options.node.monotonic_clock_id = "simulated";
  const bool has_splits = seed_options.has_splits || seed % kSplitSeedInterval == 0;
  if (has_splits) draw_split_options(random, options);
  CheckedCluster cluster(random.draw_bits(), options, durability_check_fraction);
  spdlog::info("monitors={} nodes={} zones={} racks={} replicas={} pgs={} code={}",
               options.monitor_count, options.node_count, options.zone_count, options.rack_count,
               options.pool.replica_count, options.pool.pg_count,
               options.pool.coding ? fmt::format("{}", *options.pool.coding->profile) : "none");

  std::optional<S3Workload> s3_workload;
  if (random.draw_bool(0.25)) s3_workload.emplace(cluster, duration, /*bucket_probability=*/0.2);
  const Workload workload(cluster, duration);
  FaultContext context(cluster, duration);
  context.background_tasks.spawn(supervise_cluster(context));
  std::vector<Fault> faults = draw_enabled_faults(context.random);
  if (seed_options.has_deployment_faults) add_deployment_faults(context, faults);
  if (options.pool.coding) add_coding_faults(context, faults);
  if (has_splits) add_split_faults(context, faults);
  context.tasks.spawn(inject_faults(context, duration, std::move(faults)));
  cluster.wait_until([&](SimulatedCluster&) -> Result<void> {
    if (!workload.is_finished() || (s3_workload && !s3_workload->is_finished())) {
      return make_error(ErrorCode::Timeout, "a client operation did not end");
    }
    if (context.tasks.get_task_count() == 0) return {};
    return make_error(ErrorCode::Timeout, "a fault did not end; last admin error: {}",
                      context.last_admin_error);
  });
  spdlog::info("all faults have ended");
  std::optional<UploadRecord> uploads;
  if (s3_workload) {
    // An unacknowledged upload marker can commit until each pg has a writable activation.
    cluster.wait_until(check_convergence);
    cluster.wait_until([&](SimulatedCluster&) { return s3_workload->remove_leftovers(); });
    uploads = s3_workload->get_upload_record();
    s3_workload.reset();
  }
  cluster.check_final_state();
  check_acknowledged_keys(context);
  const Duration collection_deadline = cluster.get_time() + CheckedCluster::kLivenessTimeout;
  if (uploads) abort_late_uploads(cluster, *uploads);
  cluster.wait_until(check_chunk_collection);
  RECKON_ASSERT(cluster.get_time() <= collection_deadline, "liveness: chunks were collected late");
  if (options.pool.coding) cluster.wait_until(check_shard_convergence);
  context.background_tasks.cancel_all();
  const unsigned lasting_fault_count =
      std::max(random.draw_bool(0.4) ? 1U : 0U, seed_options.min_lasting_fault_count);
  for (unsigned index = 0; index < lasting_fault_count; ++index) {
    check_service_during_lasting_faults(cluster, has_splits && random.draw_bool());
    cluster.check_final_state();
  }
  if (random.draw_bool(0.3)) cluster.check_survival_of_maximum_loss();
  count_totals(cluster);
  return cluster.get_fingerprint();
}

}  // namespace reckon::simulation
