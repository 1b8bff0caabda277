#pragma once

// The public streams. Each runs its sans-I/O stream on a background `loop`, so that chunks are
// transferred while the caller produces or consumes data.

#include "client/stream_reader.h"
#include "client/stream_writer.h"
#include "sdk/call_dispatcher.h"

namespace reckon {

std::unique_ptr<ObjectWriter> adapt_stream(CallDispatcher& dispatcher, ClientLoop& loop,
                                           StreamWriter writer);
std::unique_ptr<ObjectReader> adapt_stream(CallDispatcher& dispatcher, ClientLoop& loop,
                                           StreamReader reader);

}  // namespace reckon
