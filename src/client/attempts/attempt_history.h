#pragma once

#include <absl/container/inlined_vector.h>

#include "client/attempts/attempt_window.h"
#include "runtime/transport.h"

namespace reckon {

// The way to one process of a storage node.
struct NodePath {
  NodeId node;
  BootId boot_id;
  // RelayTable::Relay::id, or 0 for the direct link.
  uint32_t relay_id = 0;
};

enum class Medium : uint8_t { Datagram, Connection, NewConnection };

// What limits a transmission. A request to a failed node loads nobody, and needs no limit.
enum class Payer : uint8_t { Window, Budget, Nobody };

// One transmission of a request.
struct Attempt {
  NodePath path;
  Medium medium = Medium::Connection;
  Payer payer = Payer::Window;
  MonotonicTime send_time;
  // Later than `send_time` once a probe has followed the request on its connection.
  MonotonicTime probe_time = send_time;
  // A large frame makes progress on its connection.
  bool is_transferring = false;
  bool is_pending = true;
  // Its connection has been closed, which says nothing about its node.
  bool is_cancelled = false;
  uint32_t number = 0;
  ConnectionId connection;

  bool is_datagram() const { return medium == Medium::Datagram; }
  bool opens_connection() const { return medium == Medium::NewConnection; }
  bool is_relayed() const { return path.relay_id != 0; }
};

// An operation, and what it has done so far.
struct AttemptHistory {
  struct Failure {
    ErrorCode code = ErrorCode::Unavailable;
    MonotonicTime time;
    // Since the attempt was sent.
    Duration latency{};
    // What an overloaded node has asked for.
    Duration min_retry_delay{};
  };

  RequestKind kind = RequestKind::Read;
  Channel channel = Channel::Data;
  // The size of the data in a request, or the size that is expected in a reply.
  size_t size_bytes = 0;
  bool allows_datagrams = true;

  // Oldest first: those that are pending, and the last finished one on each path.
  absl::InlinedVector<Attempt, 1> attempts;
  uint32_t attempt_count = 0;
  // The start of the operation until there is an attempt. A wait in the window is no sign of a
  // fault.
  MonotonicTime first_send_time;
  // Of the last attempt that the window has paid for.
  MonotonicTime window_send_time;
  std::optional<Failure> last_failure;
  // Of the last poll or ping.
  MonotonicTime query_time = MonotonicTime::min();
  bool has_queried_since_attempt = false;
  // From 0.5 to 1. It scales the current back-off.
  double jitter = 1;

  // The result is valid until the next call.
  Attempt& add_attempt(Attempt attempt) {
    const auto replaced = std::ranges::remove_if(attempts, [&](const Attempt& other) {
      return !other.is_pending && other.path.node == attempt.path.node &&
             other.is_relayed() == attempt.is_relayed();
    });
    attempts.erase(replaced.begin(), replaced.end());
    attempt.number = ++attempt_count;
    if (attempt_count == 1) first_send_time = attempt.send_time;
    if (attempt.payer == Payer::Window) window_send_time = attempt.send_time;
    has_queried_since_attempt = false;
    return attempts.emplace_back(attempt);
  }

  Attempt& get_attempt(uint32_t number) {
    return *std::ranges::find(attempts, number, &Attempt::number);
  }
  bool is_large() const { return size_bytes >= kMinBulkSize; }
  bool has_pending_attempt() const { return std::ranges::any_of(attempts, &Attempt::is_pending); }
};

}  // namespace reckon
