#pragma once

#include "monitor/pools/quota_enforcer.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Creates pools, changes their settings and enforces their quotas, on the leader.
class PoolAdminService {
 public:
  PoolAdminService(const MonitorContext& context, ChangeExecutor& changes)
      : context_(context), changes_(changes), quotas_(context, changes) {}

  Task<Result<PoolInfo>> handle_request(CreatePoolRequest request);
  Task<Result<PoolInfo>> handle_request(UpdatePoolRequest request);

  const QuotaEnforcer& get_quotas() const { return quotas_; }

 private:
  const MonitorContext& context_;
  ChangeExecutor& changes_;
  QuotaEnforcer quotas_;
};

}  // namespace reckon
