#pragma once

#include <map>

#include "map/cluster_map.h"
#include "rpc/messenger.h"

namespace reckon {

// Dates the versions that a node writes. All nodes follow the median of the monitors' wall clocks,
// so a new primary needs no earlier version of a key to date the next one after it.
class ReferenceClock {
 public:
  // `map` is the node's current map, or null. It must outlive this object.
  ReferenceClock(Scheduler& scheduler, Messenger& messenger, const MapPointer& map);

  // Returns this node's wall time, or the nearest time that the median can have. Until a majority
  // of the monitors has answered once, it returns the former.
  WallTime get_time() const;

 private:
  // A monitor's clock showed `value` between the two other times.
  struct Reading {
    WallTime value;
    MonotonicTime request_time;
    MonotonicTime reply_time;
  };

  Task<void> poll_monitors();
  Task<void> read_clock(MonitorInfo monitor);

  Scheduler& scheduler_;
  Messenger& messenger_;
  const MapPointer& map_;
  std::map<MonitorId, Reading> readings_;
  TaskScope tasks_;
};

}  // namespace reckon
