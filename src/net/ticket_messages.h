#pragma once

// The notices of TicketExchange. A lifetime counts from the arrival of its message.

#include "runtime/transport.h"

namespace reckon::net {

struct TicketNotice {
  static constexpr MessageType kType{90};

  std::string identity;
  Bytes secret;
  Duration lifetime{};
};

struct TicketKeysNotice {
  static constexpr MessageType kType{91};
  struct Key {
    uint64_t id = 0;
    Bytes secret;
    Duration lifetime{};
  };

  std::vector<Key> keys;
};

}  // namespace reckon::net
