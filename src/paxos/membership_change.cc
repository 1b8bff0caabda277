#include "paxos/membership_change.h"

#include <algorithm>

namespace reckon::paxos {
namespace {

constexpr size_t kMinMemberCount = 3;

Result<Members> add_member(Members members, MonitorId id, const Address& address) {
  for (const auto& [other_id, other_address] : members) {
    if ((other_id == id) == (other_address == address)) continue;
    return make_error(ErrorCode::InvalidArgument, "monitor {} already has the address {}", other_id,
                      other_address);
  }
  members.emplace(id, address);
  return members;
}

}  // namespace

Result<Members> apply_member_change(const Members& members, const MemberChange& change) {
  if (change.id.value >= kMaxMemberCount) {
    return make_error(ErrorCode::InvalidArgument, "a monitor id is from 0 to {}, not {}",
                      kMaxMemberCount - 1, change.id);
  }
  Result<Members> next_members = members;
  if (change.address) {
    next_members = add_member(members, change.id, *change.address);
  } else {
    next_members->erase(change.id);
  }
  if (next_members && std::min(members.size(), next_members->size()) < kMinMemberCount) {
    return make_error(ErrorCode::InvalidArgument,
                      "the monitor count can change only between {} and {}, not from {} to {}",
                      kMinMemberCount, kMaxMemberCount, members.size(), next_members->size());
  }
  return next_members;
}

Result<void> check_remaining_members(const Members& members, const Members& next_members,
                                     std::span<const MonitorId> current_ids) {
  for (const auto& [id, address] : members) {
    if (!next_members.contains(id) || std::ranges::count(current_ids, id) > 0) continue;
    return make_error(ErrorCode::Unavailable,
                      "monitor {} at {} does not vote or lags behind; start or replace it", id,
                      address);
  }
  return {};
}

}  // namespace reckon::paxos
