#pragma once

// The rules for adding and removing a monitor. Pure. See journal/monitor-membership.md.

#include <optional>
#include <span>

#include "common/result.h"
#include "paxos/options.h"

namespace reckon::paxos {

// Adds monitor `id` at `address`, or removes it if `address` is absent.
struct MemberChange {
  MonitorId id;
  std::optional<Address> address;
};

// Returns `members` after `change`, which are equal if it is already in effect. Fails with
// InvalidArgument.
Result<Members> apply_member_change(const Members& members, const MemberChange& change);

// Fails with Unavailable unless each monitor that is in both `members` and `next_members` is among
// `current_ids`, which vote and have the last change on disk. No intact disk is then ever more than
// one change behind, and no removal leaves a damaged majority.
Result<void> check_remaining_members(const Members& members, const Members& next_members,
                                     std::span<const MonitorId> current_ids);

}  // namespace reckon::paxos
