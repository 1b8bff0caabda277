#include "simulation/checks/checked_cluster.h"

#include "common/event_counter.h"
#include "map/placement_warnings.h"
#include "simulation/checks/state_dump.h"

namespace reckon::simulation {
namespace {

// How long a primary may still consider a member full that has regained space. A store
// measures its space every second, and a primary probes each member in turn within 500 ms.
constexpr Duration kStaleNoSpaceTimeout = 5s;
constexpr Duration kCheckInterval = 200ms;
constexpr uint64_t kRoundsPerClaimCheck = 5;

// Counts the values of `label` among the nodes that are in.
size_t count_domains(SimulatedCluster& cluster, std::string NodeOptions::* label) {
  const MapPointer map = cluster.get_latest_map();
  std::set<std::string> domains;
  for (const NodeInfo& node : map->get_nodes()) {
    if (node.weight > 0 && map->get_liveness(node.id).is_in) {
      domains.insert(cluster.get_node(node.id).get_options().*label);
    }
  }
  return domains.size();
}

// Returns a part of each warning that a converged cluster must report. A fault can remove the last
// node of a rack or zone for good, which leaves one warning for each replica count above the number
// of those domains.
std::set<std::string> list_expected_warnings(SimulatedCluster& cluster) {
  const MapPointer map = cluster.get_latest_map();
  std::set<std::string> warnings;
  for (const PoolInfo& pool : map->get_pools()) {
    const bool spans_zones = pool.failure_domain == FailureDomain::Zone;
    const size_t domain_count =
        count_domains(cluster, spans_zones ? &NodeOptions::zone : &NodeOptions::rack);
    if (pool.failure_domain == FailureDomain::Host || pool.replica_count <= domain_count) continue;
    warnings.insert(fmt::format(" {} replicas in only {} {}", pool.replica_count, domain_count,
                                spans_zones ? "zone" : "rack"));
  }
  return warnings;
}

Result<void> check_reported_health(SimulatedCluster& cluster) {
  Result<ClusterStatus> status = cluster.wait_for(cluster.call_admin(GetStatusRequest{}));
  RECKON_RETURN_IF_ERROR(status);
  // Simulated pools have few pgs on purpose.
  std::erase(status->warnings, describe_undersized_pools(*cluster.get_latest_map()));
  const std::set<std::string> expected_warnings = list_expected_warnings(cluster);
  const Health expected_health = expected_warnings.empty() ? Health::Ok : Health::Degraded;
  if (status->health == expected_health &&
      std::ranges::equal(status->warnings, expected_warnings,
                         [](std::string_view warning, std::string_view part) {
                           return warning.find(part) != std::string_view::npos;
                         }))
    return {};
  return make_error(ErrorCode::Unavailable, "the monitors report health {}: {}",
                    get_health_name(status->health), fmt::join(status->warnings, "; "));
}

}  // namespace

CheckedCluster::CheckedCluster(uint64_t seed, ClusterOptions options,
                               double durability_check_fraction)
    : SimulatedCluster(seed, std::move(options)),
      map_checker_(*this),
      quorum_checker_(*this),
      log_checker_(*this, map_checker_, durability_check_fraction),
      history_(*this) {
  start();
  run_periodic_checks(0);
  wait_until(check_convergence);
}

void CheckedCluster::wait_until(const std::function<Result<void>(SimulatedCluster&)>& condition) {
  const Duration deadline = get_time() + kLivenessTimeout;
  for (Result<void> result = condition(*this); !result; result = condition(*this)) {
    if (get_time() >= deadline) log_cluster_state(*this);
    RECKON_ASSERT(get_time() < deadline, "liveness: {}", result.error().message);
    run_for(kCheckInterval);
  }
}

void CheckedCluster::check_final_state() {
  history_.check_operations();
  wait_until(check_shard_convergence);
  wait_until(check_reported_health);
  wait_until(check_all_disks);
  SimulatedClient& client = add_client();
  read_all_keys(client);
  write_all_pgs(client);
  log_checker_.check_claims();
  history_.check_operations();
}

void CheckedCluster::check_survival_of_maximum_loss() {
  const PgId pg = locate_key("any");
  const uint32_t replica_count = get_replica_count(*get_latest_map(), pg);
  wait_until(check_shard_convergence);
  ReplicaSet lost_nodes = get_replica_set(pg);
  lost_nodes.erase(lost_nodes.begin() + get_random().draw_integer(0, replica_count - 1));
  if (get_latest_map()->find_pool(pg.pool)->failure_domain == FailureDomain::Zone &&
      !lost_nodes.empty() && count_domains(*this, &NodeOptions::zone) >= replica_count) {
    if (get_options().pool.coding) lost_nodes.resize(1);
    const std::string& zone = get_node(lost_nodes.front()).get_options().zone;
    for (SimulatedNode& node : get_nodes()) {
      if (node.get_options().zone == zone && node.get_id() != lost_nodes.front()) {
        lost_nodes.push_back(node.get_id());
      }
    }
    RECKON_COUNT_EVENT("simulator_zone_lost");
  }
  for (const NodeId id : lost_nodes) get_node(id).crash(CrashMode::PowerLoss);
  const size_t monitor_count = get_options().monitor_count;
  const size_t first_index = get_random().draw_integer(0, monitor_count - 1);
  for (size_t index = first_index; index < first_index + monitor_count / 2; ++index) {
    get_monitors()[index % monitor_count].crash(CrashMode::PowerLoss);
  }
  SimulatedClient& client = get_clients().front();
  read_all_keys(client);
  wait_until([&](SimulatedCluster&) -> Result<void> {
    for (const NodeId id : lost_nodes) {
      if (get_latest_map()->get_liveness(id).is_up) {
        return make_error(ErrorCode::Unavailable, "node{} is still up", id);
      }
    }
    return {};
  });
  if (get_replica_set(pg).size() == replica_count) {
    write_all_pgs(client);
  }
  read_all_keys(client);
  history_.check_operations();
}

void CheckedCluster::run_periodic_checks(uint64_t round_number) {
  log_checker_.collect_commits();
  if (checks_claims_periodically_ && round_number % kRoundsPerClaimCheck == 0) {
    log_checker_.check_claims();
  }
  schedule_event(kCheckInterval, [=, this] { run_periodic_checks(round_number + 1); });
}

void CheckedCluster::read_all_keys(SimulatedClient& client) {
  for (const ObjectName& name : history_.list_names()) {
    if (!get_latest_map()->find_pool(name.pool)) continue;
    const Result<Object> object = wait_for(history_.get_object(client, name));
    RECKON_ASSERT(object || object.error().code == ErrorCode::NotFound,
                  "liveness: the final read of key {} failed: {}", name.key,
                  object.error().message);
  }
  const Result<ListPage> page = wait_for(history_.list_objects(client, get_options().pool.name));
  RECKON_ASSERT(page, "liveness: the final listing failed: {}", page.error().message);
}

void CheckedCluster::write_all_pgs(SimulatedClient& client) {
  std::set<PgId> written_pgs;
  const uint32_t pg_count = get_pg_count(*get_latest_map()->find_pool(get_options().pool.name));
  for (int number = 0; written_pgs.size() < pg_count; ++number) {
    const ObjectName name{fmt::format("final/{}", number), get_options().pool.name};
    if (!written_pgs.insert(locate_key(name.key)).second) continue;
    const Duration deadline = get_time() + kStaleNoSpaceTimeout;
    Result<Version> version = wait_for(history_.put_object(client, name));
    while (has_error_code(version, ErrorCode::NoSpace) && get_time() < deadline) {
      run_for(kCheckInterval);
      version = wait_for(history_.put_object(client, name));
    }
    RECKON_ASSERT(version, "liveness: the final put to pg {} failed: {}", locate_key(name.key),
                  version.error().message);
  }
}

}  // namespace reckon::simulation
