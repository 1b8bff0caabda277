#include "gateway/auth/gateway_confirmation.h"

#include "rpc/access_propagation.h"

namespace reckon::gateway {

Task<Result<void>> wait_for_other_gateways(Services& services, bool may_reduce_access) {
  const Result<PropagationReport> report = co_await wait_for_propagation(
      services.loop, services.leader, {.is_for_gateways_only = true}, services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(report);
  if (report->unconfirmed.is_empty()) {
    if (report->is_complete || !may_reduce_access) co_return {};
    co_return make_error(ErrorCode::Unavailable,
                         "the change is stored, but the monitor leader runs a release before 0.4, "
                         "which cannot tell whether every gateway has it; upgrade the monitors");
  }
  co_return make_error(ErrorCode::Unavailable,
                       "the change is stored, but not confirmed by {}; each may still grant the "
                       "previous access",
                       format_processes(report->unconfirmed));
}

}  // namespace reckon::gateway
