#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

enum class ProcessState : uint8_t { Running, Exited, Unknown };

// Asks the address that the map has for `node_id` whether the process `boot_id` still runs. With
// `is_direct`, a refused connection is conclusive at once, but a broken link hides a running
// process. `timeout_extension` is the result of compute_timeout_extension() for the node's link.
Task<ProcessState> probe_process(const MonitorContext& context, NodeId node_id, BootId boot_id,
                                 bool is_direct = false, Duration timeout_extension = 0s);

}  // namespace reckon
