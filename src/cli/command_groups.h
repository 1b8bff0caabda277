#pragma once

#include "cli/command.h"

namespace reckon {

// Each add_NAME_commands() is defined in NAME_commands.cc and called from main.cc. Keep them
// sorted.

void add_access_commands(Command root);
void add_bench_commands(Command root);
void add_cluster_commands(Command root);
void add_completion_commands(Command root);
void add_daemon_commands(Command root);
void add_gateway_commands(Command root);
void add_key_commands(Command root);
void add_log_commands(Command root);
void add_map_commands(Command root);
void add_map_simulate_commands(Command root);
void add_monitor_commands(Command root);
void add_monitor_recover_commands(Command root);
void add_node_change_commands(Command root);
void add_node_report_commands(Command root);
void add_object_commands(Command root);
void add_pg_commands(Command root);
void add_pool_commands(Command root);
void add_prefix_commands(Command root);
void add_scrub_commands(Command root);
void add_status_commands(Command root);
void add_top_commands(Command root);
void add_upgrade_commands(Command root);

}  // namespace reckon
