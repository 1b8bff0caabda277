#pragma once

#include "gateway/auth/directory_poller.h"
#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

struct S3Call {
  std::string method;
  // No path, name or value needs percent-encoding.
  std::string path;
  std::map<std::string, std::string> query;
  std::map<std::string, std::string> headers;
  std::string body;
  // Signs the call, unless it is absent.
  std::optional<AccessKey> key = make_test_key(Role::Client);
  std::function<bool()> is_connection_closed = [] { return false; };
  // If set, the call is chunked and has a token of `key`, as ffmpeg sends it.
  struct Stream {
    uint64_t connection_id = 0;
    // The times for which the start and the end of the call have waited in the gateway's kernel.
    Duration start_delay{};
    Duration end_delay{};
    // The time that the gateway waits for the body.
    Duration body_duration{};
  };
  std::optional<Stream> stream;
  // For which a call without `stream` has waited in the gateway's kernel.
  Duration kernel_delay{};
  bool has_unread_tls_input = false;
  // Where the input that follows the call on its connection is.
  enum class NextInput : uint8_t { None, Buffered, Unread };
  NextInput next_input = NextInput::None;
  // For a call without `stream`, runs between the gateway's reads of its clock and of the age of
  // the last input. It may advance that clock.
  std::function<void()> before_input_age_query = [] {};
};

struct S3Reply {
  // Empty on success.
  std::string error_code;
  std::string etag;
  // Or the message of the error.
  std::string body;
};

// The production request logic of a gateway, without HTTP framing, on its own machine.
class SimulatedGateway {
 public:
  // The cluster must have `key`. Without `cluster_timeout`, each process draws 1 s or 5 s.
  SimulatedGateway(SimulatedCluster& cluster, const std::string& name, AccessKey key,
                   std::optional<Duration> cluster_timeout = std::nullopt);
  SimulatedGateway(const SimulatedGateway&) = delete;
  ~SimulatedGateway() { machine_.crash(); }

  SimulatedMachine& get_machine() const { return machine_; }
  gateway::DirectoryPoller& get_poller() const;

  Future<S3Reply> send_call(S3Call call);
  // The calls in progress end with InternalError, like any other whose outcome is unknown.
  void restart_process();

 private:
  class Server;

  SimulatedCluster& cluster_;
  SimulatedMachine& machine_;
  AccessKey key_;
  std::optional<Duration> cluster_timeout_;
  Server* server_ = nullptr;
  std::vector<Future<S3Reply>> replies_;
};

}  // namespace reckon::simulation
