#pragma once

#include "config/config_reader.h"
#include "config/config_writer.h"

namespace reckon {

// What any participant needs to reach a cluster. The files of daemons add their own tables.
//
//   monitors = ["10.0.0.1:7100", "10.0.0.2:7100", "10.0.0.3:7100"]
//
//   [key]
//   name = "admin"
//   secret = "<64 hexadecimal digits>"
struct ClientConfig {
  std::vector<Address> monitor_addresses;
  // Only `name` and `secret` are stored, because the cluster decides the role and rights of a key.
  AccessKey key;
  // The optional top-level key `zone`: the availability zone in which a client or gateway runs.
  std::string zone;
  // The optional array `contact_nodes`; see ClientCoreOptions::contact_addresses.
  std::vector<Address> contact_addresses;
};

// For a file that has nothing else.
Result<ClientConfig> load_client_config(const std::string& path);
Result<void> save_client_config(const std::string& path, const ClientConfig& config);

// For a file with further tables, which the caller reads or adds afterwards.
ClientConfig read_client_config(ConfigReader& reader);
void add_client_config(ConfigWriter& writer, const ClientConfig& config);

}  // namespace reckon
