#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Has the leader check and record this monitor's mount point. Stops the process if it is refused.
Task<void> register_monitor(const MonitorContext& context);

}  // namespace reckon
