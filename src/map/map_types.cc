#include "map/map_types.h"

#include <absl/container/flat_hash_set.h>

#include <bit>
#include <set>

#include "map/find_by_id.h"

namespace reckon {
namespace {

Result<void> check_range(std::string_view field, uint64_t value, uint64_t minimum,
                         uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::InvalidArgument, "{} is {}; it must be from {} to {}", field, value,
                    minimum, maximum);
}

Result<void> check_label(std::string_view field, std::string_view label) {
  if (!label.empty() && label.size() <= kMaxLabelSize) return {};
  return make_error(ErrorCode::InvalidArgument, "{} has {} bytes; it must have 1 to {}", field,
                    label.size(), kMaxLabelSize);
}

Result<void> validate_split(const PoolInfo& pool) {
  RECKON_RETURN_IF_ERROR(check_range("target split depth", pool.target_split_depth,
                                     uint64_t{pool.split_depth} + pool.is_splitting(),
                                     std::countr_zero(kMaxPgCount)));
  const uint64_t parent_count = uint64_t{pool.pg_count} << pool.split_depth;
  RECKON_RETURN_IF_ERROR(check_range("split cursor", pool.split_cursor, 0, parent_count - 1));
  return check_range("split limit", pool.split_limit, pool.split_cursor, parent_count);
}

Result<void> validate_pool(const PoolInfo& pool) {
  RECKON_RETURN_IF_ERROR(check_label("pool name", pool.name));
  RECKON_RETURN_IF_ERROR(check_range("replica count", pool.replica_count, 1, kMaxReplicaCount));
  if (!std::has_single_bit(pool.pg_count)) {
    return make_error(ErrorCode::InvalidArgument, "pg count is {}; it must be a power of two",
                      pool.pg_count);
  }
  RECKON_RETURN_IF_ERROR(validate_split(pool));
  if (const std::optional<ReplicaCountChange>& change = pool.replica_change) {
    for (const uint32_t count : {change->next_count, change->target_count}) {
      RECKON_RETURN_IF_ERROR(check_range("replica count", count, 1, kMaxReplicaCount));
    }
  }
  RECKON_RETURN_IF_ERROR(check_range("pool phase", static_cast<uint64_t>(pool.phase), 0,
                                     static_cast<uint64_t>(PoolPhase::Fencing)));
  const FailureDomain max_domain =
      std::max(pool.failure_domain, pool.conversion.value_or(DomainConversion{}).former_domain);
  return check_range("failure domain", static_cast<uint64_t>(max_domain), 0,
                     static_cast<uint64_t>(FailureDomain::Zone));
}

Result<void> validate_pools(const std::vector<PoolInfo>& pools, PoolId next_pool_id) {
  RECKON_RETURN_IF_ERROR(check_range("pool count", pools.size(), 0, kMaxPoolCount));
  RECKON_RETURN_IF_ERROR(check_range("next pool id", next_pool_id.value, 1, UINT32_MAX));
  // It must not grow: after a failed allocation, it could not be destroyed.
  absl::flat_hash_set<std::string_view> names(2 * pools.size());
  uint64_t total_pg_count = 0;
  uint64_t previous_id = 0;
  for (const PoolInfo& pool : pools) {
    RECKON_RETURN_IF_ERROR(validate_pool(pool));
    RECKON_RETURN_IF_ERROR(
        check_range("pool id", pool.id.value, previous_id + 1, next_pool_id.value - 1));
    if (!names.insert(pool.name).second) {
      return make_error(ErrorCode::AlreadyExists, "pool {:?} already exists", pool.name);
    }
    previous_id = pool.id.value;
    total_pg_count += uint64_t{pool.pg_count} << pool.target_split_depth;
  }
  return check_range("the pg count of all pools", total_pg_count, 0, kMaxPgCount);
}

Result<void> validate_monitors(const std::vector<MonitorInfo>& monitors) {
  RECKON_RETURN_IF_ERROR(check_range("monitor count", monitors.size(), 0, kMaxMonitorCount));
  std::set<MonitorId> ids;
  for (const MonitorInfo& monitor : monitors) {
    RECKON_RETURN_IF_ERROR(check_label("monitor address", monitor.address));
    if (!ids.insert(monitor.id).second) {
      return make_error(ErrorCode::InvalidArgument, "monitor id {} appears twice", monitor.id);
    }
  }
  return {};
}

}  // namespace

std::string_view format_failure_domain(FailureDomain domain) {
  if (domain == FailureDomain::Zone) return "zone";
  return domain == FailureDomain::Rack ? "rack" : "host";
}

bool MapSettings::is_pool_deleted(PoolId id) const {
  const auto next_range = skipped_pool_ids.upper_bound(id);
  const bool is_skipped =
      next_range != skipped_pool_ids.begin() && id < std::prev(next_range)->second;
  return id < next_pool_id && !is_skipped && find_by_id(std::span(pools), id) == nullptr;
}

Result<void> validate_zone(std::string_view zone) {
  return zone.empty() ? Result<void>() : check_label("zone name", zone);
}

Result<void> validate_node(const NodeInfo& node) {
  RECKON_RETURN_IF_ERROR(check_range("node id", node.id.value, 0, kMaxNodeId.value));
  RECKON_RETURN_IF_ERROR(check_label("node address", node.address));
  RECKON_RETURN_IF_ERROR(validate_zone(node.zone));
  RECKON_RETURN_IF_ERROR(check_label("rack name", node.rack));
  RECKON_RETURN_IF_ERROR(check_label("host name", node.host));
  return check_range("weight correction", node.correction, kMinCorrection, kMaxCorrection);
}

Result<void> validate_settings(const MapSettings& settings) {
  RECKON_RETURN_IF_ERROR(validate_monitors(settings.monitors));
  for (const PoolInfo& pool : settings.pools) {
    RECKON_RETURN_IF_ERROR(check_range("minimum client level", settings.min_client_level,
                                       pool.get_client_level(), UINT32_MAX));
  }
  return validate_pools(settings.pools, settings.next_pool_id);
}

Result<void> check_supports_coding(const MapSettings& settings) {
  if (settings.feature_level >= kRelease05FeatureLevel) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "erasure coding needs feature level {}, but the cluster has {}; upgrade every "
                    "daemon and run `reckon cluster finalize` first",
                    kRelease05FeatureLevel, settings.feature_level);
}

}  // namespace reckon
