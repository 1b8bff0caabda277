#pragma once

// The public streams. While one exists, a background thread runs the client's loop, so that chunks
// are transferred while the caller produces or consumes data.

#include "client/stream_reader.h"
#include "client/stream_writer.h"
#include "sdk/call_dispatcher.h"

namespace reckon {

// Each takes over the CallDispatcher::add_stream() that returned `router`.
std::unique_ptr<ObjectWriter> adapt_stream(CallDispatcher& dispatcher, const RequestRouter& router,
                                           StreamWriter writer);
std::unique_ptr<ObjectReader> adapt_stream(CallDispatcher& dispatcher, const RequestRouter& router,
                                           StreamReader reader);

}  // namespace reckon
