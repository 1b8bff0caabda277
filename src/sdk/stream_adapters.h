#pragma once

// The public streams. While one exists, a background thread runs the client's loop, so that chunks
// are transferred while the caller produces or consumes data.

#include "client/stream_reader.h"
#include "client/stream_writer.h"
#include "sdk/call_dispatcher.h"

namespace reckon {

// Each takes over one CallDispatcher::add_stream().
std::unique_ptr<ObjectWriter> adapt_stream(CallDispatcher& dispatcher, StreamWriter writer);
std::unique_ptr<ObjectReader> adapt_stream(CallDispatcher& dispatcher, StreamReader reader);

}  // namespace reckon
