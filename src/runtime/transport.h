#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "reckon/bytes.h"
#include "reckon/error.h"
#include "runtime/access_key.h"
#include "runtime/callback.h"
#include "runtime/destination.h"

namespace reckon {

// Never reused by one transport.
using ConnectionId = TaggedInteger<struct ConnectionIdTag, uint64_t>;
using MessageType = TaggedInteger<struct MessageTypeTag, uint16_t>;

inline constexpr size_t kMaxFrameBodySize = 16 * kMiB;

enum class FrameKind : uint8_t { Request = 0, Reply = 1, ErrorReply = 2, Notice = 3 };

struct Frame {
  FrameKind kind = FrameKind::Notice;
  MessageType type;
  // Matches a reply to its request.
  uint64_t call_id = 0;
  Bytes body;
  // Further parts of the body, which let a sender include large data without copying it. A received
  // frame has none.
  std::vector<Bytes> continuation;

  size_t get_body_size() const {
    size_t size = body.size();
    for (const Bytes& part : continuation) size += part.size();
    return size;
  }
};

// Each channel to an address is a separate connection, so that large transfers do not delay small
// requests. Both ends serve Control connections first and never evict them, and serve Bulk
// connections last. Relayed carries the calls that a relay forwards for clients, with their
// priority.
enum class Channel : uint8_t { Control = 0, Data = 1, Bulk = 2, Relayed = 3 };
inline constexpr size_t kChannelCount = 4;

inline bool may_open_channel(Role role, Channel channel) {
  return channel != Channel::Control || role == Role::Node || role == Role::Monitor;
}

// Object data of this size would noticeably delay the small requests behind it on Channel::Data.
inline constexpr size_t kMinBulkSize = 128 * kKiB;

inline Channel choose_channel(size_t data_size) {
  return data_size >= kMinBulkSize ? Channel::Bulk : Channel::Data;
}

// Returns the key with PSK identity `name`, or null to refuse the connection.
using KeyLookup = std::function<std::shared_ptr<const AccessKey>(std::string_view name)>;

// Calls its argument, at once or later, with whether the keys that the KeyLookup had at this call
// have turned out to be complete.
using KeyConfirmation = std::function<void(Callback<bool>)>;

// Runs on the I/O thread that has received the `body` of a large frame, while that is in the CPU's
// cache and no other thread uses it. `peer_key` is as in TransportHandler::handle_frame().
using FrameInspector =
    std::function<void(const std::shared_ptr<const AccessKey>& peer_key, const Bytes& body)>;
using FrameInspectors = std::map<MessageType, FrameInspector>;

// Receives a transport's events, never from inside a call to the transport.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  // `peer_key` authenticated an inbound connection; it is null on an outbound one.
  virtual void handle_frame(ConnectionId connection,
                            const std::shared_ptr<const AccessKey>& peer_key, Frame frame) = 0;

  // Called once for each connection, whichever end closed it. `reason.code` is ConnectFailed or
  // AccessDenied only if no frame can have reached the peer, and ConnectionLost otherwise.
  virtual void handle_disconnect(ConnectionId connection, const Error& reason) = 0;
};

// What the handler of a request needs to answer it.
class FrameSender {
 public:
  virtual ~FrameSender() = default;

  // May queue `frame` until the end of the loop iteration. Has no effect on a closed connection.
  virtual void send(ConnectionId connection, Frame frame) = 0;
};

class DatagramHost;

// Authenticated connections that deliver frames in order. A transport is created with the key that
// its outbound connections present. Not thread-safe.
class Transport : public FrameSender {
 public:
  virtual DatagramHost& get_datagram_host() = 0;

  // Events are discarded while `handler` is null.
  virtual void set_handler(TransportHandler* handler) = 0;

  // Refuses a connection that was opened for another server than `self.server_id`, or whose key
  // fails may_open_channel().
  virtual Result<void> listen(const Destination& self, KeyLookup key_lookup) = 0;
  // While has_undecided_keys(), the refusal of a key waits for `confirm_keys`. The peer gets
  // AccessDenied if that succeeds, and ConnectFailed otherwise.
  void set_key_confirmation(KeyConfirmation confirm_keys) {
    confirm_keys_ = std::move(confirm_keys);
  }

  // `inspector` may see any frame of `type`, or none. A second call for `type` has no effect.
  void add_frame_inspector(MessageType type, FrameInspector inspector) {
    inspectors_.emplace(type, std::move(inspector));
  }

  // Returns the open or opening connection to `destination` on `channel`, starting one if none
  // exists.
  virtual ConnectionId connect(const Destination& destination, Channel channel) = 0;
  // Returns whether a frame to `destination` on `channel` would need no handshake.
  virtual bool is_connected(const Destination& destination, Channel channel) const = 0;

  // Records that the peer of the inbound `connection` is `destination`. Has no effect unless
  // the connection is open and on Channel::Data.
  virtual void set_reverse_connection(const Destination& destination, ConnectionId connection) = 0;
  // Returns the connection that was last recorded for `destination`, if it is still open.
  virtual std::optional<ConnectionId> find_reverse_connection(
      const Destination& destination) const = 0;

  // Returns the peer's address without the port, or no text if `connection` is closed.
  virtual std::string get_peer_host(ConnectionId connection) const = 0;

  virtual void close(ConnectionId connection) = 0;

  // Closes each inbound connection whose key the KeyLookup no longer returns with equal contents.
  virtual void close_revoked_connections() = 0;

  // Returns whether `connection` is open, and TCP is connecting or retransmitting on it.
  virtual bool is_stalled(ConnectionId connection) const = 0;
  // Returns for how long a stalled, established `connection` has had no acknowledgement, or else 0.
  virtual Duration get_stall_duration(ConnectionId /*connection*/) const { return 0s; }
  // Returns whether a large frame is making progress on `connection`, in either direction.
  virtual bool is_transferring(ConnectionId /*connection*/) const { return false; }
  // Returns the size of the frame of which only a part has arrived on `connection`, or else 0.
  virtual size_t get_partial_frame_size(ConnectionId connection) const = 0;
  // Returns for how long handshakes have continuously been waiting for this process's CPU.
  virtual Duration get_handshake_delay() const { return 0s; }

  // Closes each outbound or reverse connection to `destination` that is connecting or
  // retransmitting. TCP doubles its retry interval, so after an outage a new connection is up to
  // seconds faster.
  virtual void close_stalled_connections(const Destination& destination) = 0;

 protected:
  KeyConfirmation confirm_keys_ = [](Callback<bool> on_done) { on_done(false); };
  FrameInspectors inspectors_;
};

}  // namespace reckon
