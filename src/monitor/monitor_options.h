#pragma once

#include "map/cluster_map.h"
#include "runtime/transport.h"

namespace reckon {

struct FailureDetectorOptions {
  // A node is marked down after this long without a heartbeat.
  Duration heartbeat_timeout = 700ms;
  // A node is marked out after being down for this long.
  Duration out_timeout = 10min;
  // A node that fails repeatedly is held down for this long, doubling with each further failure.
  Duration initial_hold_down = 5s;
  Duration max_hold_down = 5min;
};

struct MonitorOptions {
  MonitorId id;
  Address listen_address;
  // All monitors, this one included. The replicated state overrides the list.
  std::vector<MonitorInfo> monitors;
  // The key, of Role::Monitor, that the transport presents. It is accepted even without state.
  AccessKey monitor_key;

  Duration lease_duration = 400ms;
  FailureDetectorOptions failure_detector;
};

}  // namespace reckon
