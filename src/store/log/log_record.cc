#include "store/log/log_record.h"

#include <xxhash.h>
#ifdef __x86_64__
// Redirects the XXH3 functions to the widest vector instructions of the CPU.
#include <xxh_x86dispatch.h>
#endif

#include <boost/endian/arithmetic.hpp>

#include "common/assertion.h"
#include "common/stored_value.h"

namespace reckon {
namespace {

using Checksum = boost::endian::little_uint64_t;

// The largest record is an AddRequests with the whole request table of a pg.
constexpr uint32_t kMaxHeaderSize = 256 * kMiB;

struct RecordPrefix {
  Checksum checksum;
  // The low bits of RecordCodec::hash_position(). A search rejects an offset by it in constant
  // time.
  boost::endian::little_uint32_t position_tag;
  boost::endian::little_uint32_t header_size;
  boost::endian::little_uint32_t data_size;
};
static_assert(sizeof(RecordPrefix) == kRecordPrefixSize);

template <typename T>
T load_value(std::string_view source) {
  T value;
  source.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

template <typename T>
void store_value(const T& value, char* destination) {
  std::memcpy(destination, &value, sizeof(value));
}

size_t get_body_offset(uint64_t data_size) {
  return kRecordPrefixSize + get_block_checksums_size(data_size);
}

}  // namespace

bool log_record::BatchSummary::has_changes() const {
  return changes.size() > get_stored_size(std::vector<LocatedRecord>{});
}

LogPosition LocatedRecord::get_next_position() const {
  const auto [segment, offset] = location.position;
  const uint64_t end = offset + location.get_size();
  const auto* const batch = std::get_if<log_record::EndBatch>(&record);
  if (batch == nullptr) return {segment, end};
  if (batch->ends_segment) return {segment + 1, 0};
  return {segment, (end + batch->alignment - 1) / batch->alignment * batch->alignment};
}

std::optional<PgId> find_record_pg(const LogRecord& record) {
  return std::visit(
      [](const auto& alternative) -> std::optional<PgId> {
        if constexpr (requires { alternative.pg; }) return alternative.pg;
        return std::nullopt;
      },
      record);
}

LogEntry* find_record_entry(LogRecord& record) {
  if (auto* const append = std::get_if<log_record::AppendEntry>(&record)) return &append->entry;
  if (auto* const stage = std::get_if<log_record::StageEntry>(&record)) return &stage->entry;
  return nullptr;
}

StoredObject* find_record_object(LogRecord& record) {
  if (LogEntry* const entry = find_record_entry(record)) return &entry->object;
  if (auto* const copy = std::get_if<log_record::InsertCopy>(&record)) return &copy->object;
  if (auto* const shard = std::get_if<log_record::InsertShard>(&record)) return &shard->object;
  return nullptr;
}

log_record::BatchSummary summarize_batch(LogPosition start, LogPosition end,
                                         std::vector<LocatedRecord> changes) {
  for (LocatedRecord& change : changes) {
    if (StoredObject* const object = find_record_object(change.record)) {
      object->metadata = object->data = {};
    }
  }
  return {start, end, encode_stored(changes)};
}

RecordLocation RecordCodec::compute_location(const LogRecord& record, size_t data_size,
                                             LogPosition position) {
  const size_t header_size = get_body_offset(data_size) + get_stored_size(record);
  RECKON_ASSERT(header_size <= kMaxHeaderSize && data_size <= kMaxInlineSize,
                "header_size={} data_size={}", header_size, data_size);
  return {position, static_cast<uint32_t>(header_size), static_cast<uint32_t>(data_size)};
}

void RecordCodec::encode_header(const LogRecord& record, std::string_view data,
                                const RecordLocation& location, char* destination,
                                std::string_view checksums) const {
  store_value(RecordPrefix{0, static_cast<uint32_t>(hash_position(location.position)),
                           location.header_size, location.data_size},
              destination);
  if (checksums.empty()) compute_block_checksums(data, destination + kRecordPrefixSize);
  std::ranges::copy(checksums, destination + kRecordPrefixSize);
  encode_stored_to(record, destination + get_body_offset(data.size()));
  store_value<Checksum>(
      compute_header_checksum({destination, location.header_size}, location.position), destination);
}

std::optional<RecordLocation> RecordCodec::decode_location(std::string_view input,
                                                           LogPosition position) const {
  if (input.size() < kRecordPrefixSize) return std::nullopt;
  const auto prefix = load_value<RecordPrefix>(input);
  if (prefix.data_size > kMaxInlineSize || prefix.header_size > kMaxHeaderSize ||
      prefix.header_size <= get_body_offset(prefix.data_size) ||
      prefix.position_tag != static_cast<uint32_t>(hash_position(position))) {
    return std::nullopt;
  }
  return RecordLocation{position, prefix.header_size, prefix.data_size};
}

size_t RecordCodec::find_next_prefix(std::string_view input, LogPosition position) const {
  static constexpr std::array<char, 512> kZeros{};
  size_t offset = 0;
  while (offset + kRecordPrefixSize <= input.size() &&
         !decode_location(input.substr(offset), {position.segment, position.offset + offset})) {
    const bool is_unwritten = input.substr(offset).starts_with({kZeros.data(), kZeros.size()});
    offset += is_unwritten ? kZeros.size() - kRecordPrefixSize : 1;
  }
  return offset;
}

std::optional<LocatedRecord> RecordCodec::decode_header(const Bytes& input,
                                                        LogPosition position) const {
  const auto location = decode_location(input.view(), position);
  if (!location || location->header_size > input.size()) return std::nullopt;
  const std::string_view header = input.view().substr(0, location->header_size);
  if (load_value<Checksum>(header) != compute_header_checksum(header, position)) {
    return std::nullopt;
  }
  const size_t body_offset = get_body_offset(location->data_size);
  auto record = decode_stored<LogRecord>(input.slice(body_offset, header.size() - body_offset));
  if (!record) return std::nullopt;
  if (auto* const append = std::get_if<log_record::AppendEntry>(&*record)) append->padding = {};
  return LocatedRecord{std::move(*record), *location};
}

std::optional<LocatedRecord> RecordCodec::decode_record(const Bytes& input,
                                                        LogPosition position) const {
  auto decoded = decode_header(input, position);
  if (!decoded || decoded->location.get_size() > input.size()) return std::nullopt;
  if (StoredObject* const object = find_record_object(decoded->record)) {
    object->data = input.slice(decoded->location.header_size, decoded->location.data_size);
    if (!verify_blocks(input.view(), 0, object->data.view())) return std::nullopt;
  }
  return decoded;
}

void RecordCodec::encode_end_marker(LogPosition position, char* destination) const {
  store_value(RecordPrefix{.checksum = hash_position(position)}, destination);
}

bool RecordCodec::starts_with_end_marker(std::string_view input, LogPosition position) const {
  std::array<char, kRecordPrefixSize> marker;
  encode_end_marker(position, marker.data());
  return input.starts_with({marker.data(), marker.size()});
}

bool RecordCodec::verify_blocks(std::string_view header, uint64_t data_offset,
                                std::string_view blocks, std::string_view checksums) {
  const std::string_view expected = header.substr(get_body_offset(data_offset));
  if (!checksums.empty()) return expected.starts_with(checksums);
  for (size_t offset = 0; offset < blocks.size(); offset += kDataBlockSize) {
    std::array<char, kBlockChecksumSize> checksum;
    compute_block_checksums(blocks.substr(offset, kDataBlockSize), checksum.data());
    if (!expected.substr(get_block_checksums_size(offset))
             .starts_with({checksum.data(), checksum.size()})) {
      return false;
    }
  }
  return true;
}

uint64_t RecordCodec::hash_position(LogPosition position) const {
  const std::array<boost::endian::little_uint64_t, 3> context = {salt_, position.segment,
                                                                 position.offset};
  return XXH3_64bits(&context, sizeof(context));
}

uint64_t RecordCodec::compute_header_checksum(std::string_view header, LogPosition position) const {
  header.remove_prefix(sizeof(Checksum));
  return XXH3_64bits_withSeed(header.data(), header.size(), hash_position(position));
}

}  // namespace reckon
