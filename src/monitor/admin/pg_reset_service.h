#pragma once

#include "monitor/state/change_executor.h"
#include "protocol/pg_reset_messages.h"

namespace reckon {

// Reopens lost pgs, on the leader.
class PgResetService {
 public:
  PgResetService(const MonitorContext& context, ChangeExecutor& changes)
      : context_(context), changes_(changes) {}

  Task<Result<Epoch>> handle_request(ResetPgsRequest request);

 private:
  Task<void> wait_for_activations(std::set<PgId> pgs) const;

  const MonitorContext& context_;
  ChangeExecutor& changes_;
};

}  // namespace reckon
