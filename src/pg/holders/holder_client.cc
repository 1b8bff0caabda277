#include "pg/holders/holder_client.h"

#include "common/event_counter.h"
#include "pg/context/transfer_options.h"
#include "protocol/redundancy.h"

namespace reckon {
namespace {

// Corrupt is final for a client, so it requires that no holder can return with an intact copy.
tl::unexpected<Error> make_corruption_error(const ClusterMap& map, const PgView& view) {
  for (const Holder& holder : view.record.holders) {
    if (is_store_down(map, holder.node_id, holder.store_id)) {
      return make_error(ErrorCode::Unavailable,
                        "the object is corrupt on every node of pg {} that is up; start node {}, "
                        "which may have an intact copy",
                        view.pg, holder.node_id);
    }
  }
  return make_error(ErrorCode::Corrupt,
                    "the object is corrupt, and no node of pg {} has an intact copy", view.pg);
}

std::vector<NodeId> list_needed_down_holders(const PgContext& context, const PgView& view,
                                             const RangeSet& needed) {
  std::vector<NodeId> node_ids = assess_redundancy(*context.map, view.record, needed).needed_nodes;
  std::erase(node_ids, context.self.node_id);
  return node_ids;
}

Task<bool> ping_holder(PgContext& context, NodeId id) {
  const Result<PingRequest::Reply> reply =
      co_await context.call_peer(id, PingRequest{}, {context.options.peer_timeout});
  co_return reply.has_value();
}

}  // namespace

Sequence get_known_tombstones_end(const RangeSet& claims, Sequence purge_floor) {
  return std::max(purge_floor, claims.get_prefix_end());
}

std::vector<NodeId> rank_holders(PgContext& context, const PgView& view, const RangeSet& needed) {
  std::map<std::tuple<bool, uint64_t, uint64_t>, NodeId> ranking;
  for (const Holder& holder : view.record.holders) {
    if (holder.store_id == context.self.store_id ||
        !is_store_up(*context.map, holder.node_id, holder.store_id)) {
      continue;
    }
    RangeSet missing = needed;
    missing.remove(get_held_ranges(view.record, holder));
    ranking[{context.map->get_liveness(holder.node_id).is_slow, missing.count_sequences(),
             context.scheduler.generate_random()}] = holder.node_id;
  }
  std::vector<NodeId> node_ids;
  node_ids.reserve(ranking.size());
  for (const auto& [rank, node_id] : ranking) node_ids.push_back(node_id);
  return node_ids;
}

std::vector<NodeId> rank_read_sources(PgContext& context, const PgView& view,
                                      const RangeSet& needed) {
  std::vector<NodeId> node_ids = rank_holders(context, view, needed);
  for (const NodeId id : list_needed_down_holders(context, view, needed)) node_ids.push_back(id);
  return node_ids;
}

Task<std::optional<NodeId>> find_running_down_holder(PgContext& context, PgView view,
                                                     RangeSet needed,
                                                     std::set<NodeId> excluded_ids) {
  std::vector<NodeId> node_ids = list_needed_down_holders(context, view, needed);
  std::erase_if(node_ids, [&](NodeId id) { return excluded_ids.contains(id); });
  if (node_ids.empty()) co_return std::nullopt;
  std::optional<NodeId> running_id;
  size_t pending_count = node_ids.size();
  const Future<> completion;
  TaskScope pings;
  for (const NodeId id : node_ids) {
    pings.spawn(forward_result(ping_holder(context, id), [&, id](bool has_answered) {
      if (has_answered && !running_id) running_id = id;
      if (--pending_count == 0 || has_answered) completion.get_callback()();
    }));
  }
  co_await completion;
  co_return running_id;
}

Task<Result<StoredObject>> read_through_holders(PgContext& context, PgView view, std::string key,
                                                ByteRange range, bool is_optional) {
  Store& store = context.store;
  co_await context.prefetch_object(view.pg, key);

  // The local version, the claims and the floor come from one state of the store.
  const Sequence local_version = store.find_object(view.pg, key).sequence;
  const ReplicaState& state = store.get_replica(view.pg);
  RangeSet needed = state.claims.get_missing({local_version, view.committed});
  const Sequence known_tombstones_end = get_known_tombstones_end(state.claims, state.purge_floor);
  const Future<Result<StoredObject>> local_read;
  store.read_object(view.pg, key, range, local_read.get_callback());

  Result<StoredObject> latest = co_await local_read;
  if (!latest) needed.add(SequenceRange{local_version - 1, local_version});
  if (needed.is_empty()) co_return latest;

  RECKON_COUNT_EVENT("pg_read_through");
  const LookupRequest request{view, key, range};
  // `latest` is the object of this version, or an error while only corrupt copies of it are known.
  Sequence latest_version = local_version;
  bool has_unusable_holder = false;
  for (const NodeId holder : is_optional ? rank_holders(context, view, needed)
                                         : rank_read_sources(context, view, needed)) {
    Result<LookupReply> reply = co_await context.call_peer(
        holder, request, make_transfer_options(context.options.peer_timeout, Channel::Data));
    // Above `known_tombstones_end`, the holder may have purged a deletion of the local version.
    if (!reply || reply->purge_floor > known_tombstones_end) {
      has_unusable_holder = true;
      continue;
    }
    if (reply->object && reply->version >= latest_version) {
      latest = std::move(*reply->object);
    } else if (reply->version > latest_version) {
      latest = make_error(ErrorCode::Corrupt, "the object is corrupt on node {}", holder);
    }
    latest_version = std::max(latest_version, reply->version);
    needed.remove(reply->claims);
    needed.remove(SequenceRange{0, latest_version});
    if (latest && needed.is_empty()) co_return latest;
  }
  if (!latest && !has_unusable_holder) co_return make_corruption_error(*context.map, view);
  if (!latest) needed.add(SequenceRange{latest_version - 1, latest_version});
  RECKON_COUNT_EVENT("pg_range_without_holder");
  co_return make_error(ErrorCode::Unavailable,
                       "no reachable node holds sequence numbers {} to {} of pg {}",
                       needed.ranges.back().after + 1, needed.ranges.back().through, view.pg);
}

}  // namespace reckon
