#pragma once

#include <absl/functional/function_ref.h>

#include "common/file_descriptor.h"
#include "net/frame_codec.h"
#include "net/tls_session.h"

namespace reckon::net {

// Totals over the streams of one transport.
struct StreamCounters {
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  size_t queued_bytes = 0;
};

// Frames over TLS over one non-blocking socket. Each method makes at most one system call, on a
// bounded count of bytes. An idle stream owns no buffers: it borrows those of its thread.
class FrameStream {
 public:
  // The client end, which always reads, so that two streams never wait for each other.
  FrameStream(StreamCounters& counters, const AccessKey& key, Channel channel)
      : counters_(counters), session_(key, channel) {}
  // The server end, which delivers no frame while its queue exceeds `backpressure_threshold_bytes`.
  FrameStream(StreamCounters& counters, const KeyLookup& key_lookup,
              size_t backpressure_threshold_bytes)
      : counters_(counters),
        backpressure_threshold_bytes_(backpressure_threshold_bytes),
        session_(key_lookup) {}

  void attach_socket(FileDescriptor socket) { socket_ = std::move(socket); }
  // Closes the socket and discards queued frames.
  void close();

  // Frames may be queued before the handshake; flush() holds them until it is complete.
  void enqueue(Frame frame);
  Result<void> flush();

  // Advances the handshake, and passes each complete frame to `deliver` until that returns false.
  // `deliver` may enqueue to, flush or close any stream, but must not receive.
  Result<void> receive(absl::FunctionRef<bool(Frame&&)> deliver);

  // Returns the epoll events after which receive() or flush() can make progress.
  uint32_t get_awaited_events() const;
  bool can_receive(uint32_t ready_events) const;

  const FileDescriptor& get_socket() const { return socket_; }
  const TlsSession& get_session() const { return session_; }
  size_t get_queued_size() const { return encoder_.get_queued_size(); }

 private:
  bool is_congested() const { return get_queued_size() > backpressure_threshold_bytes_; }
  Result<std::string_view> read_plaintext();
  Result<void> write_ciphertext(std::string_view ciphertext);

  StreamCounters& counters_;
  size_t backpressure_threshold_bytes_ = SIZE_MAX;
  FileDescriptor socket_;
  TlsSession session_;
  FrameEncoder encoder_;
  FrameDecoder decoder_;
  std::string unsent_ciphertext_;
  Bytes undelivered_plaintext_;
};

}  // namespace reckon::net
