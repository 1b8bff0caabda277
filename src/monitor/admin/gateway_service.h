#pragma once

#include "monitor/admin/change_executor.h"
#include "protocol/gateway_messages.h"

namespace reckon {

// Serves the keys and buckets to S3 gateways, on the leader.
class GatewayService {
 public:
  GatewayService(const MonitorContext& context, ChangeExecutor& changes)
      : context_(context), changes_(changes) {}

  Task<Result<GetDirectoryRequest::Reply>> handle_request(GetDirectoryRequest request);
  Task<Result<Epoch>> handle_request(UpdateBucketRequest request);

 private:
  const MonitorContext& context_;
  ChangeExecutor& changes_;
};

}  // namespace reckon
