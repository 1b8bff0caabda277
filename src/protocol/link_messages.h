#pragma once

// Messages that test the link to a server, and that carry calls around a broken link.

#include "runtime/transport.h"

namespace reckon {

// What a process has established about its link to a storage node that does not answer it.
enum class LinkFault : uint8_t {
  // The link loses packets or refuses connections, and calls go through a relay.
  RelayedByNode = 0,
  RelayedByMonitor = 1,
  // No relay reaches the node, although a majority of the monitors answers the sender.
  PeerIsolated = 2,
  // No relay reaches the node, and only a minority of the monitors answers the sender.
  SenderIsolated = 3,
  // The node's host acknowledges packets, but its process answers nothing.
  PeerSilent = 4,
};

// Every monitor and storage node answers this from memory.
struct PingRequest {
  static constexpr MessageType kType{11};
  struct Reply {};
};

// A request or notice inside another message.
struct EnclosedMessage {
  MessageType type;
  Bytes body;
};

// Asks a relay, which is any monitor or storage node, to pass `message` to node `node_id`. The
// relay never retries, and returns the node's reply unchanged. Its own errors are:
//   Unavailable      not forwarded: the node is down in an epoch after `epoch`
//   ConnectFailed    not forwarded: the node is unknown, or a limit of the relay is reached
//   ConnectionLost   the node may have received `message`
struct ForwardRequest {
  static constexpr MessageType kType{12};
  // Leaves room in a frame for the other fields of a ForwardedRequest.
  static constexpr size_t kMaxBodySize = kMaxFrameBodySize - kKiB;
  // The reply has the type that `message` defines.
  using Reply = PingRequest::Reply;

  NodeId node_id;
  Epoch epoch;
  // Only a storage node may choose it. All other senders get Channel::Relayed.
  Channel channel = Channel::Data;
  bool is_notice = false;
  EnclosedMessage message;
};

// From a relay. The node handles `message` with the current rights of the original sender's key.
struct ForwardedRequest {
  static constexpr MessageType kType{13};
  using Reply = ForwardRequest::Reply;

  std::string key_name;
  // A relay with outdated keys may have accepted an earlier key of the same name.
  std::string key_secret;
  EnclosedMessage message;
};

}  // namespace reckon
