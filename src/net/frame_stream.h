#pragma once

#include <absl/functional/function_ref.h>

#include "common/file_descriptor.h"
#include "net/frame_codec.h"
#include "net/tls_session.h"
#include "runtime/callback.h"

namespace reckon::net {

// Totals over the streams of one transport.
struct StreamCounters {
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  size_t queued_bytes = 0;
};

// Frames over TLS over one non-blocking socket. Each method makes at most two system calls, on a
// bounded count of bytes. An idle stream owns no buffers: it borrows those of its thread.
class FrameStream {
 public:
  // The client end, which always reads, so that two streams never wait for each other.
  FrameStream(StreamCounters& counters, const AccessKey& key, Channel channel,
              ServerId server_id = {})
      : counters_(counters), session_(key, channel, server_id) {}
  // The server end, which delivers no frame while its queue exceeds `backpressure_threshold_bytes`,
  // or while a client has several reads in progress on Channel::Bulk.
  FrameStream(StreamCounters& counters, const KeyLookup& key_lookup,
              size_t backpressure_threshold_bytes, ServerId server_id = {})
      : counters_(counters),
        backpressure_threshold_bytes_(backpressure_threshold_bytes),
        session_(key_lookup, server_id) {}

  void attach_socket(FileDescriptor socket) { socket_ = std::move(socket); }
  // Closes the socket of a client whose ticket was refused, and keeps the queued frames.
  void restart_without_ticket();
  // Sends the alert of TlsSession::refuse_key(), and returns the reason.
  Error refuse_key(bool is_denied);
  // Closes the socket and discards queued frames.
  void close();

  // Frames may be queued before the handshake; flush() holds them until it is complete.
  void enqueue(Frame frame);
  Result<void> flush();

  // Advances the handshake, and passes each complete frame to `deliver` until that returns false.
  // `deliver` may enqueue to, flush or close any stream, but must not receive.
  Result<void> receive(absl::FunctionRef<bool(Frame&&)> deliver);

  // Returns whether a large frame can be sent or received now while other bulk work waits for the
  // loop. A frame that is alone is faster without the handoff.
  bool should_transfer(bool are_other_streams_waiting) const;
  // A transfer sends queued frames and receives the rest of the current frame, up to a few MiB, on
  // another thread. Returns the function to run there. Until end_transfer(), which must follow that
  // function, only enqueue(), close() and the accessors below may be called. close() cancels the
  // transfer, and waits for the function if it is running.
  Callback<> begin_transfer();
  Result<void> end_transfer();

  // Returns the epoll events after which receive() or flush() can make progress.
  uint32_t get_awaited_events() const;
  bool can_receive(uint32_t ready_events) const;
  // After flush(), returns whether only the size of a batch limited that call or the last read.
  bool has_pending_batch() const;

  const FileDescriptor& get_socket() const { return socket_; }
  TlsSession& get_session() { return session_; }
  const TlsSession& get_session() const { return session_; }
  size_t get_queued_size() const { return encoder_.get_queued_size() + transfer_queued_size_; }
  bool is_transferring() const { return transfer_ != nullptr; }
  // Returns whether only a part of a frame has arrived. Requires !is_transferring().
  bool has_partial_frame() const { return get_missing_size() > 0; }
  // The size of that frame's body, and of the part that has not arrived.
  size_t get_partial_frame_size() const { return decoder_.get_body_size(); }
  size_t get_missing_size() const { return decoder_.get_missing_body().size(); }
  // While `is_paused`, can_receive() is false and no transfer reads the socket.
  void set_receiving_paused(bool is_paused) { is_receiving_paused_ = is_paused; }

 private:
  struct Transfer;

  bool is_congested() const;
  bool may_have_large_reply(const Frame& frame) const;
  bool has_undelivered_input() const {
    return !undelivered_plaintext_.empty() || decoder_.has_complete_frame();
  }

  // These also run in a transfer, so they use neither `counters_` nor `encoder_`.
  Result<void> run_transfer(Transfer& transfer);
  Result<void> write_frames(FrameEncoder& encoder, StreamCounters& counters);
  Result<void> write_ciphertext(std::string_view ciphertext, StreamCounters& counters);
  // Adds input to the body of the current frame, and returns the input after that body.
  Result<std::string_view> read_plaintext(StreamCounters& counters);

  StreamCounters& counters_;
  size_t backpressure_threshold_bytes_ = SIZE_MAX;
  FileDescriptor socket_;
  TlsSession session_;
  FrameEncoder encoder_;
  FrameDecoder decoder_;
  std::string unsent_ciphertext_;
  Bytes undelivered_plaintext_;
  size_t last_read_size_ = 0;
  bool is_receiving_paused_ = false;
  // The delivered requests for which may_have_large_reply(), until their replies are queued.
  std::vector<uint64_t> unanswered_call_ids_;
  std::shared_ptr<Transfer> transfer_;
  // The size of the queue that `transfer_` took from `encoder_`.
  size_t transfer_queued_size_ = 0;
};

}  // namespace reckon::net
