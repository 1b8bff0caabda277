#include "pg/host/confirmed_mutation.h"

#include "pg/context/expiry_rules.h"
#include "pg/holders/version_confirmation.h"

namespace reckon {
namespace {

bool is_unanimous(VoteCounts votes) {
  return votes.member_count > 0 && votes.confirmed_count == votes.member_count;
}

}  // namespace

Task<std::set<size_t>> confirm_checks(PgHost& host, std::vector<PendingCheck> checks) {
  PgContext& context = host.get_context();
  std::vector<Future<Result<PgView>>> barriers(checks.size());
  for (size_t index = 0; index < checks.size(); ++index) {
    host.pass_read_barrier(checks[index].pg, checks[index].versions.front().key,
                           make_deferred_callback(context.scheduler, barriers[index]));
  }
  std::vector<VersionCheck> version_checks;
  version_checks.reserve(checks.size());
  for (size_t index = 0; index < checks.size(); ++index) {
    // The default view has no member to confirm it.
    PgView view = (co_await barriers[index]).value_or(PgView());
    version_checks.push_back(
        {std::move(view), std::move(checks[index].versions), checks[index].lifetime});
  }
  const std::vector<VoteCounts> votes = co_await count_votes(context, std::move(version_checks));
  std::set<size_t> confirmed_indexes;
  for (size_t index = 0; index < checks.size(); ++index) {
    if (checks[index].lifetime ? is_expiry_confirmed(votes[index]) : is_unanimous(votes[index])) {
      confirmed_indexes.insert(index);
    }
  }
  co_return confirmed_indexes;
}

Task<std::vector<ConfirmedOutcome>> apply_confirmed_mutations(
    PgHost& host, std::vector<PendingMutation> pending) {
  PgContext& context = host.get_context();
  std::vector<PendingCheck> checks(pending.size());
  std::ranges::transform(pending, checks.begin(), &PendingMutation::check);
  const std::set<size_t> confirmed_indexes = co_await confirm_checks(host, std::move(checks));

  std::map<size_t, Future<Result<MutationResult>>> results;
  for (const size_t index : confirmed_indexes) {
    auto& [check, mutation] = pending[index];
    const ObjectVersion version = check.versions.front().version;
    mutation.request_id = context.make_request_id();
    mutation.conditions.push_back({.kind = ConditionKind::HasVersion, .version = version});
    host.mutate_object(check.pg, std::move(mutation),
                       make_deferred_callback(context.scheduler, results[index]));
  }
  std::vector outcomes(pending.size(), ConfirmedOutcome::Unconfirmed);
  for (const auto& [index, future] : results) {
    const Result<MutationResult> result = co_await future;
    const bool is_applied = result && result->outcome == MutationOutcome::Applied;
    outcomes[index] = is_applied ? ConfirmedOutcome::Applied : ConfirmedOutcome::Failed;
  }
  co_return outcomes;
}

}  // namespace reckon
