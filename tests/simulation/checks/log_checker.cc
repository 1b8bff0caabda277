#include "simulation/checks/log_checker.h"

#include <absl/strings/escaping.h>

#include "protocol/peer_messages.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {

LogChecker::LogChecker(SimulatedCluster& cluster, const MapChecker& maps,
                       double durability_check_fraction)
    : cluster_(cluster), maps_(maps), durability_check_fraction_(durability_check_fraction) {
  cluster.get_network().add_frame_observer(std::bind_front(&LogChecker::observe_frame, this));
  observe_calls<MutateRequest>(cluster, [this](const auto& call) { check_acknowledgement(call); });
}

void LogChecker::collect_commits() {
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const Store* const store = node.get_store();
    if (!store) continue;
    for (const PgId pg : store->list_pgs()) {
      const ReplicaState& replica = store->get_replica(pg);
      commit_proposals(node, pg, replica.activation, replica.committed);
      Sequence& collected = collected_through_[{node.get_id(), pg, replica.activation}];
      const SequenceRange range{std::exchange(collected, replica.committed), replica.committed};
      if (range.is_empty()) continue;
      for (const RequestRow& row : store->list_requests(pg, range, kUnlimitedCount)) {
        record_commit(node, pg, row);
      }
    }
  }
}

void LogChecker::check_claims() {
  collect_commits();
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_running()) continue;
    for (const PgId pg : node.get_store()->list_pgs()) check_replica_claims(node, pg);
  }
}

std::vector<PgId> LogChecker::list_leaves(PgId pg) const {
  if (!logs_.contains(pg.get_lower_child())) return {pg};
  std::vector<PgId> leaves = list_leaves(pg.get_lower_child());
  std::ranges::copy(list_leaves(pg.get_upper_child()), std::back_inserter(leaves));
  return leaves;
}

LogChecker::PgLog& LogChecker::get_log(PgId pg) {
  if (pg.get_split_depth() == 0 || logs_.contains(pg)) return logs_[pg];
  const PgId parent = pg.get_parent();
  for (const PgId child : {parent.get_lower_child(), parent.get_upper_child()}) {
    PgLog log = get_log(parent);
    const auto is_of_sibling = [&](const auto& entry) {
      return !maps_.contains_key_hash(child, get_key_hash(entry.first));
    };
    std::erase_if(log.versions, is_of_sibling);
    std::erase_if(log.latest_rows, is_of_sibling);
    logs_[child] = std::move(log);
  }
  return logs_.at(pg);
}

void LogChecker::change_logs(PgId pg, const std::function<void(PgId, PgLog&)>& change) {
  change(pg, get_log(pg));
  if (!logs_.contains(pg.get_lower_child())) return;
  for (const PgId child : {pg.get_lower_child(), pg.get_upper_child()}) change_logs(child, change);
}

void LogChecker::observe_frame(const SentFrame& sent) {
  if (const auto append = decode_message<AppendRequest>(sent)) {
    report_new_locators(*append);
    record_proposals(append->pg, append->activation, append->entries);
  } else if (const auto vote = decode_message<ConfirmVersionsRequest>(sent)) {
    // Shards may be erased on this evidence, even if every store that has it then stops.
    const SimulatedNode* const sender = cluster_.find_node(sent.source);
    for (const VersionCheck& check : vote->checks) {
      if (!check.coding || sender == nullptr) continue;
      commit_proposals(*sender, check.view.pg, check.view.record.writable.id, check.view.committed);
    }
  } else if (const auto stage = decode_message<StageRequest>(sent)) {
    record_proposals(stage->pg, stage->activation.id, stage->tail);
    commit_proposals(cluster_.get_node(stage->sender), stage->pg, stage->record.writable.id,
                     stage->committed);
  }
}

void LogChecker::report_new_locators(const AppendRequest& append) {
  PgLog& log = get_log(append.pg);
  for (const LogEntry& entry : append.entries) {
    const ObjectInfo& info = entry.object.info;
    if (locator_observer_ && info.is_coded() && !info.is_disputed &&
        info.sequence > log.committed &&
        !log.proposals[append.activation].contains(info.sequence)) {
      locator_observer_(append.pg, append.activation, ShardId::from_locator(info));
    }
  }
}

void LogChecker::record_proposals(PgId pg, ActivationId activation,
                                  const std::vector<LogEntry>& entries) {
  for (const LogEntry& entry : entries) {
    const RequestRow row{entry.request_id, entry.get_sequence(), entry.outcome};
    change_logs(pg, [&](PgId, PgLog& log) {
      log.proposals[activation][row.sequence] = {row, entry.object.key, entry.object.info};
    });
  }
}

void LogChecker::commit_proposals(const SimulatedNode& node, PgId pg, ActivationId activation,
                                  Sequence through) {
  change_logs(pg, [&](PgId id, PgLog& log) {
    std::map<Sequence, Proposal>& proposals = log.proposals[activation];
    while (!proposals.empty() && proposals.begin()->first <= through) {
      const Proposal proposal = std::move(proposals.extract(proposals.begin()).mapped());
      add_committed_row(node, id, log, proposal.row);
      add_committed_version(id, log, proposal);
    }
  });
}

