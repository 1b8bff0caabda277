#include "paxos/disk_format.h"

#include <spdlog/spdlog.h>

#include "common/checksummed_record.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/file_salvage.h"

namespace reckon::paxos {
namespace {

constexpr uint32_t kFormatVersion = 2;

struct Records {
  std::vector<Bytes> bodies;
  // Where a reader looks for the successor of each.
  std::vector<uint64_t> end_offsets;
};

// Returns the valid records at the start of file `name`, which may be absent.
Result<Records> read_records(FileSystem& file_system, const char* name) {
  Records records;
  const Result<Bytes> contents = salvage_file(file_system, name);
  if (has_error_code(contents, ErrorCode::NotFound)) return records;
  RECKON_RETURN_IF_ERROR(contents);

  Bytes remainder = *contents;
  while (!remainder.empty()) {
    const Result<Bytes> body = take_checksummed_record(remainder, kFormatVersion, name);
    if (has_error_code(body, ErrorCode::Corrupt)) break;
    RECKON_RETURN_IF_ERROR(body);
    records.bodies.push_back(*body);
    uint64_t& end_offset = records.end_offsets.emplace_back(contents->size() - remainder.size());
    // Version 1 has no padding.
    if (get_stored_version(body->view()) > 1) {
      end_offset = round_up_to_sector(end_offset);
      remainder = contents->slice(end_offset);
    }
  }
  if (!remainder.empty()) {
    RECKON_COUNT_EVENT("paxos_invalid_record");
    spdlog::warn("ignoring the last {} of {} bytes of {}: torn or corrupt record", remainder.size(),
                 contents->size(), name);
  }
  return records;
}

Result<void> replay_log(FileSystem& file_system, DirectoryContents& contents) {
  const auto records = read_records(file_system, kLogFileName);
  RECKON_RETURN_IF_ERROR(records);
  for (size_t index = 0; index < records->bodies.size(); ++index) {
    Result<LogRecord> record = decode_stored<LogRecord>(records->bodies[index]);
    RECKON_RETURN_IF_ERROR(record);
    if (index == 0) contents.log.reset(record->previous);
    // The previous record was a stale sector with a valid checksum, and left an earlier state.
    if (!contents.log.contains(record->previous)) {
      RECKON_COUNT_EVENT("paxos_invalid_record");
      spdlog::warn("ignoring the rest of {}, which lacks entry {}", kLogFileName,
                   record->previous.index);
      break;
    }
    contents.append_offset = records->end_offsets[index];
    contents.log.truncate_after(record->previous.index);
    for (Entry& entry : record->entries) contents.log.append(std::move(entry));
    contents.state = std::move(record->state);
  }
  return {};
}

}  // namespace

Bytes make_record(const Bytes& body) {
  return make_checksummed_record(kFormatVersion, body.view());
}

Result<DirectoryContents> read_directory(FileSystem& file_system) {
  DirectoryContents contents;
  RECKON_RETURN_IF_ERROR(replay_log(file_system, contents));

  const auto records = read_records(file_system, kSnapshotFileName);
  RECKON_RETURN_IF_ERROR(records);
  PaxosPosition base;
  if (!records->bodies.empty()) {
    const Result<Snapshot> snapshot = decode_stored<Snapshot>(records->bodies.front());
    RECKON_RETURN_IF_ERROR(snapshot);
    contents.encoded_snapshot = records->bodies.front();
    base = snapshot->position;
  }

  // The snapshot is written first, so the log may be from before it.
  AcceptorState& state = contents.state;
  if (contents.log.contains(base)) {
    contents.log.discard_through(base.index);
  } else {
    contents.log.reset(base);
    contents.append_offset.reset();
  }
  state.commit_index = std::clamp(state.commit_index, base.index, contents.log.get_last_index());
  state.commit_stamp = std::max(state.commit_stamp, base);
  state.promised_ballot = std::max(state.promised_ballot, base.ballot);
  return contents;
}

}  // namespace reckon::paxos
