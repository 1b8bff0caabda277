#pragma once

// Finds the daemons that a revocation would cut off.

#include "monitor/monitor_context.h"
#include "monitor/state/state_draft.h"

namespace reckon {

// Makes this monitor tell the others which key it uses.
void serve_key_name(const MonitorContext& context);

// These fail with Unsafe, and name the users of `key_name`. A monitor that does not answer may be
// one. A node is one unless it has stopped cleanly, or is both down and out.
Task<Result<void>> check_no_monitor_uses_key(const MonitorContext& context, std::string key_name);
Result<void> check_no_node_uses_key(const StateDraft& draft, const std::string& key_name);

}  // namespace reckon
