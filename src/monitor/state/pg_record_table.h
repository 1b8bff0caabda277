#pragma once

#include <functional>
#include <map>

#include "map/feature_level.h"
#include "monitor/state/pg_ordinals.h"
#include "protocol/pg_record_messages.h"

namespace reckon {

// Has no effect unless `activation` is still the writable one.
struct PurgeFloorChange {
  static constexpr size_t kVersion1FieldCount = 3;
  PgId pg;
  ActivationId activation;
  Sequence purge_floor = 0;
};

// The record of every pg, with the transitions that protocol/pg_record_messages.h specifies. Pure
// and deterministic. The caller performs the lease wait of an activation.
class PgRecordTable {
 public:
  // The records of each pool, by ordinal.
  using Records = std::map<PoolId, std::vector<PgRecord>>;
  using EncodedRecords = std::map<PoolId, std::vector<Bytes>>;

  // Restores the result of get_encoded_records() under `map`.
  static Result<PgRecordTable> decode_records(EncodedRecords encoded_records,
                                              const ClusterMap& map);

  // Creates default records for the new pools of `map`, and drops those of deleted pools. The
  // children of a split get copies of their parent's record.
  void update_pools(const ClusterMap& map);

  // Returns null for an unknown pg.
  const PgRecord* find_record(PgId pg) const;
  // Returns NotFound if the pool exists, as for a pg that has split, and otherwise PoolNotFound.
  tl::unexpected<Error> make_unknown_pg_error(PgId pg) const;
  const Records& get_records() const { return records_; }
  const EncodedRecords& get_encoded_records() const { return encoded_records_; }

  // Returns whether activate_pg() would perform the swap.
  bool can_activate_pg(const ActivatePgRequest& request, const ClusterMap& map) const;

  // These have no effect on an unknown pg, or if a precondition of the request does not hold.
  void activate_pg(const ActivatePgRequest& request, const ClusterMap& map);
  void update_holder(const UpdateHolderRequest& request);
  void raise_purge_floor(const PurgeFloorChange& change);
  void reset_pg(PgId pg, const ClusterMap& map);

  // Returns a pg whose PgRecord::abandoned_stores has `store_id`.
  std::optional<PgId> find_abandoning_pg(StoreId store_id) const;

  // Requires a known pg.
  void set_record(PgId pg, PgRecord record);

  // Raises every floor to at least that of any PurgeFloorChange that a cold start has lost.
  void restore_purge_floors(FeatureLevel level);

  // Adds `count` to the version of every record.
  void skip_versions(uint64_t count);

 private:
  // Requires a known pg.
  PgRecord& get_record(PgId pg);
  void change_all_records(const std::function<void(PgRecord&)>& change_record);
  void encode_record(PgId pg);
  void index_abandoned_stores(PgId pg);

  PgOrdinals ordinals_;
  Records records_;
  // Updated with each change, while the record is in the CPU cache, so that a snapshot only
  // shares them on the event loop (journal/monitor-load.md).
  EncodedRecords encoded_records_;
  // For each abandoned store, one such pg of each pool.
  std::map<StoreId, std::map<PoolId, PgId>> abandoning_pgs_;
};

// Returns the highest purge floor that the holders and the compared floor allow. It never falls
// within an activation.
Sequence compute_max_purge_floor(const PgRecord& record);

// Returns the members of the activations of `record` that may still serve reads under a lease,
// because `request` does not list them as sealed.
std::vector<Member> list_unsealed_members(const PgRecord& record, const ActivatePgRequest& request);

}  // namespace reckon
