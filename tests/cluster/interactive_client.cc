// Usage: interactive_client CONFIG
//
// Reads "KEY VALUE" lines, puts each in pool "default" and prints the result as JSON. Between lines
// its event loop does not run, so its map is frozen.

#include <iostream>
#include <nlohmann/json.hpp>

#include "common/assertion.h"
#include "sdk/client_loop.h"

namespace reckon {
namespace {

nlohmann::json put_object(ClientLoop& client, const std::string& key, const std::string& value) {
  std::optional<Result<Version>> version;
  client.core.put("default", key, Bytes::copy_from(value), {.timeout = 60s},
                  [&](Result<Version> result) { version = std::move(result); });
  client.event_loop.run_until([&] { return version.has_value(); });
  RECKON_ASSERT(*version, "{}", version->error().message);
  const ClientCounters& counters = client.context.get_counters();
  return {{"version", **version},
          {"epoch", client.core.get_map_stamp().epoch.value},
          {"retry_count", counters.retry_count},
          {"rejection_count", counters.rejection_count},
          {"map_poll_count", counters.map_poll_count},
          {"map_update_bytes", counters.map_update_bytes},
          {"full_map_fetch_count", counters.full_map_fetch_count},
          {"monitor_request_count", counters.monitor_request_count}};
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  RECKON_ASSERT(argc == 2, "usage: interactive_client CONFIG");
  reckon::ClientLoop client(reckon::load_client_config(argv[1]).value(),
                            reckon::get_process_connection_limit());
  for (std::string key, value; std::cin >> key >> value;) {
    std::cout << reckon::put_object(client, key, value) << '\n' << std::flush;
  }
}
