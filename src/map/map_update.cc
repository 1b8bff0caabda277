#include "map/map_update.h"

#include <zstd.h>

#include <algorithm>

#include "common/assertion.h"
#include "common/codec.h"
#include "common/units.h"

namespace reckon {
namespace {

// Versions 2 and 3 have one format. Clients before release 0.5 refuse version 3, so it marks the
// updates that they must not apply.
constexpr uint8_t kFormatVersion = 2;
constexpr uint8_t kMaxFormatVersion = 3;
constexpr size_t kMinCompressedSize = 96;
// Exceeds the size of a map with every count and label at its limit.
constexpr size_t kMaxDecompressedSize = 64 * kMiB;

struct Envelope {
  static constexpr bool kHasFixedLayout = true;
  uint8_t format_version = kFormatVersion;
  bool is_full_map = false;
  bool is_compressed = false;
  // A PackedContent.
  Bytes body;
};

// Liveness is nearly all of the traffic while a rack flaps, so it is packed into two integers per
// node, usually one byte each: the gap from the previous node id with the three flags, and the
// zigzag-coded difference from the previous boot id.
struct PackedDelta {
  static constexpr size_t kVersion1FieldCount = 2;
  MapDelta delta_without_liveness;
  std::vector<std::pair<uint32_t, uint64_t>> liveness;
  // These are down in `liveness`, so a client that ignores this field computes the same replica
  // sets.
  std::set<NodeId> slow_nodes;
};

struct PackedContent {
  static constexpr size_t kVersion1FieldCount = 2;
  std::vector<PackedDelta> deltas;
  std::optional<MapHistorySummary> history;
};

constexpr uint32_t kUpFlag = 1;
constexpr uint32_t kInFlag = 2;
constexpr uint32_t kLostFlag = 4;
constexpr int kFlagBits = 3;

uint64_t encode_zigzag(uint64_t difference) { return (difference << 1) ^ -(difference >> 63); }
uint64_t decode_zigzag(uint64_t code) { return (code >> 1) ^ -(code & 1); }

PackedDelta pack_delta(MapDelta delta) {
  PackedDelta packed;
  uint32_t next_id = 0;
  BootId previous_boot_id;
  for (const auto& [id, liveness] : std::exchange(delta.liveness, {})) {
    if (liveness.is_slow) packed.slow_nodes.insert(id);
    const uint32_t flags = (liveness.is_up && !liveness.is_slow ? kUpFlag : 0) |
                           (liveness.is_in ? kInFlag : 0) | (liveness.is_lost ? kLostFlag : 0);
    packed.liveness.emplace_back((id.value - next_id) << kFlagBits | flags,
                                 encode_zigzag(liveness.boot_id.value - previous_boot_id.value));
    next_id = id.value + 1;
    previous_boot_id = liveness.boot_id;
  }
  packed.delta_without_liveness = std::move(delta);
  return packed;
}

// apply_delta() rejects a node id that is out of range.
MapDelta unpack_delta(PackedDelta packed) {
  MapDelta delta = std::move(packed.delta_without_liveness);
  uint32_t next_id = 0;
  BootId boot_id;
  for (const auto& [gap_and_flags, boot_id_code] : packed.liveness) {
    const NodeId id{next_id + (gap_and_flags >> kFlagBits)};
    next_id = id.value + 1;
    boot_id.value += decode_zigzag(boot_id_code);
    const bool is_slow = packed.slow_nodes.contains(id);
    delta.liveness[id] = {.boot_id = boot_id,
                          .is_up = (gap_and_flags & kUpFlag) != 0 || is_slow,
                          .is_in = (gap_and_flags & kInFlag) != 0,
                          .is_lost = (gap_and_flags & kLostFlag) != 0,
                          .is_slow = is_slow};
  }
  return delta;
}

Bytes compress_bytes(const Bytes& input) {
  std::string output(ZSTD_compressBound(input.size()), '\0');
  const size_t size =
      ZSTD_compress(output.data(), output.size(), input.data(), input.size(), ZSTD_CLEVEL_DEFAULT);
  RECKON_ASSERT(!ZSTD_isError(size), "ZSTD_compress failed: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return Bytes::from_string(std::move(output));
}

Result<Bytes> decompress_bytes(const Bytes& input) {
  // The values that report an error or an unknown size also exceed the limit.
  const uint64_t declared_size = ZSTD_getFrameContentSize(input.data(), input.size());
  if (declared_size > kMaxDecompressedSize) {
    return make_error(ErrorCode::ProtocolError,
                      "a compressed map update must declare a size of at most {} bytes",
                      kMaxDecompressedSize);
  }
  size_t size = 0;
  Bytes output = Bytes::create(declared_size, [&](char* data) {
    size = ZSTD_decompress(data, declared_size, input.data(), input.size());
  });
  if (size != declared_size) {
    return make_error(ErrorCode::ProtocolError, "cannot decompress a map update: {}",
                      ZSTD_getErrorName(size));
  }
  return output;
}

// Every update that crosses the epoch in which the minimum client level rose has the settings.
uint8_t select_format_version(const MapUpdateContent& content) {
  const bool excludes_release04 = std::ranges::any_of(content.deltas, [](const MapDelta& delta) {
    return delta.settings && delta.settings->min_client_level >= kRelease05FeatureLevel;
  });
  return excludes_release04 ? kMaxFormatVersion : kFormatVersion;
}

Result<PackedContent> decode_packed_content(const Bytes& encoded) {
  if (const auto version = static_cast<uint8_t>(encoded.view().front());
      version > kMaxFormatVersion) {
    return make_error(ErrorCode::MapConflict,
                      "a map update has format version {}, but this release reads at most {}; "
                      "upgrade this program",
                      version, kMaxFormatVersion);
  }
  const auto envelope = decode<Envelope>(encoded);
  RECKON_RETURN_IF_ERROR(envelope);
  const Result<Bytes> body =
      envelope->is_compressed ? decompress_bytes(envelope->body) : envelope->body;
  RECKON_RETURN_IF_ERROR(body);
  // The monitor snapshots of release 0.1 contain a map update.
  if (envelope->format_version == 1) return decode_version1<PackedContent>(body->view());
  return decode<PackedContent>(*body);
}

}  // namespace

MapUpdate encode_map_update(const MapUpdateContent& content) {
  PackedContent packed{.history = content.history};
  for (const MapDelta& delta : content.deltas) packed.deltas.push_back(pack_delta(delta));
  Envelope envelope{.format_version = select_format_version(content),
                    .is_full_map = !content.deltas.empty() && content.deltas.front().is_full_map(),
                    .body = encode(packed)};
  if (envelope.body.size() >= kMinCompressedSize) {
    Bytes compressed = compress_bytes(envelope.body);
    envelope.is_compressed = compressed.size() < envelope.body.size();
    if (envelope.is_compressed) envelope.body = std::move(compressed);
  }
  return {encode(envelope)};
}

Result<MapUpdateContent> decode_map_update(const MapUpdate& update) {
  if (update.encoded.empty()) return MapUpdateContent{};
  auto packed = decode_packed_content(update.encoded);
  RECKON_RETURN_IF_ERROR(packed);
  MapUpdateContent content{.history = std::move(packed->history)};
  for (PackedDelta& delta : packed->deltas) {
    content.deltas.push_back(unpack_delta(std::move(delta)));
  }
  return content;
}

MapUpdate encode_full_map(const ClusterMap& map) {
  return encode_map_update({.deltas = {make_full_delta(map)}});
}

bool is_full_map(const MapUpdate& update) {
  if (update.encoded.empty()) return false;
  const auto envelope = decode<Envelope>(update.encoded);
  return envelope && envelope->is_full_map;
}

Result<MapPointer> apply_map_update(const MapPointer& base, const MapUpdate& update) {
  const auto content = decode_map_update(update);
  RECKON_RETURN_IF_ERROR(content);
  Result<MapPointer> map = base;
  for (const MapDelta& delta : content->deltas) {
    map = apply_delta(*map, delta);
    RECKON_RETURN_IF_ERROR(map);
  }
  return map;
}

}  // namespace reckon
