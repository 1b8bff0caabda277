#include "monitor/liveness/monitor_registration.h"

#include <spdlog/spdlog.h>

#include "protocol/monitor_messages.h"

namespace reckon {
namespace {

// Returns the mount point that the receiver's state has for monitor `id`, or an empty one.
struct GetMountPointRequest {
  static constexpr MessageType kType{762};
  using Reply = MountPoint;

  MonitorId id;
};

void serve_mount_points(const MonitorContext& context) {
  context.messenger.register_handler<GetMountPointRequest>(
      {Role::Monitor}, [&context](GetMountPointRequest request, const auto& responder) {
        const paxos::Members& members = context.replica.get_members();
        const ClusterRecord& record = context.state.get_cluster_record();
        responder.send_reply(members.contains(request.id)
                                 ? record.get_monitor_mount_point(members.at(request.id))
                                 : MountPoint());
      });
}

// Monitors without their disks may be the reason that there is no leader.
Task<Result<void>> check_mount_point_with_peers(const MonitorContext& context) {
  const MonitorOptions& options = context.options;
  for (const MonitorInfo& peer : options.monitors) {
    if (peer.id == options.id) continue;
    const Result<MountPoint> recorded = co_await context.messenger.call(
        {peer.id, peer.address}, GetMountPointRequest{options.id}, {options.probe_timeout});
    if (recorded) RECKON_CO_RETURN_IF_ERROR(check_mount_root(options.mount_point, *recorded));
  }
  co_return {};
}

}  // namespace

Task<void> register_monitor(const MonitorContext& context) {
  const MonitorOptions& options = context.options;
  const LeaderRequest<RegisterMonitorRequest> request{
      {options.id, options.mount_point, options.zone}};
  serve_mount_points(context);
  // A leader of release 0.3 records no root, so the registration is repeated with each leader.
  std::optional<Ballot> accepted_ballot;
  while (true) {
    co_await sleep_for(context.scheduler, options.paxos.tick_interval);
    if (!context.state.get_map()) {
      const Result<void> result = co_await check_mount_point_with_peers(context);
      if (!result) co_return context.scheduler.stop_with_error(result.error());
    }
    const paxos::Status status = context.replica.get_status();
    const std::optional<MonitorId>& leader = status.leader;
    const paxos::Members& members = context.replica.get_members();
    if (!leader || !members.contains(*leader) || status.promised_ballot == accepted_ballot)
      continue;

    const auto reply = co_await context.messenger.call(members.at(*leader), request, {});
    if (has_error_code(reply, ErrorCode::InvalidArgument)) {
      co_return context.scheduler.stop_with_error(reply.error());
    }
    if (!reply || std::holds_alternative<LeaderRedirect>(*reply)) continue;
    if (!std::exchange(accepted_ballot, status.promised_ballot)) {
      spdlog::info("the monitors accepted mount_point={:?}", options.mount_point.path);
    }
  }
}

}  // namespace reckon
