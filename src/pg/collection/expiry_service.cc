#include "pg/collection/expiry_service.h"

#include "common/event_counter.h"
#include "map/feature_level.h"
#include "pg/host/confirmed_mutation.h"
#include "pg/peering/member_selection.h"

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
  return is_selected_member(host_.find_pg(id), context_.self,
                            MemberSelection::ThroughFirstComplete);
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
  std::vector<PendingMutation> deletions;
  for (const ExpiredVersion& expired : request.versions) {
    Mutation deletion{.object = {expired.key}};
    if (context_.map->get_feature_level() >= kRelease05FeatureLevel) {
      deletion.object.info.expired_version = expired.version;
    }
    deletion.lifecycle_version = request.lifecycle_version;
    deletions.push_back(
        {{expired.pg, {{expired.key, expired.version}}, expired.lifetime}, std::move(deletion)});
  }
  const std::vector<ConfirmedOutcome> outcomes =
      co_await apply_confirmed_mutations(host_, std::move(deletions));
  ExpireVersionsRequest::Reply reply;
  for (const ConfirmedOutcome outcome : outcomes) {
    if (outcome == ConfirmedOutcome::Unconfirmed) RECKON_COUNT_EVENT("pg_expiry_postponed");
    if (outcome != ConfirmedOutcome::Applied) continue;
    RECKON_COUNT_EVENT("pg_version_expired");
    ++reply.deleted_count;
  }
  co_return reply;
}

}  // namespace reckon
