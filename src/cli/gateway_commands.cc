#include <nlohmann/json.hpp>

#include "cli/command_groups.h"
#include "cli/object_argument.h"
#include "config/client_config.h"
#include "daemon/run_daemon.h"
#include "gateway/auth/scoped_token.h"
#include "http/text_encoding.h"

namespace reckon {
namespace {

constexpr Duration kMaxTokenLifetime = std::chrono::days(365);

struct RunArguments {
  ConnectionArguments connection;
  GatewayArguments gateway;
};

struct TokenArguments {
  ConnectionArguments connection;
  std::string scope;
  bool can_read = false;
  bool can_write = false;
  Duration lifetime = 1h;
  bool prints_json = false;
};

Result<void> run_gateway(const RunArguments& arguments) {
  GatewayArguments gateway = arguments.gateway;
  gateway.config_path = arguments.connection.config_path;
  gateway.cluster_timeout = arguments.connection.timeout;
  return run_gateway_daemon(gateway);
}

Result<void> run_gateway_token(const TokenArguments& arguments) {
  const auto [pool, prefix] = parse_prefix_argument(arguments.scope);
  if (pool.empty() || (!arguments.can_read && !arguments.can_write)) {
    return make_error(ErrorCode::InvalidArgument, "a token needs a bucket, and --read or --write");
  }
  if (arguments.lifetime > kMaxTokenLifetime) {
    return make_error(ErrorCode::InvalidArgument, "--expires must be at most {}h",
                      kMaxTokenLifetime / 1h);
  }
  const Result<ClientConfig> config = load_client_config(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(config);
  const gateway::ScopedToken token{config->key.name,
                                   {pool, arguments.can_read, arguments.can_write},
                                   prefix,
                                   std::chrono::system_clock::now() + arguments.lifetime};
  const std::string text = gateway::sign_token(token, *derive_s3_secret(config->key));
  if (arguments.prints_json) {
    print_json({{"token", text}, {"expiry_time", format_iso_date(token.expiry_time)}});
  } else {
    fmt::print("{}\n", text);
  }
  return {};
}

void add_run_command(Command group) {
  const Command run = group.add_subcommand(
      "run", "Run an S3 gateway in the foreground, with a gateway or admin key",
      "reckon gateway run --listen 127.0.0.1:9000\n"
      "reckon gateway run --config gateway.toml --listen 0.0.0.0:443 "
      "--set tls.certificate=chain.pem --set tls.private_key=key.pem");
  auto& [connection, gateway] = run.set_action(run_gateway);
  run.add_connection_options(connection);
  run.add_option("--listen", gateway.listen_address, "Address of the S3 endpoint")
      .set_value_name("HOST:PORT")
      .set_required();
  run.add_option("--metrics-listen", gateway.metrics_address,
                 "Address of /metrics and /health (default: a free loopback port)")
      .set_value_name("HOST:PORT");
  run.add_option("--set", gateway.overrides, "Override a key of the configuration file")
      .set_value_name("TABLE.KEY=VALUE");
}

void add_token_command(Command group) {
  const Command token = group.add_subcommand(
      "token",
      "Print a bearer token with part of this key's rights, without contacting the cluster",
      "reckon gateway token videos/live/channel1/ --write --expires 6h");
  TokenArguments& arguments = token.set_action(run_gateway_token);
  token.add_connection_options(arguments.connection);
  token.add_json_flag(arguments.prints_json);
  token.add_option("SCOPE", arguments.scope, "The keys that the token covers")
      .set_value_name("BUCKET[/PREFIX]")
      .set_required();
  token.add_flag("--read", arguments.can_read, "Permit reading and listing");
  token.add_flag("--write", arguments.can_write, "Permit writing and deleting");
  token.add_duration_option("--expires", arguments.lifetime, "Lifetime of the token");
}

}  // namespace

void add_gateway_commands(Command root) {
  const Command group = root.add_group("gateway", "Serve the S3 protocol");
  add_run_command(group);
  add_token_command(group);
}

}  // namespace reckon
