#include "monitor/monitor_context.h"

#include "common/stored_value.h"

namespace reckon {

paxos::Members make_members(const std::vector<MonitorInfo>& monitors) {
  paxos::Members members;
  for (const MonitorInfo& monitor : monitors) members[monitor.id] = monitor.address;
  return members;
}

Future<Result<Bytes>> MonitorContext::commit_command(const MonitorCommand& command) const {
  Future<Result<Bytes>> result;
  replica.propose(encode_stored(command), result.get_callback());
  return result;
}

bool MonitorContext::has_space_for_periodic_commits() const {
  constexpr uint64_t kMinAvailableBytes = 8 * kMiB;
  return replica.get_disk_space().value_or(DiskSpace{}).available_bytes >= kMinAvailableBytes;
}

Future<Result<void>> MonitorContext::confirm_leadership() const {
  Future<Result<void>> result;
  replica.confirm_leadership(result.get_callback());
  return result;
}

Result<void> MonitorContext::check_recovered() const {
  if (replica.get_status().role != paxos::ReplicaRole::Learner && state.get_map()) return {};
  return make_error(ErrorCode::Unavailable, "monitor {} is recovering", options.id);
}

Address MonitorContext::get_remote_leader_address() const {
  const std::optional<MonitorId> leader = replica.get_leader_hint();
  if (!leader || *leader == options.id) return {};
  // This monitor may not yet have the entry that added the leader.
  const auto member = replica.get_members().find(*leader);
  return member == replica.get_members().end() ? Address() : member->second;
}

}  // namespace reckon
