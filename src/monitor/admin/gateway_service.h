#pragma once

#include "monitor/admin/propagation_service.h"
#include "monitor/state/change_executor.h"

namespace reckon {

// Serves the keys and buckets to S3 gateways, on the leader.
class GatewayService {
 public:
  GatewayService(const MonitorContext& context, ChangeExecutor& changes,
                 PropagationService& propagation)
      : context_(context), changes_(changes), propagation_(propagation) {}

  Task<Result<GetDirectoryRequest::Reply>> handle_request(GetDirectoryRequest request);
  Task<Result<Epoch>> handle_request(UpdateBucketRequest request);
  Task<Result<Epoch>> handle_request(ForgetGatewayRequest request);

 private:
  // Waits until every lease that names an epoch before the committed `epoch` has expired.
  Task<void> wait_for_leases_before(Epoch epoch);

  const MonitorContext& context_;
  ChangeExecutor& changes_;
  PropagationService& propagation_;
  // Drawn by the first request.
  uint64_t leadership_id_ = 0;
  Epoch awaited_epoch_;
  MonotonicTime lease_expiry_time_;
};

}  // namespace reckon
