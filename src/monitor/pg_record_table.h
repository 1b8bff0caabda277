#pragma once

#include <map>

#include "protocol/pg_record_messages.h"

namespace reckon {

// The record of every pg, with the transitions that protocol/pg_record_messages.h specifies. Pure
// and deterministic. The caller performs the lease wait of an activation.
class PgRecordTable {
 public:
  // The records of each pool, by pg index.
  using Records = std::map<PoolId, std::vector<PgRecord>>;
  using EncodedRecords = std::map<PoolId, std::vector<std::string>>;

  // Restores the result of get_encoded_records().
  static Result<PgRecordTable> decode_records(EncodedRecords encoded_records);

  // Creates default records for the new pools of `map`, and drops those of deleted pools.
  void update_pools(const ClusterMap& map);

  // Returns null for an unknown pg.
  const PgRecord* find_record(PgId pg) const;
  const Records& get_records() const { return records_; }
  const EncodedRecords& get_encoded_records() const { return encoded_records_; }

  // Returns whether activate_pg() would perform the swap.
  bool can_activate_pg(const ActivatePgRequest& request, const ClusterMap& map) const;

  // These have no effect on an unknown pg, or if a precondition of the request does not hold.
  void activate_pg(const ActivatePgRequest& request, const ClusterMap& map);
  void update_holder(const UpdateHolderRequest& request);

  // Adds `count` to the version of every record.
  void skip_versions(uint64_t count);

 private:
  void encode_record(PgId pg);

  Records records_;
  // Updated with each change, while the record is in the CPU cache, so that a snapshot does not
  // hold the event loop to encode them all (journal/monitor-load.md).
  EncodedRecords encoded_records_;
};

// Returns the members of the activations of `record` that may still serve reads under a lease,
// because `request` does not list them as sealed.
std::vector<Member> list_unsealed_members(const PgRecord& record, const ActivatePgRequest& request);

}  // namespace reckon
