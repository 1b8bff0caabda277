#include <openssl/crypto.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command_groups.h"
#include "daemon/signals.h"

// jemalloc reads this variable. Without a background thread, it releases freed pages only during
// further allocations, so an idle daemon would keep them (journal/process-footprint.md).
const char* malloc_conf = "background_thread:true,max_background_threads:1";

namespace reckon {
namespace {

// The order is that of --help.
void add_all_commands(Command root) {
  add_object_commands(root);
  add_prefix_commands(root);
  root.end_section("Objects");

  add_cluster_commands(root);
  add_upgrade_commands(root);
  add_status_commands(root);
  add_top_commands(root);
  add_pool_commands(root);
  add_pg_commands(root);
  add_key_commands(root);
  add_access_commands(root);
  add_scrub_commands(root);
  add_log_commands(root);
  // Several files add subcommands to these groups.
  root.add_group("node", "Run and administer storage nodes");
  root.add_group("monitor", "Run and administer monitors");
  root.add_group("map", "Inspect, balance and simulate the cluster map");
  add_daemon_commands(root);
  add_gateway_commands(root);
  add_node_report_commands(root);
  add_node_change_commands(root);
  add_monitor_commands(root);
  add_monitor_recover_commands(root);
  add_map_commands(root);
  add_map_simulate_commands(root);
  root.end_section("Administration");

  add_bench_commands(root);
  add_completion_commands(root);
  root.end_section("Tools");
}

}  // namespace
}  // namespace reckon

int main(int argument_count, char** arguments) {
  // reckon node|monitor|gateway run
  if (argument_count > 2 && std::string_view(arguments[2]) == "run") {
    reckon::ignore_disconnection_signals();
    reckon::exit_on_termination_signals();
  }
  // Freeing OpenSSL's tables at exit would only lengthen each command.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  // The default logger would mix its lines into the result on standard output.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("reckon"));
  return reckon::run_command_line(argument_count, arguments, reckon::add_all_commands);
}
