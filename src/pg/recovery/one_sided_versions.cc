#include "pg/recovery/one_sided_versions.h"

#include "pg/context/layout_check.h"
#include "pg/context/transfer_options.h"
#include "pg/holders/version_confirmation.h"

namespace reckon {

bool may_be_deleted(const StoredObject& object, const ObjectInfo& local, Sequence purge_floor) {
  return object.info.exists() && local.sequence == 0 && object.info.sequence < purge_floor &&
         get_key_space(object.key) != KeySpace::Chunk;
}

OneSidedAction choose_one_sided_action(const PgRecord& record, const ReplicaState& state,
                                       MemberVotes votes) {
  const size_t member_count = record.writable.members.size();
  if (record.compared_floor < state.purge_floor || member_count < 3) return OneSidedAction::Dispute;
  if (votes.present_count >= member_count - 1) return OneSidedAction::Store;
  // A member that is still copying has already found two holders that disagree.
  const bool is_copying = state.claims.get_prefix_end() < record.writable.start_after;
  return is_copying || votes.absent_count >= 2 ? OneSidedAction::Dispute : OneSidedAction::Postpone;
}

Task<Result<std::vector<StoredObject>>> resolve_one_sided_versions(
    PgContext& context, PgView view, std::vector<StoredObject> objects,
    Sequence claimed_prefix_end) {
  std::vector<StoredObject> lost_objects;
  for (std::span remainder(objects); !remainder.empty();) {
    const std::span batch = remainder.first(std::min(remainder.size(), kMaxVersionCheckCount / 2));
    remainder = remainder.subspan(batch.size());
    std::vector<VersionCheck> checks;
    for (const StoredObject& object : batch) {
      checks.push_back({view, {{object.key, object.info.get_version()}}});
      checks.push_back({view, {{object.key}}});
    }
    const std::vector<size_t> counts = co_await count_confirmations(context, std::move(checks));
    // After a split no member votes, which is no reason for a dispute.
    RECKON_CO_RETURN_IF_ERROR(check_layout(*context.map, context.store, view.pg));
    for (size_t index = 0; index < batch.size(); ++index) {
      const OneSidedAction action =
          choose_one_sided_action(view.record, context.store.get_replica(view.pg),
                                  {counts[2 * index], counts[2 * index + 1]});
      if (action == OneSidedAction::Postpone) {
        co_return make_error(ErrorCode::Unavailable,
                             "pg {}: not every member has reported its version of key {:?}",
                             view.pg, batch[index].key);
      }
      if (action == OneSidedAction::Store) {
        lost_objects.push_back(std::move(batch[index]));
        continue;
      }
      const DisputeVersionRequest request{view.pg, std::move(batch[index]), claimed_prefix_end};
      RECKON_CO_RETURN_IF_ERROR(co_await context.call_peer(
          view.record.writable.members.front().node_id, request,
          make_transfer_options(context.options.transfer_timeout, Channel::Bulk)));
    }
  }
  co_return lost_objects;
}

}  // namespace reckon
