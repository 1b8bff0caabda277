#pragma once

#include "paxos/applier.h"
#include "rpc/messenger.h"
#include "runtime/backoff.h"
#include "runtime/stall_sampler.h"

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
  StallSampler stalls{scheduler};
  // These outlast a ballot, because load may stall whichever monitor leads.
  Backoff handover_backoff{options.min_handover_interval, options.max_handover_interval};
  MonotonicTime next_handover_time = MonotonicTime::min();

  bool is_member(MonitorId id) const { return applier.get_members().contains(id); }
  // Returns the address of this monitor's id among the members, or an empty one.
  Address get_member_address() const {
    return is_member(options.id) ? applier.get_members().at(options.id) : Address();
  }
  // Without state, a monitor cannot tell whether a reply is from its own cluster.
  bool has_state() const { return get_log().get_last_index() > 0; }
  // The disk is full or does not complete a write.
  bool is_disk_stalled() const {
    return storage.get_waiting_tick_count() >= options.disk_stall_ticks;
  }
  // Returns whether `id` and this monitor's state identify two different clusters.
  bool is_other_cluster(ClusterId id) const {
    const ClusterId own_id = state_machine.get_cluster_id();
    return id != own_id && id != ClusterId{} && own_id != ClusterId{};
  }
  const Log& get_log() const { return storage.get_log(); }
  const Ballot& get_promised_ballot() const { return storage.get_state().promised_ballot; }
};

}  // namespace reckon::paxos
