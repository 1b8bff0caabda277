#include "pg/host/confirmed_mutation.h"

#include "pg/context/expiry_rules.h"
#include "pg/holders/version_confirmation.h"

namespace reckon {
namespace {

bool is_unanimous(VoteCounts votes) {
  return votes.member_count > 0 && votes.confirmed_count == votes.member_count;
}

Condition make_condition(const ExpectedVersion& expected) {
  if (expected.sequence != 0) {
    return {.kind = ConditionKind::HasSequence, .version = ObjectVersion{expected.sequence}};
  }
  return {.kind = ConditionKind::HasVersion, .version = expected.version};
}

}  // namespace

ActiveMember* find_writable_member(const PgHost& host, PgId pg, ActivationId id) {
  Pg* const state = host.find_pg(pg);
  ActiveMember* const member = state ? state->get_membership().get_active_member() : nullptr;
  const bool is_match =
      member && member->is_writable() && member->get_context().activation.id == id;
  return is_match ? member : nullptr;
}

Task<std::set<size_t>> confirm_checks(PgHost& host, std::vector<PendingCheck> checks) {
  PgContext& context = host.get_context();
  std::vector<Future<Result<PgView>>> barriers(checks.size());
  for (size_t index = 0; index < checks.size(); ++index) {
    const std::vector<ExpectedVersion>& versions = checks[index].versions;
    host.pass_read_barrier(checks[index].pg,
                           versions.empty() ? std::string(kAllKeys) : versions.front().key,
                           make_deferred_callback(context.scheduler, barriers[index]));
  }
  std::vector<VersionCheck> version_checks;
  version_checks.reserve(checks.size());
  for (size_t index = 0; index < checks.size(); ++index) {
    // The default view has no member to confirm it.
    PgView view = (co_await barriers[index]).value_or(PgView());
    PendingCheck& check = checks[index];
    if (check.activation && check.activation != view.record.get_latest_activation().id) view = {};
    version_checks.push_back(
        {std::move(view), std::move(check.versions), check.lifetime, std::move(check.coding)});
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

Task<std::vector<ConfirmedOutcome>> submit_confirmed_mutations(
    PgHost& host, std::vector<PendingMutation> confirmed) {
  PgContext& context = host.get_context();
  std::map<size_t, Future<Result<MutationResult>>> results;
  for (size_t index = 0; index < confirmed.size(); ++index) {
    auto& [check, mutation] = confirmed[index];
    // mutate_object() would wait for the next activation.
    if (check.activation && !find_writable_member(host, check.pg, *check.activation)) continue;
    mutation.request_id = context.make_request_id();
    mutation.conditions.push_back(make_condition(check.versions.front()));
    host.mutate_object(check.pg, std::move(mutation),
                       make_deferred_callback(context.scheduler, results[index]));
  }
  std::vector outcomes(confirmed.size(), ConfirmedOutcome::Failed);
  for (const auto& [index, future] : results) {
    const Result<MutationResult> result = co_await future;
    if (result && result->outcome == MutationOutcome::Applied) {
      outcomes[index] = ConfirmedOutcome::Applied;
    }
  }
  co_return outcomes;
}

Task<std::vector<ConfirmedOutcome>> apply_confirmed_mutations(
    PgHost& host, std::vector<PendingMutation> pending) {
  std::vector<PendingCheck> checks(pending.size());
  std::ranges::transform(pending, checks.begin(), &PendingMutation::check);
  const std::set<size_t> confirmed_indexes = co_await confirm_checks(host, std::move(checks));

  std::vector<PendingMutation> confirmed;
  confirmed.reserve(confirmed_indexes.size());
  for (const size_t index : confirmed_indexes) confirmed.push_back(std::move(pending[index]));
  const std::vector<ConfirmedOutcome> results =
      co_await submit_confirmed_mutations(host, std::move(confirmed));
  std::vector outcomes(pending.size(), ConfirmedOutcome::Unconfirmed);
  for (auto result = results.begin(); const size_t index : confirmed_indexes) {
    outcomes[index] = *result++;
  }
  co_return outcomes;
}

}  // namespace reckon
