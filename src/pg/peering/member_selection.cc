#include "pg/peering/member_selection.h"

#include "pg/holders/copy_count.h"

namespace reckon {

bool is_selected_member(Pg* pg, const Member& self, MemberSelection selection) {
  if (pg == nullptr || !pg->is_member()) return false;
  Membership& membership = pg->get_membership();
  const std::vector<Member>& members = membership.get_members();
  const PgRecord& record = membership.get_replica().get_record();
  const auto own_position = std::ranges::find(members, self);
  const auto first_complete =
      std::ranges::find_if(members, std::bind_front(has_recorded_history, std::cref(record)));
  switch (selection) {
    case MemberSelection::PrimaryAndFirstComplete:
      return pg->is_primary() || (pg->is_active() && own_position == first_complete);
    case MemberSelection::ThroughFirstComplete:
      return own_position <= first_complete;
    case MemberSelection::PrimaryOrAllComplete:
      if (!pg->is_active()) return false;
      if (membership.get_active_member()->get_context().has_whole_history()) {
        return pg->is_primary() || first_complete != members.begin();
      }
      return pg->is_primary() && first_complete == members.end();
  }
  return false;
}

}  // namespace reckon
