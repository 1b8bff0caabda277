#pragma once

#include "monitor/admin/change_executor.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Creates pools and changes their settings, on the leader.
class PoolAdminService {
 public:
  PoolAdminService(const MonitorContext& context, ChangeExecutor& changes)
      : context_(context), changes_(changes) {}

  Task<Result<PoolInfo>> handle_request(CreatePoolRequest request);
  Task<Result<PoolInfo>> handle_request(UpdatePoolRequest request);

 private:
  const MonitorContext& context_;
  ChangeExecutor& changes_;
};

}  // namespace reckon
