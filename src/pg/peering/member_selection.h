#pragma once

// Selects the members of a pg that do a kind of background work. The primary alone does not
// suffice: a substitute or a full store can be the primary, and lack the older versions.

#include "pg/peering/pg.h"

namespace reckon {

// A member is complete if the pg record shows that it has the whole history.
enum class MemberSelection : uint8_t {
  // For work that needs every key, and that the primary can also start from its own writes.
  PrimaryAndFirstComplete,
  // For work on single keys. It selects every member while none is complete.
  ThroughFirstComplete,
  // For reports, which must not depend on one further member. It selects the primary if that is
  // complete or no member is, and otherwise each member whose store has the whole history.
  PrimaryOrAllComplete,
};

// Returns whether `selection` includes `self` in `pg`, which may be null. Does not call the store,
// except for PrimaryOrAllComplete.
bool is_selected_member(Pg* pg, const Member& self, MemberSelection selection);

}  // namespace reckon
