// The limit of loopback TCP: 64-byte requests and replies of one size, with one system call for
// each and no encryption, framing or storage.

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "loopback_sockets.h"
#include "net/poller.h"
#include "net/transport_options.h"

namespace reckon {
namespace {

constexpr ssize_t kRequestSize = 64;
constexpr Duration kDuration = 2s;

struct Loop {
  net::Poller poller;
  std::deque<int> idle_sockets;
  std::atomic<uint64_t> reply_count = 0;
  clockid_t cpu_clock = 0;

  void add_server_socket(int socket, size_t reply_size) {
    poller.add(socket, EPOLLIN, [=, this](uint32_t) {
      receive_message(socket, kRequestSize);
      send_message(socket, reply_size);
      ++reply_count;
    });
  }

  void add_client_socket(int socket, size_t reply_size) {
    idle_sockets.push_back(socket);
    poller.add(socket, EPOLLIN, [=, this](uint32_t) {
      receive_message(socket, reply_size);
      idle_sockets.push_back(socket);
      send_request();
    });
  }

  void send_request() {
    send_message(idle_sockets.front(), kRequestSize);
    idle_sockets.pop_front();
  }

  void start_thread() {
    std::thread thread([this] {
      while (true) {
        if (!poller.dispatch_next(net::Poller::Priority::Normal)) poller.poll(true);
      }
    });
    ::pthread_getcpuclockid(thread.native_handle(), &cpu_clock);
    thread.detach();
  }
};

[[noreturn]] void measure_and_exit(size_t server_count, size_t client_count,
                                   size_t connection_count, size_t concurrency, size_t reply_size) {
  // Raises the descriptor limit.
  raise_descriptor_limit();
  const int listener = create_listener();

  std::vector<Loop> servers(server_count);
  std::vector<Loop> clients(client_count);
  for (size_t index = 0; index < connection_count; ++index) {
    const auto [client_socket, server_socket] = open_connection(listener);
    clients[index / server_count % client_count].add_client_socket(client_socket, reply_size);
    servers[index % server_count].add_server_socket(server_socket, reply_size);
  }
  for (size_t index = 0; index < concurrency; ++index) clients[index % client_count].send_request();
  std::ranges::for_each(servers, &Loop::start_thread);
  std::ranges::for_each(clients, &Loop::start_thread);
  std::this_thread::sleep_for(kDuration);

  double reply_count = 0;
  double cpu_us = 0;
  for (const Loop& server : servers) {
    reply_count += server.reply_count;
    cpu_us += read_cpu_clock_us(server.cpu_clock);
  }
  fmt::print("{{\"ops_per_s\": {}, \"server_cpu_us\": {}}}\n", reply_count / (kDuration / 1s),
             cpu_us / reply_count);
  // Unlike a return, this does not destroy the loops that the threads still use.
  std::exit(0);
}

}  // namespace
}  // namespace reckon

int main(int argc, char** argv) {
  if (argc != 6 || std::stoul(argv[5]) > reckon::kMaxMessageSize) {
    fmt::print(
        stderr,
        "usage: tcp_limit SERVER_THREADS CLIENT_THREADS CONNECTIONS CONCURRENCY REPLY_BYTES\n");
    return 2;
  }
  reckon::measure_and_exit(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]),
                           std::stoul(argv[4]), std::stoul(argv[5]));
}
