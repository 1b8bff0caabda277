#include "monitor/slots/coding_rules.h"

#include "erasure/profile.h"
#include "map/pg_layout.h"
#include "map/slot_placer.h"

namespace reckon {
namespace {

Result<void> check_can_enable_coding(const ClusterMap& map, const PoolInfo& pool,
                                     const CodingChange& change) {
  RECKON_RETURN_IF_ERROR(check_supports_coding(map.get_settings()));
  if (!change.profile) {
    return make_error(ErrorCode::InvalidArgument,
                      "pool {:?} has no erasure code; pass --erasure-code too", pool.name);
  }
  RECKON_RETURN_IF_ERROR(check_erasure_profile(*change.profile, get_max_replica_count(pool)));
  RECKON_RETURN_IF_ERROR(check_erasure_profile(*change.profile, get_target_replica_count(pool)));
  return SlotPlacer(map, pool.failure_domain, *change.profile).check_profile_fits();
}

}  // namespace

Result<PoolCoding> apply_coding_change(const ClusterMap& map, const PoolInfo& pool,
                                       const CodingChange& change) {
  if (!pool.coding) RECKON_RETURN_IF_ERROR(check_can_enable_coding(map, pool, change));
  PoolCoding coding = pool.coding ? *pool.coding : PoolCoding{*change.profile};
  if (change.profile.value_or(coding.profile) != coding.profile) {
    return make_error(ErrorCode::InvalidArgument,
                      "pool {:?} may have shards of erasure code {}, so that cannot change; create "
                      "a pool with --erasure-code {} and copy the objects",
                      pool.name, coding.profile, *change.profile);
  }
  coding.encode_after = change.encode_after.value_or(coding.encode_after);
  coding.min_coded_size_bytes = change.min_coded_size_bytes.value_or(coding.min_coded_size_bytes);
  if (coding.encode_after < 0s || coding.encode_after > PoolCoding::kMaxEncodeAfter) {
    return make_error(ErrorCode::InvalidArgument, "--encode-after must be from 0 to {}d",
                      PoolCoding::kMaxEncodeAfter / 24h);
  }
  if (coding.min_coded_size_bytes == 0) {
    return make_error(ErrorCode::InvalidArgument, "--min-coded-size must be at least 1 byte");
  }
  return coding;
}

}  // namespace reckon
