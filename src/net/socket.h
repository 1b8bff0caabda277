#pragma once

// Non-blocking TCP sockets. Errors have ErrorCode::IoError unless the address is malformed.

#include <sys/socket.h>

#include <vector>

#include "common/file_descriptor.h"
#include "runtime/transport.h"

namespace reckon::net {

// With the overhead of TLS, this much fits in the 64 KiB packet that TCP hands to a device. If TCP
// paces, each further packet of one send() costs a timer interrupt. See journal/send-size.md.
inline constexpr size_t kMaxSendSize = 65'000;

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* get_sockaddr() { return reinterpret_cast<sockaddr*>(&storage); }
};

enum class ResolveMode : uint8_t { NumericOnly, Blocking };

// Returns the endpoints of `address`, best first.
Result<std::vector<Endpoint>> resolve_address(const Address& address, ResolveMode mode);

Address format_endpoint(Endpoint endpoint);
Address get_local_address(const FileDescriptor& socket);

// The kernel closes a connection whose peer accepts no data for `dead_peer_timeout`. Accepted
// sockets inherit that from the listening socket.
// Blocks while it resolves `address`.
Result<FileDescriptor> open_listening_socket(const Address& address, Duration dead_peer_timeout);
Result<FileDescriptor> listen_on_free_loopback_port(Duration dead_peer_timeout);
// The socket becomes writable when the attempt ends.
Result<FileDescriptor> open_connecting_socket(Endpoint endpoint, Duration dead_peer_timeout);
// Reports a timeout if the attempt has not ended.
Result<void> get_connect_result(const FileDescriptor& socket);
// For a socket that has just connected. Keeps the default window after a slow or repeated SYN.
void enlarge_receive_window_unless_queued(const FileDescriptor& socket);
// Returns whether a SYN is unanswered.
bool is_connecting(const FileDescriptor& socket);
// Returns whether data is unacknowledged after the retransmission timeout, or after 1 s if that is
// less. `reply_wait` is the time for which requests on `socket` have been pending without a reply.
bool is_losing_packets(const FileDescriptor& socket, Duration reply_wait);
Duration get_acknowledgement_age(const FileDescriptor& socket);
// The first six retransmissions do not back off, which shortens the stall after a brief outage.
void enable_fast_retransmission(const FileDescriptor& socket, Duration dead_peer_timeout);
// Returns whether data has arrived within about two retransmission timeouts.
bool is_receiving(const FileDescriptor& socket);
// Returns whether data is in flight, and none of it has timed out.
bool is_sending(const FileDescriptor& socket);

// The socket counts as readable only once `size_bytes` have arrived, or its buffer is full.
void set_receive_low_watermark(const FileDescriptor& socket, size_t size_bytes);
size_t count_unread_bytes(const FileDescriptor& socket);

enum class InputState : uint8_t { Empty, Readable, Closed };

// Returns Closed once the peer has closed the connection, even if unread data remains.
InputState poll_input(const FileDescriptor& socket);

tl::unexpected<Error> make_socket_error(int error_number);

}  // namespace reckon::net
