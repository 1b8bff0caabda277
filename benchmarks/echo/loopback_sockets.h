#pragma once

// Blocking TCP sockets on loopback. Any failure aborts the process.

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cstring>
#include <ctime>

#include "common/assertion.h"
#include "common/units.h"

namespace reckon {

constexpr ssize_t kMaxMessageSize = 64 * kKiB;

inline int create_socket() {
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  RECKON_ASSERT(socket >= 0, "socket: {}", strerror(errno));
  return socket;
}

inline void send_message(int socket, ssize_t size) {
  static constexpr std::array<char, kMaxMessageSize> kContent{};
  RECKON_ASSERT(::send(socket, kContent.data(), size, 0) == size);
}

inline void receive_message(int socket, ssize_t size) {
  std::array<char, kMaxMessageSize> buffer;
  RECKON_ASSERT(::recv(socket, buffer.data(), size, MSG_WAITALL) == size);
}

// Returns the client end and the server end. Both stay open until the process exits.
inline std::pair<int, int> open_connection(int listener) {
  sockaddr address{};
  socklen_t address_size = sizeof address;
  ::getsockname(listener, &address, &address_size);
  const int client = create_socket();
  RECKON_ASSERT(::connect(client, &address, address_size) == 0, "connect: {}", strerror(errno));
  const int server = ::accept(listener, nullptr, nullptr);
  const int enabled = 1;
  for (const int socket : {client, server}) {
    RECKON_ASSERT(::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) == 0);
  }
  return {client, server};
}

inline int create_listener() {
  const int listener = create_socket();
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  RECKON_ASSERT(::bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  RECKON_ASSERT(::listen(listener, 1) == 0);
  return listener;
}

inline double read_cpu_clock_us(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

}  // namespace reckon
