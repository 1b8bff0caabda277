#pragma once

// Encodes the content of a record, and restores it. No function returns a byte that has not been
// checked against a hash in the locator.

#include <array>
#include <vector>

#include "erasure/reed_solomon.h"
#include "erasure/shard_layout.h"

namespace reckon {

struct EncodedContent {
  Locator locator;
  // By slot. The data shards without padding share the memory of the content.
  std::vector<Bytes> shards;
};

// Returns ObjectInfo::content_hash for `content`.
uint64_t hash_content(std::string_view content);

// Fails with InvalidArgument unless `profile` is valid and `content` has 1 to kMaxInlineSize bytes.
// Decodes the result through every parity shard, and fails with Corrupt if that gives other bytes.
Result<EncodedContent> encode_content(ErasureProfile profile, const Bytes& content);

// Fails with Corrupt unless `data` is the shard that `locator` lists for `slot`.
Result<void> verify_shard(const Locator& locator, SlotIndex slot, std::string_view data);

// Collects shards of one record. Not thread-safe.
class ShardDecoder {
 public:
  // Requires `locator.is_valid()`.
  explicit ShardDecoder(Locator locator);

  // Keeps `data` if verify_shard() accepts it.
  Result<void> add_shard(SlotIndex slot, Bytes data);

  // Returns the bytes that `range` selects. Needs the shards of get_overlapping_slots() or any k,
  // and otherwise fails with Unavailable. Fails with Corrupt if a reconstruction has a wrong hash,
  // and with ProtocolError if the codec is from a later release.
  Result<Bytes> read_range(const ByteRange& range) const;

  // Returns the data or parity shard of `slot`. Needs that shard or any k, and fails as above.
  Result<Bytes> read_shard(SlotIndex slot) const;

 private:
  // Returns the concatenated shards of `slots`, which are consecutive.
  Result<Bytes> read_slots(SlotSet slots) const;
  Result<void> reconstruct_shards(std::span<const OutputShard> outputs) const;

  Locator locator_;
  SlotSet present_slots_;
  std::array<Bytes, kMaxSlotCount> shards_;
};

}  // namespace reckon
