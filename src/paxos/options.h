#pragma once

#include <map>

#include "common/ids.h"
#include "common/units.h"
#include "runtime/transport.h"

namespace reckon::paxos {

using Members = std::map<MonitorId, Address>;
// Every id is below this.
inline constexpr uint32_t kMaxMemberCount = 5;

// The index of the snapshot that starts a new or rebuilt cluster. Index 0 means "no state".
inline constexpr uint64_t kFirstIndex = 1;

inline constexpr size_t kMaxCommandSize = 8 * kMiB;

struct Options {
  MonitorId id;
  // Every monitor, including this one. Used only while the directory has no state.
  Members seed_members;

  // The leader's heartbeat period. Timeouts that count ticks widen when the observer runs late.
  Duration tick_interval = 50ms;
  // A follower campaigns after 1 to 1.5 times this many ticks without a message from a leader. A
  // leader resigns after twice this many ticks without replies from a majority.
  uint32_t election_timeout_ticks = 7;
  // A monitor whose write has waited for this many ticks counts as absent from elections,
  // recoveries and cold starts.
  uint32_t disk_stall_ticks = 40;
  // For calls that are answered from memory.
  Duration probe_timeout = 500ms;
  // For calls that wait for a disk or transfer entries.
  Duration call_timeout = 3s;
  // How long Replica::wait_for_full_replication() waits for the slowest monitor.
  Duration full_replication_timeout = 50ms;

  // A leader whose event loop is stalled for this share of the time hands over to a follower that
  // has at most a quarter as many. The interval between its handovers doubles.
  uint32_t handover_stalled_percent = 40;
  Duration min_handover_interval = 20s;
  Duration max_handover_interval = 2h;

  // How long a cold start waits for absent monitors before it relies on witnesses instead.
  Duration absent_monitor_timeout = 1s;
  // How long a witness report counts. Several times the nodes' reporting interval.
  Duration witness_report_lifetime = 3s;

  // Bounds the entries, or the part of a snapshot, in one message. An entry is never split.
  size_t max_batch_bytes = 512 * kKiB;
  // Unanswered batches per follower.
  uint32_t max_pipeline_depth = 16;
  // Further proposals fail with ErrorCode::Overloaded.
  size_t max_uncommitted_bytes = 64 * kMiB;
  // A snapshot is taken when the entries since the last one exceed both this and its size.
  size_t snapshot_threshold_bytes = 1 * kMiB;
};

}  // namespace reckon::paxos
