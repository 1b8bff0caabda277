#include "pg/collection/expiry_service.h"

#include "common/event_counter.h"
#include "map/feature_level.h"
#include "pg/holders/version_confirmation.h"

namespace reckon {

ExpiryService::ExpiryService(PgHost& host) : host_(host), context_(host.get_context()) {
  context_.messenger.register_handler<ExpireVersionsRequest>(
      {Role::Node}, [this](ExpireVersionsRequest request, auto responder) {
        tasks_.spawn(forward_result(handle_request(std::move(request)),
                                    [responder = std::move(responder)](const auto& reply) {
                                      responder.send_result(reply);
                                    }));
      });
}

bool ExpiryService::should_scan_pg(PgId id) const {
  Pg* const pg = host_.find_pg(id);
  if (pg == nullptr) return false;
  const PgRecord& record = pg->get_membership().get_replica().get_record();
  for (const Member& member : pg->get_membership().get_members()) {
    if (member == context_.self) return true;
    const Holder* const holder = record.find_holder(member.store_id);
    if (holder != nullptr && holder->ranges.get_prefix_end() >= record.writable.start_after) break;
  }
  return false;
}

Task<bool> ExpiryService::delete_versions(std::vector<ExpiredVersion> versions,
                                          uint64_t lifecycle_version) {
  std::map<NodeId, std::vector<ExpiredVersion>> versions_by_primary;
  for (ExpiredVersion& version : versions) {
    Pg* const pg = host_.find_pg(version.pg);
    if (pg == nullptr || !pg->is_member()) continue;
    const NodeId primary = pg->get_membership().get_members().front().node_id;
    versions_by_primary[primary].push_back(std::move(version));
  }
  TaskScope local_task;
  std::vector<Future<Result<ExpireVersionsRequest::Reply>>> replies;
  for (auto& [primary, selected] : versions_by_primary) {
    ExpireVersionsRequest request{std::move(selected), lifecycle_version};
    if (primary == context_.self.node_id) {
      local_task.spawn(
          forward_result(handle_request(std::move(request)),
                         make_deferred_callback(context_.scheduler, replies.emplace_back())));
    } else {
      RECKON_COUNT_EVENT("pg_expiry_sent_to_primary");
      replies.push_back(
          context_.call_peer(primary, request, {context_.options.transfer_timeout, Channel::Bulk}));
    }
  }
  size_t deleted_count = 0;
  for (const auto& future : replies) {
    const Result<ExpireVersionsRequest::Reply> reply = co_await future;
    if (reply) deleted_count += reply->deleted_count;
  }
  co_return deleted_count == versions.size();
}

Task<Result<ExpireVersionsRequest::Reply>> ExpiryService::handle_request(
    ExpireVersionsRequest request) {
  const std::vector<ExpiredVersion>& versions = request.versions;
  std::vector<Future<Result<PgView>>> barriers(versions.size());
  for (size_t index = 0; index < versions.size(); ++index) {
    host_.pass_read_barrier(versions[index].pg, versions[index].key,
                            make_deferred_callback(context_.scheduler, barriers[index]));
  }
  std::vector<VersionCheck> checks;
  for (size_t index = 0; index < versions.size(); ++index) {
    // The default view has no member to confirm it.
    PgView view = (co_await barriers[index]).value_or(PgView());
    const ExpiredVersion& expired = versions[index];
    checks.push_back({std::move(view), {{expired.key, expired.version}}, expired.lifetime});
  }
  const std::vector<VoteCounts> votes = co_await count_votes(context_, std::move(checks));

  std::vector<Future<Result<MutationResult>>> deletions;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (!is_expiry_confirmed(votes[index])) {
      RECKON_COUNT_EVENT("pg_expiry_postponed");
      continue;
    }
    const ExpiredVersion& expired = versions[index];
    Mutation deletion{context_.make_request_id(), {expired.key}};
    deletion.conditions = {{.kind = ConditionKind::HasVersion, .version = expired.version}};
    if (context_.map->get_feature_level() >= kRelease05FeatureLevel) {
      deletion.object.info.expired_version = expired.version;
    }
    deletion.lifecycle_version = request.lifecycle_version;
    host_.mutate_object(expired.pg, std::move(deletion),
                        make_deferred_callback(context_.scheduler, deletions.emplace_back()));
  }
  ExpireVersionsRequest::Reply reply;
  for (const auto& deletion : deletions) {
    const Result<MutationResult> result = co_await deletion;
    if (!result || result->outcome != MutationOutcome::Applied) continue;
    RECKON_COUNT_EVENT("pg_version_expired");
    ++reply.deleted_count;
  }
  co_return reply;
}

}  // namespace reckon
