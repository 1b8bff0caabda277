#include "store/index_verification.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <boost/endian/conversion.hpp>

#include "common/event_counter.h"
#include "common/result.h"

namespace reckon {
namespace {

using Digests = absl::flat_hash_map<Generation, VersionDigest>;

void visit_rows(Index& index, IndexTable table,
                absl::FunctionRef<void(std::string_view key, std::string_view value)> visit_row) {
  const std::string prefix{IndexKey(table)};
  const auto cursor = index.open_cursor(prefix, CursorMode::Blocking);
  for (cursor->seek_key(prefix); cursor->has_row(); cursor->advance_key()) {
    if (!cursor->get_value().empty()) visit_row(cursor->get_key(), cursor->get_value());
  }
}

Generation parse_generation(std::string_view sequence_row_key) {
  return boost::endian::load_big_u64(
      reinterpret_cast<const unsigned char*>(&sequence_row_key[sizeof(IndexTable)]));
}

}  // namespace

Result<void> verify_index_rows(Index& index, const Checkpoint& checkpoint) {
  RECKON_COUNT_EVENT("store_index_rows_verified");
  Digests object_digests;
  std::map<SegmentNumber, uint64_t> live_bytes;
  visit_rows(index, IndexTable::Objects, [&](std::string_view key, std::string_view value) {
    const ObjectRow row = decode_object_row(value);
    object_digests[row.generation] +=
        VersionDigest::from_version(parse_object_row_key(key).second, row.info.sequence);
    if (row.info.exists() && !row.is_placeholder()) {
      live_bytes[row.location.position.segment] += row.location.get_size();
    }
  });
  Digests sequence_digests;
  visit_rows(index, IndexTable::Sequences, [&](std::string_view key, std::string_view value) {
    const SequenceRow row = SequenceRow::parse_row(key, value);
    sequence_digests[parse_generation(key)] += VersionDigest::from_version(row.key, row.sequence);
  });
  RECKON_RETURN_IF_ERROR(index.get_status());

  for (const auto& [pg, expected] : checkpoint.objects.pgs) {
    const VersionDigest actual = object_digests[expected.generation];
    if (actual != sequence_digests[expected.generation] ||
        (checkpoint.objects.has_digests && actual != expected.range_digests.sum_digests())) {
      return make_error(ErrorCode::Corrupt, "the index has outdated rows of pg {}", pg);
    }
  }
  if (live_bytes != checkpoint.live_bytes) {
    return make_error(ErrorCode::Corrupt, "the index has rows with outdated locations");
  }
  return {};
}

}  // namespace reckon
