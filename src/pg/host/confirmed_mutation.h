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
  // The read barrier covers the key of the first, or all keys if there is none.
  std::vector<ExpectedVersion> versions;
  std::optional<Lifetime> lifetime;
  std::optional<CodingCheck> coding;
  // If set, only the members of this writable activation vote, and only it executes the mutation.
  std::optional<ActivationId> activation;
};

// Returns null unless this node serves the writable activation `id` of `pg`.
ActiveMember* find_writable_member(const PgHost& host, PgId pg, ActivationId id);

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

// Submits each mutation, whose check has been confirmed, on the condition that its key still has
// the confirmed version or sequence number. Only the primary can apply one. A mutation that Failed
// may still commit, but only if its activation has ended.
Task<std::vector<ConfirmedOutcome>> submit_confirmed_mutations(
    PgHost& host, std::vector<PendingMutation> confirmed);

// Runs confirm_checks(), and then submit_confirmed_mutations().
Task<std::vector<ConfirmedOutcome>> apply_confirmed_mutations(PgHost& host,
                                                              std::vector<PendingMutation> pending);

}  // namespace reckon
