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

}  // namespace reckon
