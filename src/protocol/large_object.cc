#include "protocol/large_object.h"

#include <array>
#include <boost/endian/conversion.hpp>

#include "common/stored_value.h"

namespace reckon {
namespace {

// After the key space byte, a key consists of big-endian 64-bit fields.
constexpr size_t kFieldSize = sizeof(uint64_t);
constexpr size_t kMarkerKeySize = 1 + 2 * kFieldSize;
constexpr size_t kChunkKeySize = 1 + 4 * kFieldSize;

std::string append_field(std::string key, uint64_t value) {
  std::array<unsigned char, kFieldSize> field{};
  boost::endian::store_big_u64(field.data(), value);
  key.append(field.begin(), field.end());
  return key;
}

uint64_t read_field(std::string_view key, size_t field_index) {
  return boost::endian::load_big_u64(
      reinterpret_cast<const unsigned char*>(&key[1 + field_index * kFieldSize]));
}

}  // namespace

uint64_t Manifest::get_size_bytes() const {
  uint64_t size_bytes = 0;
  for (const Extent& extent : extents) size_bytes += extent.size_bytes;
  return size_bytes;
}

std::string find_object_name(std::string_view key, const Bytes& metadata, const Bytes& data) {
  const KeySpace space = get_key_space(key);
  if (space == KeySpace::Object) return std::string(key.substr(1));
  if (space == KeySpace::Chunk) return std::string(metadata.view());
  if (space == KeySpace::Receipt) return "";
  return decode_stored<UploadMarker>(data).value_or(UploadMarker()).object_name;
}

std::optional<UploadKeys> UploadKeys::parse_key(std::string_view key) {
  const bool is_marker = key.size() == kMarkerKeySize && get_key_space(key) == KeySpace::Upload;
  const bool is_chunk = key.size() == kChunkKeySize && get_key_space(key) == KeySpace::Chunk;
  if (!is_marker && !is_chunk) return std::nullopt;
  return UploadKeys{get_key_hash(key), UploadId{read_field(key, 1)}};
}

std::string UploadKeys::make_marker_key() const {
  return append_field(make_internal_prefix(KeySpace::Upload, key_hash), upload_id.value);
}

std::string UploadKeys::make_writer_marker_key(ExtentId extent_id) const {
  return UploadKeys{key_hash, {extent_id.value}}.make_marker_key();
}

std::string UploadKeys::make_receipt_key() const {
  return append_field(make_internal_prefix(KeySpace::Receipt, key_hash), upload_id.value);
}

std::string UploadKeys::make_chunk_prefix() const {
  return append_field(make_internal_prefix(KeySpace::Chunk, key_hash), upload_id.value);
}

std::string UploadKeys::make_extent_prefix(ExtentId extent_id) const {
  return append_field(make_chunk_prefix(), extent_id.value);
}

std::string UploadKeys::make_chunk_key(ExtentId extent_id, uint64_t chunk_index) const {
  return append_field(make_extent_prefix(extent_id), chunk_index);
}

std::string UploadKeys::make_part_key(uint32_t part_number) const {
  return make_chunk_key(kPartListExtentId, part_number);
}

std::string UploadKeys::make_commit_record_key(ExtentId extent_id) const {
  return make_chunk_key(kCommitListExtentId, extent_id.value);
}

ChunkRange ChunkCursor::locate_chunk(const Manifest& manifest) {
  while (extent_offset_ >= manifest.extents[extent_index_].size_bytes) {
    extent_offset_ -= manifest.extents[extent_index_++].size_bytes;
  }
  const Extent& extent = manifest.extents[extent_index_];
  const uint64_t chunk_offset = extent_offset_ % extent.chunk_size;
  const UploadKeys keys{key_hash_, manifest.upload_id};
  return {keys.make_chunk_key(extent.id, extent_offset_ / extent.chunk_size),
          {chunk_offset, std::min({extent.chunk_size - chunk_offset,
                                   extent.size_bytes - extent_offset_, remaining_size_})}};
}

ExtentId get_extent_id(std::string_view key) {
  return ExtentId{key.size() == kChunkKeySize ? read_field(key, 2) : 0};
}

uint64_t get_chunk_index(std::string_view key) {
  return key.size() == kChunkKeySize ? read_field(key, 3) : 0;
}

uint32_t get_part_number(std::string_view key) {
  return static_cast<uint32_t>(get_chunk_index(key));
}

}  // namespace reckon
