#include "monitor/rebuild/pg_record_rebuild.h"

#include <map>
#include <ranges>
#include <set>

namespace reckon {
namespace {

using Replicas = std::span<const ReportedReplica>;

const ActivationEnds& get_former_ends(const ReplicaSummary& replica, ActivationId id) {
  const StageSummary* const stage = replica.find_stage(id);
  return stage ? stage->former_ends : replica.former_ends;
}

// Returns the latest activation that is known to have won its compare-and-swap.
ActivationId find_latest_winner(Replicas replicas) {
  ActivationId winner;
  for (const ReportedReplica& replica : replicas) {
    winner = std::max(winner, replica.summary->activation);
    for (const StageSummary& stage : replica.summary->stages) {
      winner = std::max(winner, stage.predecessor);
    }
  }
  return winner;
}

Sequence find_log_end(Replicas replicas, ActivationId id) {
  Sequence end = 0;
  for (const ReportedReplica& replica : replicas) {
    if (replica.summary->activation == id) end = std::max(end, replica.summary->pending.through);
    if (const StageSummary* stage = replica.summary->find_stage(id)) {
      end = std::max(end, stage->tail.through);
    }
  }
  return end;
}

// Returns whether `stage` is from release 0.1, which recorded no predecessor, and may have
// committed entries after `end`, the end of the log of activation `id`.
bool may_extend_log(const StageSummary& stage, ActivationId id, Sequence end) {
  return stage.predecessor == ActivationId{} && stage.activation > id && stage.tail.through > end;
}

// A staged successor of the latest winner may have won too, and served its tail. All such tails are
// prefixes of one log, so the longest covers whichever won. A stage of another predecessor has
// lost, and may conflict with acknowledged writes.
ActivationId choose_activation(Replicas replicas) {
  const ActivationId winner = find_latest_winner(replicas);
  // The end of the longest log of each candidate, and the number of stores that have it.
  std::map<ActivationId, std::pair<Sequence, size_t>> candidates;
  const auto add_log = [&](const ReplicaSummary& replica, ActivationId id, Sequence end) {
    if (id == ActivationId{} || !replica.has_whole_log(id)) return;
    auto& [longest_end, store_count] = candidates[id];
    if (end > longest_end) candidates[id] = {end, 0};
    store_count += end == longest_end;
  };
  for (const ReportedReplica& replica : replicas) {
    const ReplicaSummary& summary = *replica.summary;
    if (summary.activation == winner) add_log(summary, winner, summary.pending.through);
    for (const StageSummary& stage : summary.stages) {
      if (stage.activation == winner || stage.predecessor == winner) {
        add_log(summary, stage.activation, stage.tail.through);
      }
    }
  }
  // Whichever activation such a stage continues, it conflicts with no entry of the winner.
  const Sequence winner_end = find_log_end(replicas, winner);
  for (const ReportedReplica& replica : replicas) {
    for (const StageSummary& stage : replica.summary->stages) {
      if (may_extend_log(stage, winner, winner_end) && stage.tail.after >= winner_end) {
        add_log(*replica.summary, stage.activation, stage.tail.through);
      }
    }
  }
  if (candidates.empty()) return winner;
  return std::ranges::max_element(candidates, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

// Returns the ranges that `replica` starts to claim when it applies a record with `holder`.
RangeSet list_newly_committed(const ReplicaSummary& replica, const Holder& holder) {
  RangeSet ranges;
  ranges.add(SequenceRange{replica.pending.after,
                           std::min(replica.pending.through, holder.last_activation_end)});
  if (const StageSummary* stage = replica.find_stage(holder.last_activation)) {
    ranges.add(stage->tail);
  }
  return ranges;
}

// The entries that one activation appended, and that former members have not seen committed.
struct UndecidedEntries {
  RangeSet ranges;
  Sequence pending_end = 0;
  std::set<Sequence> stage_ends;
};

class RecordBuilder {
 public:
  RecordBuilder(Replicas replicas, ActivationId id) {
    record_.writable.id = id;
    for (const ReportedReplica& replica : replicas) {
      if (!replica.summary->has_activation(id)) continue;
      // Another store's floor may be one that a cold start lost, and would empty the members.
      record_.purge_floor = std::max(record_.purge_floor, replica.summary->purge_floor);
    }
    std::vector<ReportedReplica> former_members;
    for (const ReportedReplica& replica : replicas) {
      if (is_emptied_by_purge_floor(*replica.summary)) continue;
      held_ranges_.add(replica.summary->claims);
      if (replica.summary->has_activation(id)) {
        add_member(replica);
      } else {
        former_members.push_back(replica);
      }
    }
    find_activation_ends(former_members);
    // A claim does not prove that its record is intact, so a former member keeps every entry that
    // is known to be committed.
    for (const auto& [ended_id, end] : recorded_ends_) {
      activation_ends_[ended_id] = std::max(activation_ends_[ended_id], end);
    }
    for (const ReportedReplica& replica : former_members) add_former_member(replica);
  }

  RebuiltPgRecord take_result() {
    const bool has_history = intact_ranges_.contains(get_history());
    return {std::move(record_), has_history && has_seal_state_};
  }

 private:
  SequenceRange get_history() const { return {0, record_.writable.start_after}; }

  bool is_emptied_by_purge_floor(const ReplicaSummary& replica) const {
    return replica.purge_floor < record_.purge_floor && replica.pending.through > 0 &&
           replica.claims.get_prefix_end() < record_.purge_floor;
  }

  void add_holder(const ReportedReplica& replica, ActivationId last_activation, Sequence end) {
    Holder holder{.node_id = replica.node_id,
                  .store_id = replica.store_id,
                  .last_activation = last_activation,
                  .last_activation_end = end};
    RangeSet ranges = list_newly_committed(*replica.summary, holder);
    held_ranges_.add(ranges);
    ranges.add(replica.summary->intact_claims);
    intact_ranges_.add(ranges);
    holder.ranges = truncate_holder_ranges(std::move(ranges));
    record_.holders.push_back(std::move(holder));
  }

  void add_member(const ReportedReplica& replica) {
    Activation& activation = record_.writable;
    const StageSummary* const stage = replica.summary->find_stage(activation.id);
    const Sequence watermark = stage ? stage->tail.through : replica.summary->pending.after;
    activation.start_after = std::max(activation.start_after, watermark);
    activation.members.push_back({replica.node_id, replica.store_id});
    has_seal_state_ |= replica.summary->has_whole_log(activation.id);
    add_holder(replica, activation.id, watermark);
    const ActivationEnds& ends = get_former_ends(*replica.summary, activation.id);
    recorded_ends_.insert(ends.begin(), ends.end());
  }

  // Installing a later stage would make a store refuse the record as stale.
  bool is_earlier_stage(const StageSummary& stage) const {
    return stage.activation < record_.writable.id;
  }

  // A committed entry that no store claims is still pending or staged on a former member. Among the
  // entries with its sequence number, it is the one that the latest activation appended, and the
  // entries of that activation before it are committed too.
  void find_activation_ends(Replicas former_members) {
    std::map<ActivationId, UndecidedEntries> undecided;
    for (const ReportedReplica& replica : former_members) {
      const ReplicaSummary& summary = *replica.summary;
      UndecidedEntries& entries = undecided[summary.activation];
      entries.ranges.add(summary.pending);
      if (!summary.pending.is_empty()) {
        entries.pending_end = std::max(entries.pending_end, summary.pending.through);
      }
      for (const StageSummary& stage : summary.stages) {
        if (!is_earlier_stage(stage)) continue;
        undecided[stage.predecessor].ranges.add(stage.tail);
        undecided[stage.predecessor].stage_ends.insert(stage.tail.through);
      }
    }
    RangeSet missing = held_ranges_.get_missing(get_history());
    for (const auto& [id, entries] : std::views::reverse(undecided)) {
      const RangeSet needed = missing.get_intersection(entries.ranges);
      if (needed.is_empty()) continue;
      missing.remove(needed);
      const Sequence end = needed.ranges.back().through;
      // A stage is installed whole. The one that won is no shorter than the shortest that has
      // `end`.
      activation_ends_[id] =
          end <= entries.pending_end ? end : *entries.stage_ends.lower_bound(end);
    }
  }

  void add_former_member(const ReportedReplica& replica) {
    const ReplicaSummary& summary = *replica.summary;
    ActivationId last_activation = summary.activation;
    Sequence end = std::clamp(activation_ends_[summary.activation], summary.pending.after,
                              summary.pending.through);
    for (const StageSummary& stage : summary.stages) {
      if (is_earlier_stage(stage) && stage.tail.through > end &&
          (stage.tail.through <= activation_ends_[stage.predecessor] ||
           recorded_ends_.contains(stage.activation))) {
        last_activation = stage.activation;
        end = stage.tail.through;
      }
    }
    add_holder(replica, last_activation, end);
  }

  PgRecord record_;
  // What the stores will claim once they have applied `record_`.
  RangeSet held_ranges_;
  // The part of that for which some store has more than a placeholder.
  RangeSet intact_ranges_;
  bool has_seal_state_ = false;
  // A lower bound on the last committed entry of each earlier activation.
  ActivationEnds activation_ends_;
  // What the members stored with the stage of `record_.writable`.
  ActivationEnds recorded_ends_;
};

}  // namespace

RebuiltPgRecord rebuild_pg_record(std::span<const ReportedReplica> replicas) {
  const ActivationId id = choose_activation(replicas);
  if (id == ActivationId{}) return {};
  RebuiltPgRecord result = RecordBuilder(replicas, id).take_result();
  const Sequence end = find_log_end(replicas, id);
  for (const ReportedReplica& replica : replicas) {
    for (const StageSummary& stage : replica.summary->stages) {
      if (may_extend_log(stage, id, end)) result.is_complete = false;
    }
  }
  return result;
}

std::set<NodeId> find_undecided_copies(std::span<const ReportedReplica> replicas,
                                       const PgRecord& record) {
  const Activation& activation = record.writable;
  bool is_recovering = false;
  std::set<NodeId> node_ids;
  for (const auto& [node_id, store_id, summary] : replicas) {
    const Holder* const holder = record.find_holder(store_id);
    if (holder == nullptr) continue;
    if (holder->last_activation == activation.id) {
      if (!get_former_ends(*summary, activation.id).empty()) return {};
      is_recovering |= holder->ranges.get_prefix_end() < activation.start_after;
    } else if (holder->last_activation_end <
               std::min(summary->pending.through, activation.start_after)) {
      node_ids.insert(node_id);
    }
  }
  return is_recovering ? node_ids : std::set<NodeId>();
}

}  // namespace reckon
