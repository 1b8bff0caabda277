#include "cli/admin_connection.h"

#include "map/map_update.h"

namespace reckon {

Result<std::unique_ptr<AdminConnection>> AdminConnection::open(
    const ConnectionArguments& arguments) {
  const Result<ClientConfig> config = load_client_config(arguments.config_path);
  RECKON_RETURN_IF_ERROR(config);
  return std::make_unique<AdminConnection>(*config, arguments.timeout);
}

AdminConnection::AdminConnection(const ClientConfig& config, Duration timeout)
    : config_(config),
      timeout_(timeout),
      transport_(loop_, config.key),
      messenger_(loop_, transport_),
      leader_(loop_, messenger_, config.monitor_addresses) {}

Result<MapPointer> AdminConnection::read_map(std::optional<Epoch> epoch, Duration max_timeout) {
  return call_leader(ReadMapRequest{epoch}, max_timeout).and_then(decode_full_map);
}

void AdminConnection::follow_monitors(const ClusterMap& map) {
  config_.monitor_addresses = list_monitor_addresses(map);
  leader_.set_monitor_addresses(config_.monitor_addresses);
}

Result<MapPointer> decode_full_map(const MapUpdate& update) {
  if (update.encoded.empty()) return make_error(ErrorCode::ProtocolError, "the reply has no map");
  return apply_map_update(nullptr, update);
}

}  // namespace reckon
