#include "map/liveness_table.h"

namespace reckon {

LivenessTable LivenessTable::copy_with_changes(
    const std::map<NodeId, NodeLiveness>& changes) const {
  LivenessTable table = *this;
  for (auto change = changes.begin(); change != changes.end();) {
    const size_t chunk_index = change->first.value / kChunkSize;
    if (chunk_index >= table.chunks_.size()) table.chunks_.resize(chunk_index + 1);
    auto& shared_chunk = table.chunks_[chunk_index];
    auto chunk = shared_chunk ? std::make_shared<Chunk>(*shared_chunk) : std::make_shared<Chunk>();
    for (; change != changes.end() && change->first.value / kChunkSize == chunk_index; ++change) {
      (*chunk)[change->first.value % kChunkSize] = change->second;
    }
    shared_chunk = std::move(chunk);
  }
  return table;
}

}  // namespace reckon
