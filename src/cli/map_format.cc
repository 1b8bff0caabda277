#include "cli/map_format.h"

#include <cmath>

#include "config/quantity.h"
#include "map/pg_layout.h"

namespace reckon {
namespace {

std::string format_pool_pg_count(const PoolInfo& pool) {
  std::string text = fmt::to_string(get_pg_count(pool));
  if (get_target_pg_count(pool) > get_pg_count(pool)) {
    text += fmt::format(" of {}", get_target_pg_count(pool));
  }
  return pool.is_autoscaled ? text + " (auto)" : text;
}

const char* get_pool_state_name(const PoolInfo& pool) {
  if (pool.phase != PoolPhase::Active) return "deleting";
  if (pool.has_reached_quota) return "full";
  return pool.conversion || pool.replica_change ? "converting" : "active";
}

// After the reversal of a decrease, some pgs still have the lower count.
uint32_t get_completed_replica_count(const PoolInfo& pool) {
  return get_target_replica_count(pool) >= pool.replica_count ? get_min_replica_count(pool)
                                                              : pool.replica_count;
}

std::string format_replica_count(const PoolInfo& pool) {
  return pool.replica_change ? fmt::format("{} -> {}", get_completed_replica_count(pool),
                                           pool.replica_change->target_count)
                             : fmt::to_string(pool.replica_count);
}

}  // namespace

double decode_weight(uint32_t weight) { return std::round(1e4 * weight / kUnitWeight) / 1e4; }

std::string format_liveness(NodeLiveness liveness) {
  return fmt::format("{}, {}{}{}", liveness.is_up ? "up" : "down", liveness.is_in ? "in" : "out",
                     liveness.is_lost ? ", lost" : "", liveness.is_slow ? ", slow" : "");
}

Json make_node_json(const ClusterMap& map, const NodeInfo& node) {
  const NodeLiveness liveness = map.get_liveness(node.id);
  return {{"id", node.id.value},
          {"address", node.address},
          {"zone", node.zone.empty() ? Json() : Json(node.zone)},
          {"rack", node.rack},
          {"host", node.host},
          {"weight", decode_weight(node.weight)},
          {"correction", decode_weight(node.correction)},
          {"store_id", fmt::format("{:016x}", node.store_id)},
          {"boot_id", liveness.boot_id.value},
          {"up", liveness.is_up},
          {"in", liveness.is_in},
          {"lost", liveness.is_lost},
          {"slow", liveness.is_slow}};
}

Json make_usage_json(const NodeUsage& usage) {
  return {{"capacity_bytes", usage.capacity_bytes},
          {"used_bytes", usage.used_bytes},
          {"live_bytes", usage.live_bytes},
          {"object_count", usage.object_count},
          {"full", usage.is_full}};
}

std::string format_coding(const PoolCoding& coding) {
  return fmt::format("{} after {} from {}", coding.profile, format_duration(coding.encode_after),
                     format_size(coding.min_coded_size_bytes));
}

Json make_pool_json(const PoolInfo& pool) {
  const std::optional<PoolCoding>& coding = pool.coding;
  return {{"id", pool.id.value},
          {"name", pool.name},
          {"pg_count", get_completed_pg_count(pool)},
          {"target_pg_count", get_target_pg_count(pool)},
          {"autoscale", pool.is_autoscaled},
          {"replica_count", get_completed_replica_count(pool)},
          {"target_replica_count", get_target_replica_count(pool)},
          {"failure_domain", format_failure_domain(pool.failure_domain)},
          {"protected", pool.is_protected},
          {"quota_bytes", pool.quota_bytes > 0 ? Json(pool.quota_bytes) : Json()},
          {"state", get_pool_state_name(pool)},
          {"erasure_code", coding ? Json(fmt::format("{}", coding->profile)) : Json()},
          {"encode_after_s", coding ? Json(coding->encode_after / 1.0s) : Json()},
          {"min_coded_size_bytes", coding ? Json(coding->min_coded_size_bytes) : Json()}};
}

Json make_pool_array(const ClusterMap& map) {
  Json pools = Json::array();
  for (const PoolInfo& pool : map.get_pools()) pools.push_back(make_pool_json(pool));
  return pools;
}

std::vector<TableRow> make_pool_table(std::span<const PoolInfo> pools) {
  std::vector<TableRow> rows{
      {"POOL", "ID", "PGS", "REPLICAS", "FAILURE DOMAIN", "PROTECTED", "QUOTA", "STATE"}};
  const bool has_coded_pool =
      std::ranges::any_of(pools, [](const PoolInfo& pool) { return pool.coding.has_value(); });
  if (has_coded_pool) rows[0].emplace_back("ERASURE CODE");
  for (const PoolInfo& pool : pools) {
    rows.push_back({pool.name, fmt::to_string(pool.id.value), format_pool_pg_count(pool),
                    format_replica_count(pool),
                    std::string(format_failure_domain(pool.failure_domain)),
                    pool.is_protected ? "on" : "off",
                    pool.quota_bytes > 0 ? format_approximate_size(pool.quota_bytes) : "-",
                    get_pool_state_name(pool)});
    if (has_coded_pool) rows.back().push_back(pool.coding ? format_coding(*pool.coding) : "-");
  }
  return rows;
}

void print_pool_table(std::span<const PoolInfo> pools) { print_table(make_pool_table(pools)); }

Json make_pg_summary_json(const PgSummary& summary) {
  Json json{{"total", summary.get_total_count()}, {"unavailable", summary.get_unavailable_count()}};
  for (const PgState state : kPgStates) {
    json[std::string(get_pg_state_name(state))] = summary.get_count(state);
  }
  json["min_copy_count"] = summary.min_copy_count ? Json(*summary.min_copy_count) : Json();
  json["min_spare_shard_count"] =
      summary.min_spare_slot_count ? Json(*summary.min_spare_slot_count) : Json();
  json["misplaced"] = summary.misplaced_pg_count;
  json["needed_nodes"] = make_id_array(summary.needed_nodes);
  return json;
}

std::string format_pg_counts(const PgSummary& summary) {
  std::string text = fmt::format("{} total", summary.get_total_count());
  char separator = ':';
  for (const auto& [state, count] : summary.counts) {
    text += fmt::format("{} {} {}", std::exchange(separator, ','), count, get_pg_state_name(state));
  }
  return text;
}

}  // namespace reckon
