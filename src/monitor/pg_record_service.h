#pragma once

#include "monitor/lease_table.h"
#include "monitor/monitor_context.h"

namespace reckon {

// Answers the requests of protocol/pg_record_messages.h on the leader.
class PgRecordService {
 public:
  PgRecordService(const MonitorContext& context, const LeaseTable& leases)
      : context_(context), leases_(leases) {}

  Task<Result<PgRecord>> handle_request(ReadPgRecordRequest request);
  Task<Result<PgRecord>> handle_request(ActivatePgRequest request);
  Task<Result<PgRecord>> handle_request(UpdateHolderRequest request);

 private:
  Result<PgRecord> read_record(PgId pg) const;
  Task<Result<PgRecord>> change_record(PgId pg, MonitorCommand command);

  // Returns when no unsealed member can still serve reads in the activation that `request` ends.
  MonotonicTime get_fence_time(const ActivatePgRequest& request) const;

  const MonitorContext& context_;
  const LeaseTable& leases_;
};

}  // namespace reckon
