#pragma once

#include "paxos/applier.h"
#include "rpc/messenger.h"

namespace reckon::paxos {

// What the roles of one replica share.
struct Context {
  Scheduler& scheduler;
  Messenger& messenger;
  FileSystem& file_system;
  StateMachine& state_machine;
  const Options options;
  Storage storage{scheduler, file_system, options.snapshot_threshold_bytes};
  Applier applier{options, storage, state_machine};

  bool is_member(MonitorId id) const { return applier.get_members().contains(id); }
  const Log& get_log() const { return storage.get_log(); }
  const Ballot& get_promised_ballot() const { return storage.get_state().promised_ballot; }
};

}  // namespace reckon::paxos
