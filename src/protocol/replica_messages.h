#pragma once

#include "protocol/rebuild.h"

namespace reckon {

// From the monitor leader: asks what a store holds now. A node of release 0.3 answers with
// ProtocolError.
struct SummarizeReplicasRequest {
  static constexpr MessageType kType{761};
  struct Reply {
    StoreId store_id;
    // One for each of `pgs`.
    std::vector<ReplicaSummary> replicas;
  };

  std::vector<PgId> pgs;
};

struct ShardSetSummary {
  StoreId store_id;
  // Includes the corrupt shards.
  VersionDigest digest;
  uint64_t corrupt_count = 0;
};

// The same for shard sets, at feature level 5.
struct SummarizeShardSetsRequest {
  static constexpr MessageType kType{334};
  using Reply = std::map<PgId, ShardSetSummary>;

  std::vector<PgId> sets;

  bool is_valid() const { return std::ranges::all_of(sets, &PgId::is_shard_set); }
};

}  // namespace reckon
