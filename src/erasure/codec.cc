#include "erasure/codec.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>
#ifdef __x86_64__
// Redirects XXH3 to the widest vector instructions of this CPU.
#include <xxh_x86dispatch.h>
#endif

#include <bit>

#include "common/assertion.h"

namespace reckon {
namespace {

template <typename T>
using ShardList = absl::InlinedVector<T, kMaxSlotCount>;

// The seed differs from the content's, and makes equal shards of two slots hash differently.
uint64_t hash_shard(SlotIndex slot, std::string_view data) {
  return XXH3_64bits_withSeed(data.data(), data.size(), uint64_t{slot} + 1);
}

Bytes pad_shard(Bytes data, size_t shard_size) {
  if (data.size() == shard_size) return data;
  return Bytes::create(shard_size, [&](char* buffer) {
    std::fill(std::ranges::copy(data.view(), buffer).out, buffer + shard_size, 0);
  });
}

// Decodes `content` from windows of k consecutive slots that together cover every parity slot.
Result<void> check_parity(const EncodedContent& encoded, const Bytes& content) {
  const ErasureProfile profile = encoded.locator.profile;
  for (size_t end = profile.data_count; end < profile.get_slot_count();) {
    end = std::min(end + profile.data_count, profile.get_slot_count());
    ShardDecoder decoder(encoded.locator);
    for (size_t slot = end - profile.data_count; slot < end; ++slot) {
      RECKON_RETURN_IF_ERROR(decoder.add_shard(slot, encoded.shards[slot]));
    }
    const Result<Bytes> decoded = decoder.read_range({});
    RECKON_RETURN_IF_ERROR(decoded);
    if (*decoded != content) {
      return make_error(ErrorCode::Corrupt, "the {} shards of {} bytes decode to other content",
                        profile, content.size());
    }
  }
  return {};
}

}  // namespace

uint64_t hash_content(std::string_view content) {
  return std::max<uint64_t>(XXH3_64bits(content.data(), content.size()), 1);
}

Result<EncodedContent> encode_content(ErasureProfile profile, const Bytes& content) {
  if (!profile.is_valid() || content.empty() || content.size() > kMaxInlineSize) {
    return make_error(ErrorCode::InvalidArgument, "cannot encode {} bytes with erasure code {}",
                      content.size(), profile);
  }
  EncodedContent encoded{{.profile = profile,
                          .size_bytes = content.size(),
                          .content_hash = hash_content(content.view())}};
  const size_t shard_size = get_shard_size(encoded.locator);
  ShardList<InputShard> inputs;
  for (SlotIndex slot = 0; slot < profile.data_count; ++slot) {
    encoded.shards.push_back(pad_shard(content.slice(slot * shard_size, shard_size), shard_size));
    inputs.push_back({slot, encoded.shards.back().data()});
  }
  const Bytes parity = Bytes::create(profile.parity_count * shard_size, [&](char* buffer) {
    ShardList<OutputShard> outputs;
    for (size_t index = 0; index < profile.parity_count; ++index) {
      outputs.emplace_back(OutputShard{static_cast<SlotIndex>(profile.data_count + index),
                                       buffer + index * shard_size});
    }
    compute_shards(profile, shard_size, inputs, outputs);
  });
  for (size_t index = 0; index < profile.parity_count; ++index) {
    encoded.shards.push_back(parity.slice(index * shard_size, shard_size));
  }
  for (size_t slot = 0; slot < encoded.shards.size(); ++slot) {
    encoded.locator.shard_hashes.push_back(hash_shard(slot, encoded.shards[slot].view()));
  }
  RECKON_RETURN_IF_ERROR(check_parity(encoded, content));
  return encoded;
}

Result<void> verify_shard(const Locator& locator, SlotIndex slot, std::string_view data) {
  if (slot >= locator.shard_hashes.size() || data.size() != get_shard_size(locator) ||
      hash_shard(slot, data) != locator.shard_hashes[slot]) {
    return make_error(ErrorCode::Corrupt,
                      "{} bytes are not shard {} of the {} record with content_hash={:016x}",
                      data.size(), slot, locator.profile, locator.content_hash);
  }
  return {};
}

ShardDecoder::ShardDecoder(Locator locator) : locator_(std::move(locator)) {
  RECKON_ASSERT(locator_.is_valid());
}

Result<void> ShardDecoder::add_shard(SlotIndex slot, Bytes data) {
  RECKON_RETURN_IF_ERROR(verify_shard(locator_, slot, data.view()));
  shards_[slot] = std::move(data);
  present_slots_.set(slot);
  return {};
}

Result<Bytes> ShardDecoder::read_range(const ByteRange& range) const {
  return read_slots(get_overlapping_slots(locator_, range)).map([&](const Bytes& shards) {
    return shards.slice(range.offset % get_shard_size(locator_),
                        get_selected_size(locator_, range));
  });
}

Result<Bytes> ShardDecoder::read_shard(SlotIndex slot) const {
  RECKON_ASSERT(slot < locator_.profile.get_slot_count());
  return read_slots(SlotSet().set(slot));
}

Result<Bytes> ShardDecoder::read_slots(SlotSet slots) const {
  if (locator_.codec != ErasureCodec::CauchyReedSolomon) {
    return make_error(ErrorCode::ProtocolError, "erasure codec {} is unknown to this release",
                      static_cast<int>(locator_.codec));
  }
  if (slots.none()) return Bytes();
  const size_t first_slot = std::countr_zero(slots.to_ulong());
  if (slots.count() == 1 && present_slots_[first_slot]) return shards_[first_slot];
  if ((slots & ~present_slots_).any() && present_slots_.count() < locator_.profile.data_count) {
    return make_error(ErrorCode::Unavailable, "cannot decode a {} record from {} shards",
                      locator_.profile, present_slots_.count());
  }
  const size_t shard_size = get_shard_size(locator_);
  ShardList<OutputShard> outputs;
  Result<void> result;
  Bytes shards = Bytes::create(slots.count() * shard_size, [&](char* buffer) {
    for (size_t slot = first_slot; slot < first_slot + slots.count(); ++slot) {
      if (present_slots_[slot]) {
        std::ranges::copy(shards_[slot].view(), buffer);
      } else {
        outputs.push_back({static_cast<SlotIndex>(slot), buffer});
      }
      buffer += shard_size;
    }
    if (!outputs.empty()) result = reconstruct_shards(outputs);
  });
  RECKON_RETURN_IF_ERROR(result);
  return shards;
}

Result<void> ShardDecoder::reconstruct_shards(std::span<const OutputShard> outputs) const {
  ShardList<InputShard> inputs;
  for (SlotIndex slot = 0; inputs.size() < locator_.profile.data_count; ++slot) {
    if (present_slots_[slot]) inputs.push_back({slot, shards_[slot].data()});
  }
  const size_t shard_size = get_shard_size(locator_);
  compute_shards(locator_.profile, shard_size, inputs, outputs);
  for (const OutputShard& output : outputs) {
    RECKON_RETURN_IF_ERROR(verify_shard(locator_, output.slot, {output.data, shard_size}));
  }
  return {};
}

}  // namespace reckon
