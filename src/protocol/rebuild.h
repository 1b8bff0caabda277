#pragma once

// A rebuild is what `reckon monitor recover` does: it replaces the monitors' state by one derived
// from a surviving monitor and from every store. See journal/monitor-rebuild.md.

#include "common/erasure_profile.h"
#include "protocol/pg_record.h"
#include "protocol/version_digest.h"
#include "protocol/witness.h"

namespace reckon {

// Rebuild n starts at n times these values, which no sequence of cold starts reaches.
inline constexpr uint64_t kGenerationsPerRebuild = 1'000'000'000;
inline constexpr uint64_t kEpochsPerRebuild = 1'000'000'000'000;

// These return the number of the last rebuild before their argument, or 0.
inline uint64_t get_rebuild_number(const Ballot& ballot) {
  return ballot.generation / kGenerationsPerRebuild;
}
inline uint64_t get_rebuild_number(Epoch epoch) { return epoch.value / kEpochsPerRebuild; }

// Returns whether a rebuild took place between `earlier` and `ballot`.
inline bool follows_rebuild(const Ballot& ballot, const Ballot& earlier) {
  return get_rebuild_number(ballot) > get_rebuild_number(earlier);
}

struct StageSummary {
  ActivationId activation;
  ActivationId predecessor;
  SequenceRange tail;
  ActivationEnds former_ends;
};

// A store's ReplicaState, without the contents of its entries.
struct ReplicaSummary {
  PgId pg;
  ActivationId activation;
  // `pending.after` is the commit watermark.
  SequenceRange pending;
  std::vector<StageSummary> stages;
  RangeSet claims;
  // What the store would report as a holder.
  RangeSet intact_claims;
  Sequence purge_floor = 0;
  std::optional<ActivationId> truncated_through;
  ActivationEnds former_ends;
  // Contains the current versions that the store has found corrupt.
  RangeSet corrupt_versions;
  // As in PgContents, plus the locators among the pending entries.
  VersionDigest locator_digest;

  bool is_valid() const { return pending.after <= pending.through; }

  // Includes the pending and staged entries.
  RangeSet list_intact_ranges() const {
    RangeSet ranges = intact_claims;
    ranges.remove(corrupt_versions);
    ranges.add(pending);
    for (const StageSummary& stage : stages) ranges.add(stage.tail);
    return ranges;
  }

  const StageSummary* find_stage(ActivationId id) const {
    const auto stage = std::ranges::find(stages, id, &StageSummary::activation);
    return stage == stages.end() ? nullptr : &*stage;
  }
  bool has_activation(ActivationId id) const {
    return activation == id || find_stage(id) != nullptr;
  }
  // Returns whether the store would answer a seal of activation `id` with its state.
  bool has_whole_log(ActivationId id) const { return has_activation(id) && truncated_through < id; }
};

struct InventoryPage {
  // The index of the first of `replicas` among the store's pgs.
  uint64_t first_index = 0;
  std::vector<ReplicaSummary> replicas;
  bool is_last = false;
  // In the first page, the node's saved map, if it has one.
  MapUpdate saved_map;
  // In the first page, the number of intact shards in each shard set of the store.
  std::map<PgId, uint64_t> shard_counts;
  // In the first page, the code in a shard's header, for each of those pools that has a readable
  // one.
  std::map<PoolId, ErasureProfile> profiles;
};

// A storage node sends this to every monitor address from its start until a monitor answers one of
// its heartbeats. Its store does not change in that period. Only a rebuild handles it.
struct StoreReport {
  static constexpr MessageType kType{391};
  struct Reply {
    // Asks for the page that starts at this index.
    std::optional<uint64_t> next_index;
    // The position of the rebuilt state. The node persists it as the highest commit that it has
    // witnessed, and so refuses every earlier monitor.
    std::optional<CommitStamp> fence;
  };

  ClusterId cluster_id;
  NodeInfo node;
  // Random; chosen when the process starts.
  uint64_t process_nonce = 0;
  // Durable.
  CommitStamp highest_commit;
  // The last rebuild that accounted for the store's contents. Absent if it has no contents.
  std::optional<uint64_t> rebuild_number;
  std::optional<InventoryPage> page;
  // The directory has a quarantined store or log, which the report does not describe.
  bool has_quarantine = false;
  // The lineages that lead to the last commit that the node has seen, not counting a fence.
  std::vector<Lineage> ancestors;
};

}  // namespace reckon
