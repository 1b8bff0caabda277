// Reading a monitor's directory fails, or gives a log that contains its commit index.

#include "common/stored_value.h"
#include "fuzz/fuzz_target.h"
#include "monitor/state/replicated_state.h"
#include "paxos/disk_format.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

// Each file is a mix of records with valid checksums and arbitrary bytes.
DiskSnapshot consume_files(FuzzedDataProvider& input) {
  DiskSnapshot files;
  while (input.remaining_bytes() > 0) {
    std::string& file = files[input.ConsumeBool() ? paxos::kSnapshotFileName : paxos::kLogFileName];
    const bool is_raw = input.ConsumeBool();
    const Bytes bytes = Bytes::copy_from(input.ConsumeRandomLengthString());
    file += (is_raw ? bytes : paxos::make_record(bytes)).view();
  }
  return files;
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("monitor");
  machine.get_disk().restore_snapshot(consume_files(input));
  const auto contents = paxos::read_directory(machine.start_process().get_file_system());
  if (!contents) return;

  const paxos::Log& log = contents->log;
  RECKON_ASSERT(log.contains(log.get_position(contents->state.commit_index)));
  if (const auto snapshot = decode_stored<paxos::Snapshot>(contents->encoded_snapshot)) {
    ReplicatedState state;
    RECKON_ASSERT(state.load_snapshot(snapshot->state) || !state.get_map());
  }
}

}  // namespace reckon
