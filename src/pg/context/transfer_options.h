#pragma once

#include "rpc/messenger.h"

namespace reckon {

// For a call that carries object data, or shares a connection with such calls. It does not time out
// while data arrives, because its repetition would take as long.
inline CallOptions make_transfer_options(Duration timeout, Channel channel) {
  return {.timeout = timeout, .channel = channel, .waits_for_transfer = true};
}

}  // namespace reckon
