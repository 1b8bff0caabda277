#include "monitor/liveness/monitor_registration.h"

#include <spdlog/spdlog.h>

#include "protocol/monitor_messages.h"

namespace reckon {

Task<void> register_monitor(const MonitorContext& context) {
  const MonitorOptions& options = context.options;
  const LeaderRequest<RegisterMonitorRequest> request{{options.id, options.mount_point}};
  while (true) {
    co_await sleep_for(context.scheduler, options.paxos.tick_interval);
    const std::optional<MonitorId> leader = context.replica.get_status().leader;
    const paxos::Members& members = context.replica.get_members();
    if (!leader || !members.contains(*leader)) continue;

    const auto reply = co_await context.messenger.call(members.at(*leader), request, {});
    if (has_error_code(reply, ErrorCode::InvalidArgument)) {
      co_return context.scheduler.stop_with_error(reply.error());
    }
    if (reply && !std::holds_alternative<LeaderRedirect>(*reply)) break;
  }
  spdlog::info("the monitors accepted mount_point={:?}", options.mount_point.path);
}

}  // namespace reckon
