#include "paxos/disk_format.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <boost/endian/arithmetic.hpp>

#include "common/codec.h"
#include "common/event_counter.h"

namespace reckon::paxos {
namespace {

constexpr uint32_t kFormatVersion = 1;

struct RecordHeader {
  boost::endian::little_uint64_t checksum;
  boost::endian::little_uint32_t version;
  boost::endian::little_uint64_t body_size;
};

uint64_t compute_checksum(std::string_view record) {
  record.remove_prefix(sizeof(RecordHeader::checksum));
  return XXH3_64bits(record.data(), record.size());
}

// Returns the bodies of the valid records at the start of file `name`, which may be absent.
Result<std::vector<Bytes>> read_records(FileSystem& file_system, const char* name) {
  std::vector<Bytes> bodies;
  const Result<Bytes> contents = read_file(file_system, name);
  if (has_error_code(contents, ErrorCode::NotFound)) return bodies;
  RECKON_RETURN_IF_ERROR(contents);

  Bytes remainder = *contents;
  for (RecordHeader header{}; remainder.size() >= sizeof(header);) {
    std::memcpy(&header, remainder.data(), sizeof(header));
    if (header.body_size > remainder.size() - sizeof(header)) break;
    const Bytes record = remainder.slice(0, sizeof(header) + header.body_size);
    if (compute_checksum(record.view()) != header.checksum) break;
    if (header.version != kFormatVersion) {
      return make_error(ErrorCode::InvalidArgument,
                        "{} has format version {}, but this release reads only version {}", name,
                        header.version.value(), kFormatVersion);
    }
    bodies.push_back(record.slice(sizeof(header)));
    remainder = remainder.slice(record.size());
  }
  if (!remainder.empty()) {
    RECKON_COUNT_EVENT("paxos_invalid_record");
    spdlog::warn("ignoring the last {} of {} bytes of {}: torn or corrupt record", remainder.size(),
                 contents->size(), name);
  }
  return bodies;
}

Result<void> replay_log(FileSystem& file_system, DirectoryContents& contents) {
  const auto bodies = read_records(file_system, kLogFileName);
  RECKON_RETURN_IF_ERROR(bodies);
  for (const Bytes& body : *bodies) {
    Result<LogRecord> record = decode<LogRecord>(body);
    RECKON_RETURN_IF_ERROR(record);
    if (&body == &bodies->front()) contents.log.reset(record->previous);
    if (!contents.log.contains(record->previous)) {
      return make_error(ErrorCode::Corrupt, "{} lacks entry {}", kLogFileName,
                        record->previous.index);
    }
    contents.log.truncate_after(record->previous.index);
    for (Entry& entry : record->entries) contents.log.append(std::move(entry));
    contents.state = std::move(record->state);
  }
  return {};
}

}  // namespace

Bytes make_record(const Bytes& body) {
  const size_t size = sizeof(RecordHeader) + body.size();
  return Bytes::create(size, [&](char* data) {
    RecordHeader header{0, kFormatVersion, body.size()};
    std::memcpy(data, &header, sizeof(header));
    body.view().copy(data + sizeof(header), body.size());
    header.checksum = compute_checksum({data, size});
    std::memcpy(data, &header, sizeof(header));
  });
}

Result<DirectoryContents> read_directory(FileSystem& file_system) {
  DirectoryContents contents;
  RECKON_RETURN_IF_ERROR(replay_log(file_system, contents));

  const auto bodies = read_records(file_system, kSnapshotFileName);
  RECKON_RETURN_IF_ERROR(bodies);
  PaxosPosition base;
  if (!bodies->empty()) {
    const Result<Snapshot> snapshot = decode<Snapshot>(bodies->front());
    RECKON_RETURN_IF_ERROR(snapshot);
    contents.encoded_snapshot = bodies->front();
    base = snapshot->position;
  }

  // The snapshot is written first, so the log may be from before it.
  AcceptorState& state = contents.state;
  if (contents.log.contains(base)) {
    contents.log.discard_through(base.index);
  } else {
    contents.log.reset(base);
  }
  state.commit_index = std::clamp(state.commit_index, base.index, contents.log.get_last_index());
  state.commit_stamp = std::max(state.commit_stamp, base);
  state.promised_ballot = std::max(state.promised_ballot, base.ballot);
  return contents;
}

}  // namespace reckon::paxos
