#pragma once

#include <string>

#include "common/units.h"
#include "reckon/bytes.h"
#include "runtime/transport.h"

namespace reckon::datagram {

// Asks a monitor or storage node, on a direct connection, for a ticket that every storage node
// accepts from that connection's IP address.
struct TicketRequest {
  static constexpr MessageType kType{92};
  struct Reply {
    uint64_t ticket_key_id = 0;
    Bytes ticket_id;
    std::string key_name;
    Bytes secret;
    // Counts from the arrival of the reply.
    Duration lifetime{};

    bool is_valid() const {
      return ticket_id.size() == 16 && key_name.size() <= UINT8_MAX && secret.size() == 32;
    }
  };
};

}  // namespace reckon::datagram
