#include "pg/shards/decoded_cache.h"

#include <array>

#include "common/event_counter.h"
#include "runtime/deferred_check.h"
#include "runtime/transport.h"
#include "store/log/block_checksums.h"

namespace reckon {

bool DecodedCache::Entry::is_intact(std::string_view piece) const {
  const size_t begin = piece.data() - content.data();
  for (size_t offset = begin / kDataBlockSize * kDataBlockSize; offset < begin + piece.size();
       offset += kDataBlockSize) {
    std::array<char, kBlockChecksumSize> checksum{};
    compute_block_checksums(content.view().substr(offset, kDataBlockSize), checksum.data());
    if (!checksums.view()
             .substr(get_block_checksums_size(offset))
             .starts_with({checksum.data(), checksum.size()})) {
      return false;
    }
  }
  return true;
}

std::optional<Bytes> DecodedCache::find_range(const Key& key, size_t offset, size_t length) {
  if (is_damaged_->exchange(false)) {
    RECKON_COUNT_EVENT("pg_decoded_record_damaged");
    entries_.erase_all_values();
  }
  const Entry* const entry = entries_.find_value(key);
  if (entry == nullptr) return std::nullopt;
  const auto check = [entry = *entry, is_damaged = is_damaged_](std::string_view piece) {
    const bool is_intact = entry.is_intact(piece);
    if (!is_intact) *is_damaged = true;
    return is_intact;
  };
  const Bytes data = entry->content.slice(offset, length);
  // A frame does not copy such data, so its transport runs the check.
  if (data.size() >= kMinBulkSize) return attach_deferred_check(data, check);
  return check(data.view()) ? std::optional(data) : std::nullopt;
}

void DecodedCache::insert_content(const Key& key, Bytes content) {
  const size_t size_bytes = content.size();
  Bytes checksums = Bytes::create(get_block_checksums_size(size_bytes), [&](char* destination) {
    compute_block_checksums(content.view(), destination);
  });
  entries_.insert_value(key, size_bytes, {std::move(content), std::move(checksums)});
}

}  // namespace reckon
