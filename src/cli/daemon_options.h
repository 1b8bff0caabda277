#pragma once

#include "cli/command.h"
#include "daemon/run_daemon.h"

namespace reckon {

// Adds --config, --id, --dir, --listen and --set.
void add_process_options(Command command, DaemonArguments& arguments);

}  // namespace reckon
