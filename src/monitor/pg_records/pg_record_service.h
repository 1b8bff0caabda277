#pragma once

#include "monitor/monitor_context.h"
#include "monitor/pg_records/purge_floor_queue.h"
#include "monitor/state/activation_confirmer.h"
#include "monitor/state/lease_table.h"

namespace reckon {

// Answers the requests of protocol/pg_record_messages.h on the leader.
class PgRecordService {
 public:
  PgRecordService(const MonitorContext& context, const LeaseTable& leases,
                  CommitConfirmer& confirmer, ReturnConfirmer& returns)
      : context_(context),
        leases_(leases),
        returns_(returns),
        activations_(confirmer, returns),
        purge_floors_(context, confirmer) {}

  Task<Result<PgRecord>> handle_request(ReadPgRecordRequest request);
  Task<Result<PgRecord>> handle_request(ActivatePgRequest request);
  Task<Result<PgRecord>> handle_request(UpdateHolderRequest request);

 private:
  Task<Result<PgRecord>> commit_activation(ActivatePgRequest request);
  Result<PgRecord> read_record(PgId pg) const;

  // Returns when no unsealed member can still serve reads in the activation that `request` ends.
  MonotonicTime get_fence_time(const ActivatePgRequest& request) const;

  const MonitorContext& context_;
  const LeaseTable& leases_;
  ReturnConfirmer& returns_;
  ActivationConfirmer activations_;
  PurgeFloorQueue purge_floors_;
};

}  // namespace reckon
