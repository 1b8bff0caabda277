#include "pg/expired_versions.h"

#include "common/event_counter.h"
#include "pg/version_confirmation.h"

namespace reckon {

Task<bool> delete_expired_versions(PgHost& host, std::vector<ExpiredVersion> versions,
                                   uint64_t lifecycle_version) {
  PgContext& context = host.get_context();
  std::vector<Future<Result<PgView>>> barriers(versions.size());
  for (size_t index = 0; index < versions.size(); ++index) {
    host.pass_read_barrier(versions[index].row.pg, versions[index].row.key,
                           make_deferred_callback(context.scheduler, barriers[index]));
  }
  std::vector<VersionCheck> checks;
  for (size_t index = 0; index < versions.size(); ++index) {
    // The default view has no member to confirm it.
    PgView view = (co_await barriers[index]).value_or(PgView());
    const auto& [row, lifetime] = versions[index];
    checks.push_back({std::move(view), {{row.key, row.info.get_version()}}, lifetime});
  }
  const std::vector<VoteCounts> votes = co_await count_votes(context, std::move(checks));

  std::vector<Future<Result<MutationResult>>> deletions;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (!is_expiry_confirmed(votes[index])) {
      RECKON_COUNT_EVENT("pg_expiry_postponed");
      continue;
    }
    const IndexedObject& row = versions[index].row;
    Mutation deletion{context.make_request_id(), {row.key}};
    deletion.conditions = {{.kind = ConditionKind::HasVersion, .version = row.info.get_version()}};
    deletion.lifecycle_version = lifecycle_version;
    host.mutate_object(row.pg, std::move(deletion),
                       make_deferred_callback(context.scheduler, deletions.emplace_back()));
  }
  size_t deleted_count = 0;
  for (const auto& deletion : deletions) {
    const Result<MutationResult> result = co_await deletion;
    if (!result || result->outcome != MutationOutcome::Applied) continue;
    RECKON_COUNT_EVENT("pg_version_expired");
    ++deleted_count;
  }
  co_return deleted_count == versions.size();
}

}  // namespace reckon
