#include "pg/context/peering_pacer.h"

#include "map/find_by_id.h"
#include "map/pg_layout.h"

namespace reckon {
namespace {

// With the default `idle_peering_interval`, 1,500 pgs at once and 6,000 a second.
constexpr std::chrono::duration<double> kMaxEagerBacklog = 1500ms;
constexpr double kEagerRateFactor = 6;
// Empty pgs peer at half the rate of idle ones.
constexpr int kEmptyPgIntervalFactor = 2;

int64_t count_pgs(const ClusterMap& map) {
  int64_t count = 0;
  for (const PoolInfo& pool : map.get_pools()) count += get_pg_count(pool);
  return count;
}

double get_serving_weight(const ClusterMap& map, NodeId id) {
  const StrawNode* const node = find_by_id(map.get_straw_table().get_nodes(), id);
  return node != nullptr && map.is_eligible(id, Eligibility::UpAndIn)
             ? static_cast<double>(node->weight)
             : 0;
}

double count_replicas(const ClusterMap& map) {
  double count = 0;
  for (const PoolInfo& pool : map.get_pools()) {
    count += static_cast<double>(get_pg_count(pool)) * pool.replica_count;
  }
  return count;
}

double estimate_moved_share(const ClusterMap& previous_map, const ClusterMap& map) {
  double total_weight = 0;
  double moved_weight = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    const double previous_weight = get_serving_weight(previous_map, node.id);
    const double weight = get_serving_weight(map, node.id);
    const bool has_restarted =
        previous_map.get_liveness(node.id).boot_id != map.get_liveness(node.id).boot_id;
    total_weight += std::max(previous_weight, weight);
    moved_weight +=
        has_restarted ? std::max(previous_weight, weight) : std::abs(weight - previous_weight);
  }
  return moved_weight == 0 ? 0 : moved_weight / total_weight;
}

// Each split adds one pg, and two pgs peer.
double count_new_children(const ClusterMap& previous_map, const ClusterMap& map) {
  if (map.get_shared_settings() == previous_map.get_shared_settings()) return 0;
  double count = 0;
  for (const PoolInfo& pool : map.get_pools()) {
    const PoolInfo* const previous_pool = previous_map.find_pool(pool.id);
    if (previous_pool == nullptr) continue;
    count +=
        2 * std::max(0.0, static_cast<double>(get_pg_count(pool)) - get_pg_count(*previous_pool));
  }
  return count;
}

}  // namespace

void PeeringPacer::advance_map(const MapPointer& map) {
  const MapPointer previous_map = std::exchange(map_, map);
  if (!previous_map || previous_map->get_shared_settings() != map->get_shared_settings()) {
    pg_count_ = count_pgs(*map);
    replica_count_ = count_replicas(*map);
  }
  if (!previous_map) return;
  const MonotonicTime now = scheduler_.get_time();
  const double moved_count = replica_count_ * estimate_moved_share(*previous_map, *map);
  add_moved_pgs(moved_count);
  backlog_ -= std::min<decltype(backlog_)>(
      backlog_, kEagerRateFactor * (now - std::exchange(backlog_time_, now)));
  backlog_ +=
      (moved_count + count_new_children(*previous_map, *map)) * options_.idle_peering_interval;
  allows_eager_peering_ = backlog_ <= kMaxEagerBacklog;
}

void PeeringPacer::record_power_on(const ClusterMap& map) {
  pacing_end_time_ = scheduler_.get_time() + count_pgs(map) * options_.idle_peering_interval;
}

void PeeringPacer::add_moved_pgs(double count) {
  if (count == 0) return;
  const MonotonicTime now = scheduler_.get_time();
  const std::chrono::duration<double> duration =
      std::max(pacing_end_time_, now) - now + count * options_.idle_peering_interval;
  pacing_end_time_ =
      now + std::chrono::duration_cast<Duration>(std::min<std::chrono::duration<double>>(
                duration, pg_count_ * options_.idle_peering_interval));
}

Duration PeeringPacer::draw_empty_pg_delay() {
  const MonotonicTime now = scheduler_.get_time();
  if (pacing_end_time_ <= now + options_.max_idle_peering_delay) return 0s;
  return options_.max_idle_peering_delay +
         draw_duration(kEmptyPgIntervalFactor * (pacing_end_time_ - now));
}

}  // namespace reckon
