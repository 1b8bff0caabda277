#pragma once

#include "monitor/state/replicated_state.h"
#include "paxos/commit_history.h"
#include "runtime/file_system.h"
#include "runtime/scheduler.h"

namespace reckon {

// The contents of a monitor's directory, as the input of a rebuild.
struct Survivor {
  // The index is 0 if the directory has no state.
  PaxosPosition last_position;
  PaxosPosition commit_position;
  Ballot promised_ballot;
  // The last map that the monitor knew to be committed.
  MapPointer committed_map;
  // After the whole log, whose last entries may have been acknowledged, such as a key revocation.
  ReplicatedState state;
  paxos::CommitHistory history;
  // Of all the directories that the command has read, by their last rebuild.
  std::map<uint64_t, Duration> expiry_run_times;
};

// Changes no file. Blocks.
Result<Survivor> load_survivor(Scheduler& scheduler, FileSystem& file_system);

}  // namespace reckon