void LogChecker::add_committed_version(PgId pg, PgLog& log, const Proposal& proposal) {
  const auto& [row, key, info] = proposal;
  if (row.outcome != MutationOutcome::Applied) return;
  if (pg.get_split_depth() > 0 && !maps_.contains_key_hash(pg, get_key_hash(key))) return;
  log.versions[key][row.sequence] = info.kind;
  ObjectInfo& latest = log.latest_rows[key];
  if (latest.sequence >= info.sequence) return;
  RECKON_ASSERT(!info.is_coded() || info.is_disputed || latest.get_version() <= info.get_version(),
                "P1: the locator of version {} of pg {} replaced version {}", info.get_version(),
                pg, latest.get_version());
  latest = info;
}

void LogChecker::record_commit(const SimulatedNode& node, PgId pg, const RequestRow& row) {
  change_logs(pg, [&](PgId id, PgLog& log) { add_committed_row(node, id, log, row); });
}

void LogChecker::add_committed_row(const SimulatedNode& node, PgId pg, PgLog& log,
                                   const RequestRow& row) {
  log.committed = std::max(log.committed, row.sequence);
  const auto [first_row, is_new] = log.rows.try_emplace(row.sequence, row);
  RECKON_ASSERT(first_row->second == row, "P1: {} committed a second entry at sequence {} of pg {}",
                node.get_name(), row.sequence, pg);
  // The later entries of a group have no request id.
  if (!is_new || row.request_id == RequestId()) return;
  const Sequence first_sequence =
      log.sequences.try_emplace(row.request_id, row.sequence).first->second;
  RECKON_ASSERT(first_sequence == row.sequence,
                "P3: one request was committed at sequences {} and {} of pg {}", first_sequence,
                row.sequence, pg);
}

void LogChecker::check_acknowledgement(const ObservedCall<MutateRequest>& call) {
  if (call.reply.header.error) return;
  SimulatedNode& primary = *cluster_.find_node(call.server);
  const Mutation& mutation = call.request.mutation;
  const uint64_t key_hash = get_key_hash(mutation.object.key);
  const PgId pg = get_pg(*primary.get_map()->find_pool(call.request.pool), key_hash);
  const RequestRow row{mutation.request_id, call.reply.body.sequence, call.reply.body.outcome};
  record_commit(primary, pg, row);
  if (sampling_random_.draw_bool(durability_check_fraction_))
    check_durability(primary, pg, key_hash, row);
}

void LogChecker::check_durability(SimulatedNode& primary, PgId pg, uint64_t key_hash,
                                  const RequestRow& row) {
  // The monitors and the other members may have split the pg already.
  const auto has_key = [&](PgId id) {
    return id.pool == pg.pool && maps_.contains_key_hash(id, key_hash);
  };
  const PgId child = has_key(pg.get_lower_child()) ? pg.get_lower_child() : pg.get_upper_child();
  const PgRecord* record = cluster_.find_pg_record(child);
  if (!record || record->writable.id != primary.get_store()->get_replica(pg).activation) {
    record = cluster_.find_pg_record(pg);
  }
  // The members of an earlier activation may have been released.
  if (!record || record->writable.id != primary.get_store()->get_replica(pg).activation ||
      row.sequence <= record->writable.start_after) {
    return;
  }
  RECKON_ASSERT(record->writable.members.size() == get_replica_count(*primary.get_map(), pg),
                "P1: pg {} acknowledged a write with {} members", pg,
                record->writable.members.size());
  for (const Member& member : record->writable.members) {
    SimulatedNode& node = cluster_.get_node(member.node_id);
    if (node.is_damaged()) continue;
    const StoreCopy copy(node.get_disk().take_durable_snapshot(), node.get_store_options());
    RECKON_ASSERT(copy.get_store(), "P1: {} could not open its store after a power loss",
                  node.get_name());
    const std::vector<PgId> stored_pgs = copy.get_store()->list_pgs();
    const auto stored_pg = std::ranges::find_if(stored_pgs, has_key);
    const ReplicaState& replica =
        copy.get_store()->get_replica(stored_pg != stored_pgs.end() ? *stored_pg : pg);
    RECKON_ASSERT(replica.activation >= record->writable.id && replica.get_end() >= row.sequence,
                  "P1: sequence {} of pg {} was acknowledged before it was durable on {}",
                  row.sequence, pg, node.get_name());
  }
}

void LogChecker::check_replica_claims(const SimulatedNode& node, PgId pg) {
  Store& store = *node.get_store();
  const ReplicaState& replica = store.get_replica(pg);
  for (const auto& [key, versions] : get_log(pg).versions) {
    const Sequence stored = store.find_object(pg, key).sequence;
    for (auto version = versions.rbegin(); version != versions.rend(); ++version) {
      const auto [sequence, kind] = *version;
      const bool is_purged =
          stored == 0 && kind == ObjectKind::Tombstone && sequence <= replica.purge_floor;
      if (stored >= sequence || is_purged) break;
      RECKON_ASSERT(!replica.claims.contains(SequenceRange{sequence - 1, sequence}),
                    "P8: {} claims sequence {} of pg {}, but has version {} of its key {}",
                    node.get_name(), sequence, pg, stored, absl::CHexEscape(key));
    }
  }
}

}  // namespace reckon::simulation
