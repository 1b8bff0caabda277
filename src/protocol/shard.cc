#include "protocol/shard.h"

#include <xxhash.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "common/stored_value.h"

namespace reckon {

VersionDigest ShardId::get_digest() const {
  std::array<unsigned char, sizeof(content_hash)> bytes{};
  boost::endian::store_little_u64(bytes.data(), content_hash);
  return {1, XXH3_64bits_withSeed(bytes.data(), bytes.size(), version)};
}

bool ShardHeader::is_valid() const {
  return locator.is_valid() && slot < locator.profile.get_slot_count() && is_valid_key(key) &&
         info.kind == ObjectKind::Inline && info.sequence > 0 && info.is_client_write() &&
         !info.is_coded() && !info.is_disputed && info.size_bytes == locator.size_bytes &&
         metadata.size() <= kMaxMetadataSize;
}

ShardHeader make_shard_header(const StoredObject& record, Locator locator, SlotIndex slot) {
  ObjectInfo info = record.info;
  info.sequence = get_write_sequence(info.get_version());
  info.original_version = {};
  info.is_disputed = false;
  info.content_hash = 0;
  return {slot, std::move(locator), record.key, std::move(info), record.metadata};
}

StoredObject make_locator_record(const ShardHeader& header) {
  ObjectInfo info = header.info;
  info.original_version = ObjectVersion{std::exchange(info.sequence, 0)};
  info.content_hash = header.locator.content_hash;
  return {header.key, std::move(info), header.metadata, encode_stored(header.locator)};
}

Result<Locator> parse_locator(const StoredObject& record) {
  const ObjectInfo& info = record.info;
  Result<Locator> locator = decode_stored<Locator>(record.data);
  if (!locator || locator->content_hash != info.content_hash ||
      locator->size_bytes != info.size_bytes) {
    return make_error(ErrorCode::Corrupt,
                      "version {} has no valid locator for size_bytes={} and content_hash={:016x}",
                      info.get_version(), info.size_bytes, info.content_hash);
  }
  return locator;
}

}  // namespace reckon
