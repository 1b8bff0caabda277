#include "protocol/cluster_status.h"

namespace reckon {

std::string_view get_health_name(Health health) {
  switch (health) {
    case Health::Ok:
      return "ok";
    case Health::Degraded:
      return "degraded";
    case Health::Unavailable:
      return "unavailable";
  }
  return "unknown";
}

std::string_view get_pg_state_name(PgState state) {
  switch (state) {
    case PgState::Healthy:
      return "healthy";
    case PgState::Recovering:
      return "recovering";
    case PgState::Degraded:
      return "degraded";
    case PgState::Peering:
      return "peering";
    case PgState::ReadOnly:
      return "read_only";
    case PgState::Blocked:
      return "blocked";
  }
  return "unknown";
}

std::string_view describe_down_reason(DownReason reason) {
  switch (reason) {
    case DownReason::ProcessExited:
      return "process exited";
    case DownReason::HeartbeatTimeout:
      return "heartbeat timeout";
    case DownReason::PeerReports:
      return "slow or failed exchanges with peers";
    case DownReason::DiskStalled:
      return "disk stalled";
    case DownReason::Stopped:
      return "stopped";
    case DownReason::Isolated:
      return "no network path to or from its peers";
  }
  return "unknown";
}

std::string_view describe_slow_reason(SlowReason reason) {
  switch (reason) {
    case SlowReason::CpuStalls:
      return "frequent waits for a CPU";
    case SlowReason::PeerReports:
      return "slow replies to peers";
  }
  return "unknown";
}

std::string_view describe_link_fault(LinkFault fault) {
  switch (fault) {
    case LinkFault::RelayedByNode:
      return "relayed by another node";
    case LinkFault::RelayedByMonitor:
      return "relayed by a monitor";
    case LinkFault::PeerIsolated:
    case LinkFault::SenderIsolated:
      return "no relay found";
    case LinkFault::PeerSilent:
      return "connected, but no reply";
  }
  return "unknown";
}

std::string format_node_ids(const std::set<NodeId>& node_ids) {
  constexpr size_t kMaxListedCount = 12;
  const size_t listed_count = std::min(node_ids.size(), kMaxListedCount);
  std::string text =
      fmt::format("{} {}", node_ids.size() == 1 ? "node" : "nodes",
                  fmt::join(node_ids.begin(), std::next(node_ids.begin(), listed_count), ", "));
  if (listed_count < node_ids.size()) {
    text += fmt::format(" and {} more", node_ids.size() - listed_count);
  }
  return text;
}

uint64_t PgSummary::get_count(PgState state) const {
  return counts.contains(state) ? counts.at(state) : 0;
}

uint64_t PgSummary::get_total_count() const {
  uint64_t total_count = 0;
  for (const auto& [state, count] : counts) total_count += count;
  return total_count;
}

uint64_t PgSummary::get_unavailable_count() const {
  return get_count(PgState::Peering) + get_count(PgState::ReadOnly) + get_count(PgState::Blocked);
}

}  // namespace reckon
