#pragma once

#include "pg/peering/pg_table.h"
#include "pg/usage/moving_usage_meter.h"
#include "protocol/quota_messages.h"
#include "runtime/task_window.h"

namespace reckon {

// Reports to the monitor leader what the pgs of pools with a quota hold.
//
// The collection of chunks from before an activation waits for members that lack the history.
// Meanwhile those do not count, and a scan of the index tells them from the chunks of open uploads.
class UsageSampler {
 public:
  UsageSampler(PgContext& context, PgTable& pgs);

 private:
  struct SampledPg {
    ActivationId activation;
    // The objects and chunks of the activation's first sample. Any others can be collected.
    std::optional<uint64_t> initial_bytes;
    // Set while no member has the whole history.
    std::unique_ptr<MovingUsageMeter> meter;
  };

  // Returns the activations, in pools with a quota, whose usage this node reports.
  std::vector<const ActivationContext*> list_activations(
      const std::set<PoolId>& pending_pools) const;
  // Omits a pg whose first measurement is running. The leader keeps its last sample.
  SamplePgUsageRequest::Reply sample_pgs(const SamplePgUsageRequest& request);
  std::optional<PgSizes> find_sizes(PgId pg) const;
  // Returns whether the pg's collection waits, or may not yet have caught up.
  bool track_collection_delay(const ActivationContext& active);
  // `upload_bytes` is PgContents::upload_bytes of the pgs to measure.
  Task<void> measure_uncollected_bytes(std::map<PgId, uint64_t> upload_bytes);
  // Returns the size of their chunks.
  Task<uint64_t> measure_open_uploads(PgId pg);
  Task<void> answer_holder_requests(PgId pg);
  Task<void> visit_keys(KeyScanRequest request, Callback<IndexedObject> visit_key);

  PgContext& context_;
  PgTable& pgs_;
  std::map<PgId, SampledPg> sampled_pgs_;
  // The pgs whose collection is delayed, and the time by which it will have caught up.
  std::map<PgId, MonotonicTime> collection_deadlines_;
  // The result of the last measurement.
  std::map<PgId, uint64_t> uncollected_bytes_;
  // The requests for one pg share a scan.
  std::map<PgId, std::vector<Responder<ReadHolderUsageRequest::Reply>>> holder_requests_;
  TaskWindow holder_scans_;
  TaskScope measurement_task_;
  TaskScope holder_tasks_;
};

}  // namespace reckon
