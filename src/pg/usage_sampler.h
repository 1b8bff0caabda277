#pragma once

#include "pg/pg_table.h"
#include "protocol/quota_messages.h"

namespace reckon {

// Reports to the monitor leader what the pgs of pools with a quota hold.
//
// The collection of chunks waits for members that lack the history. Meanwhile only the chunks of
// objects and open uploads count, and a scan of the index measures the latter.
class UsageSampler {
 public:
  UsageSampler(PgContext& context, PgTable& pgs);

 private:
  // Returns the activations, in pools with a quota, in which this store has the whole history.
  std::vector<const ActivationContext*> list_complete_activations() const;
  SampleUsageRequest::Reply sample_pools() const;
  SamplePgUsageRequest::Reply sample_pgs();
  // Returns whether the pg's collection waits, or may not yet have caught up.
  bool track_collection_delay(const ActivationContext& active);
  // `upload_bytes` is PgContents::upload_bytes of the pgs to measure.
  Task<void> measure_uncollected_bytes(std::map<PgId, uint64_t> upload_bytes);
  Task<void> visit_keys(PoolId pool, std::string prefix, Callback<IndexedObject> visit_key);

  PgContext& context_;
  PgTable& pgs_;
  // The pgs whose collection is delayed, and the time by which it will have caught up.
  std::map<PgId, MonotonicTime> collection_deadlines_;
  // The result of the last measurement.
  std::map<PgId, uint64_t> uncollected_bytes_;
  TaskScope measurement_task_;
};

}  // namespace reckon
