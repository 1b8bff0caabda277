#pragma once

// A monitor's directory has two Paxos files. Each is a sequence of records
// (common/checksummed_record.h), whose bodies are encoded by common/codec.h.
//
// kSnapshotFileName holds one Snapshot. kLogFileName holds one LogRecord per group commit, and is
// replaced after each snapshot. Its records are padded to whole sectors, so that a torn write
// cannot damage an earlier one.

#include "paxos/log.h"
#include "runtime/file_system.h"

namespace reckon::paxos {

inline constexpr const char* kSnapshotFileName = "paxos-snapshot";
inline constexpr const char* kLogFileName = "paxos-log";

struct AcceptorState {
  static constexpr size_t kVersion1FieldCount = 4;
  Ballot promised_ballot;
  IncarnationTable incarnations;
  uint64_t commit_index = 0;
  // Can be beyond `commit_index` while the monitor catches up.
  CommitStamp commit_stamp;
};

struct LogRecord {
  static constexpr size_t kVersion1FieldCount = 3;
  AcceptorState state;
  // `entries` replace everything after this position.
  PaxosPosition previous;
  std::vector<Entry> entries;
};

struct DirectoryContents {
  // Empty if the directory has no state. Its position is the base of `log`.
  Bytes encoded_snapshot;
  Log log;
  AcceptorState state;
  // The size of the valid records of the log file, if a further record can continue `log` there.
  std::optional<uint64_t> append_offset;
};

Bytes make_record(const Bytes& body);

// Reads each file up to its first invalid record, so a damaged directory is equivalent to an old or
// empty one. Fails if the whole disk does, or on an unknown format version. Blocks.
Result<DirectoryContents> read_directory(FileSystem& file_system);

}  // namespace reckon::paxos
