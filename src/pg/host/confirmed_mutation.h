#pragma once

// The steps before background work changes or deletes data: a read barrier, then a vote in which
// each member consults its own index. See docs/guarantees.md, "Irreversible actions".

#include <set>

#include "pg/host/pg_host.h"
#include "protocol/confirmation_messages.h"

namespace reckon {

// A VersionCheck that has no view yet.
struct PendingCheck {
  PgId pg;
  // The read barrier covers the key of the first.
  std::vector<ExpectedVersion> versions;
  std::optional<Lifetime> lifetime;
};

// Returns the indexes of the checks that all R members confirm or, for those with a lifetime, for
// which is_expiry_confirmed() holds. Takes at most kMaxVersionCheckCount checks.
Task<std::set<size_t>> confirm_checks(PgHost& host, std::vector<PendingCheck> checks);

struct PendingMutation {
  // Its first version is the existing one of the key of `mutation`.
  PendingCheck check;
  // Gets its request id after the vote.
  Mutation mutation;
};

enum class ConfirmedOutcome : uint8_t { Unconfirmed, Failed, Applied };

// Submits each mutation whose check is confirmed, on the condition that its key still has the
// confirmed version. Only the primary can apply one. A mutation that Failed may still commit.
Task<std::vector<ConfirmedOutcome>> apply_confirmed_mutations(PgHost& host,
                                                              std::vector<PendingMutation> pending);

}  // namespace reckon
