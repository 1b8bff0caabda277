#pragma once

// The arithmetic of ErasureCodec::CauchyReedSolomon, on ISA-L. It verifies nothing.

#include <span>

#include "common/erasure_profile.h"

namespace reckon {

struct InputShard {
  SlotIndex slot = 0;
  const char* data = nullptr;
};

struct OutputShard {
  SlotIndex slot = 0;
  char* data = nullptr;
};

// Fills `outputs` from `inputs`, which are exactly k shards of distinct slots. Each shard has
// `shard_size` bytes. Encoding is the case in which `inputs` are the data shards.
void compute_shards(ErasureProfile profile, size_t shard_size, std::span<const InputShard> inputs,
                    std::span<const OutputShard> outputs);

}  // namespace reckon
