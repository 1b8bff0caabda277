#pragma once

#include <array>
#include <map>
#include <memory>

#include "map/map_types.h"

namespace reckon {

// The liveness of every node, indexed by id. Immutable; versions share their unchanged chunks.
class LivenessTable {
 public:
  NodeLiveness get_liveness(NodeId id) const {
    const size_t chunk_index = id.value / kChunkSize;
    if (chunk_index >= chunks_.size() || !chunks_[chunk_index]) return {};
    return (*chunks_[chunk_index])[id.value % kChunkSize];
  }

  // Requires that no id in `changes` exceeds kMaxNodeId.
  LivenessTable copy_with_changes(const std::map<NodeId, NodeLiveness>& changes) const;

 private:
  static constexpr size_t kChunkSize = 64;
  using Chunk = std::array<NodeLiveness, kChunkSize>;

  std::vector<std::shared_ptr<const Chunk>> chunks_;
};

}  // namespace reckon
