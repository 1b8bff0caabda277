#pragma once

#include "monitor/state/commit_confirmer.h"
#include "protocol/gateway_messages.h"

namespace reckon {

// Serves the keys and buckets to S3 gateways, on the leader.
class GatewayService {
 public:
  GatewayService(const MonitorContext& context, CommitConfirmer& confirmer)
      : context_(context), confirmer_(confirmer) {}

  Task<Result<GetDirectoryRequest::Reply>> handle_request(GetDirectoryRequest request);
  Task<Result<Epoch>> handle_request(UpdateBucketRequest request);

 private:
  const MonitorContext& context_;
  CommitConfirmer& confirmer_;
};

}  // namespace reckon
