#pragma once

#include "client/client_context.h"

namespace reckon {

// Limits the chunks of one stream that are in flight. They share the link, so the limit is as many
// as arrived last in half of their timeout.
class ChunkWindow {
 public:
  // As many as one reply may have.
  static constexpr size_t kInitialSize = ReadRequest::kMaxContentSize / kMaxInlineSize;

  ChunkWindow(const ClientContext& context, Duration timeout, size_t initial_size = kInitialSize)
      : context_(&context),
        timeout_(timeout),
        size_(std::make_shared<size_t>(std::min(initial_size, context.options.chunk_window))) {}

  // While large requests wait in the client, a further chunk would only delay the other streams.
  size_t get_size() const {
    const AttemptWindow& window = context_->bulk_window;
    return window.has_waiters(RequestKind::Read) || window.has_waiters(RequestKind::Mutation)
               ? 1
               : *size_;
  }

  // Wraps the callback of a chunk that starts now, as the last of `in_flight_count`.
  auto measure_chunk(size_t in_flight_count, size_t size_bytes, auto on_done) const {
    const double chunk_count =
        static_cast<double>(in_flight_count - 1) +
        static_cast<double>(size_bytes) / static_cast<double>(context_->options.chunk_size);
    return [*this, chunk_count, start_time = context_->scheduler.get_time(),
            on_done = std::move(on_done)](auto result) mutable {
      const Duration latency = std::max<Duration>(context_->scheduler.get_time() - start_time, 1ns);
      const double size = 0.5 * timeout_ / latency * chunk_count;
      *size_ = static_cast<size_t>(
          std::clamp(size, 1.0, static_cast<double>(context_->options.chunk_window)));
      on_done(std::move(result));
    };
  }

 private:
  const ClientContext* context_;
  Duration timeout_;
  // A chunk may outlive its stream.
  std::shared_ptr<size_t> size_;
};

}  // namespace reckon
