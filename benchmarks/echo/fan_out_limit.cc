// The least CPU time of a request to each of many idle processes, as for one page of a listing:
// epoll_wait, recv and send, with no encryption, framing or storage.

#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include "loopback_sockets.h"
#include "net/poller.h"
#include "net/transport_options.h"

namespace reckon {
namespace {

// About the sizes for a node with 20 of the pgs and one of the keys.
constexpr ssize_t kRequestSize = 150;
constexpr ssize_t kReplySize = 200;
constexpr int kRoundCount = 400;

struct Server {
  int client_socket = -1;
  clockid_t cpu_clock = 0;
};

// The new process ends with this one.
Server start_server(int listener) {
  const auto [client_socket, server_socket] = open_connection(listener);
  const pid_t pid = ::fork();
  RECKON_ASSERT(pid >= 0, "fork: {}", strerror(errno));
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    net::Poller poller;
    poller.add(server_socket, EPOLLIN, [socket = server_socket](uint32_t) {
      receive_message(socket, kRequestSize);
      send_message(socket, kReplySize);
    });
    while (true) {
      if (!poller.dispatch_next(net::Poller::Priority::Normal)) poller.poll(true);
    }
  }
  Server server{client_socket};
  RECKON_ASSERT(::clock_getcpuclockid(pid, &server.cpu_clock) == 0);
  return server;
}

// Returns the CPU time of all servers since their start.
double run_rounds(std::span<const Server> servers, int round_count, Duration pause) {
  for (int round = 0; round < round_count; ++round) {
    for (const Server& server : servers) send_message(server.client_socket, kRequestSize);
    for (const Server& server : servers) receive_message(server.client_socket, kReplySize);
    std::this_thread::sleep_for(pause);
  }
  double cpu_us = 0;
  for (const Server& server : servers) cpu_us += read_cpu_clock_us(server.cpu_clock);
  return cpu_us;
}

void measure_fan_out(size_t server_count, Duration pause) {
  raise_descriptor_limit();
  const int listener = create_listener();
  std::vector<Server> servers(server_count);
  for (Server& server : servers) server = start_server(listener);
  const double start_cpu_us = run_rounds(servers, 1, pause);
  const double cpu_us = run_rounds(servers, kRoundCount, pause) - start_cpu_us;
  fmt::print("{{\"server_cpu_ms_per_round\": {:.2f}}}\n", cpu_us / 1000 / kRoundCount);
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: fan_out_limit SERVER_PROCESSES PAUSE_MS\n");
    return 2;
  }
  reckon::measure_fan_out(std::stoul(argv[1]), std::chrono::milliseconds(std::stoul(argv[2])));
}
