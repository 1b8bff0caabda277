#include "config/client_config.h"

#include "common/result.h"

namespace reckon {

ClientConfig read_client_config(ConfigReader& reader) {
  ClientConfig config;
  reader.require("monitors");
  reader.read_addresses("monitors", config.monitor_addresses);
  reader.read_addresses("contact_nodes", config.contact_addresses);
  reader.read("zone", config.zone);
  reader.read_access_key("key", config.key);
  return config;
}

void add_client_config(ConfigWriter& writer, const ClientConfig& config) {
  writer.add_strings("monitors", config.monitor_addresses);
  if (!config.contact_addresses.empty()) {
    writer.add_strings("contact_nodes", config.contact_addresses);
  }
  if (!config.zone.empty()) writer.add_string("zone", config.zone);
  writer.start_table("key");
  writer.add_access_key(config.key);
}

Result<ClientConfig> load_client_config(const std::string& path) {
  Result<ConfigReader> reader = ConfigReader::open(path);
  RECKON_RETURN_IF_ERROR(reader);
  ClientConfig config = read_client_config(*reader);
  RECKON_RETURN_IF_ERROR(reader->finish());
  return config;
}

Result<void> save_client_config(const std::string& path, const ClientConfig& config) {
  ConfigWriter writer;
  add_client_config(writer, config);
  return writer.write_file(path);
}

}  // namespace reckon
