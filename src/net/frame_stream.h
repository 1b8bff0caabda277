#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "common/file_descriptor.h"
#include "net/frame_codec.h"
#include "net/io_thread_pool.h"
#include "net/tls_session.h"
#include "runtime/callback.h"

namespace reckon::net {

// Totals over the streams of one transport.
struct StreamCounters {
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<size_t> queued_bytes = 0;
};

// Frames over TLS over one non-blocking socket. Each method makes a few system calls, on a bounded
// count of bytes. An idle stream owns no buffers: it borrows those of its thread.
//
// One thread, the loop, calls the methods. It can offload each direction to the I/O threads: the
// sending one until its queue is empty, and the receiving one until the current frame is complete.
// The loop therefore sees each frame header before the body is read, and delivers each frame.
class FrameStream {
 public:
  // The client end, which always reads, so that two streams never wait for each other.
  FrameStream(StreamCounters& counters, const AccessKey& key, Channel channel,
              ServerId server_id = {});
  // The server end, which delivers no frame while its queue exceeds `backpressure_threshold_bytes`,
  // or while a client has several reads in progress on Channel::Bulk. Large frames arrive in the
  // buffers of `buffer_pool`, if that is not null.
  FrameStream(StreamCounters& counters, const KeyLookup& key_lookup,
              size_t backpressure_threshold_bytes, ServerId server_id = {},
              BufferPool* buffer_pool = nullptr);
  ~FrameStream();

  void attach_socket(FileDescriptor socket) { socket_ = std::move(socket); }
  // Closes the socket of a client whose ticket was refused, and keeps the queued frames.
  void restart_without_ticket();
  // Sends the alert of TlsSession::refuse_key(), and returns the reason.
  Error refuse_key(bool is_denied);
  // Closes the socket and discards queued frames. Waits for the steps that I/O threads are running.
  void close();

  // Frames may be queued before the handshake; flush() holds them until it is complete.
  void enqueue(Frame frame);
  Result<void> flush();

  // Advances the handshake, and passes each complete frame to `deliver` until that returns false.
  // `deliver` may enqueue to, flush or close any stream, but must not receive. Has no effect while
  // the receiving direction is offloaded.
  Result<void> receive(absl::FunctionRef<bool(Frame&&)> deliver);

  // Returns whether offload_large_frames() has anything to do.
  bool has_large_frame() const { return has_large_output() || has_large_input(); }
  bool has_large_input() const;
  bool has_io_threads() const { return offload_ != nullptr; }
  // Returns false if `threads` cannot start. `on_progress` runs on an I/O thread once a frame is
  // complete, the queue has fallen to the backpressure threshold, or an error has occurred. The
  // loop must then call check_io_threads().
  bool attach_io_threads(IoThreadPool& threads, IoThreadPool::Share share,
                         std::function<void()> on_progress);
  // Requires has_io_threads(). `inspectors` must outlive the stream.
  void offload_large_frames(const FrameInspectors& inspectors);
  // After an error the stream must be closed.
  Result<void> check_io_threads();

  // Returns the epoll events after which receive() or flush() can make progress.
  uint32_t get_awaited_events() const;
  bool can_receive(uint32_t ready_events) const;
  // After flush(), returns whether only the size of a batch limited that call or the last read.
  bool has_pending_batch() const;

  const FileDescriptor& get_socket() const { return socket_; }
  TlsSession& get_session() { return session_; }
  const TlsSession& get_session() const { return session_; }
  size_t get_queued_size() const;
  // Returns whether only a part of a frame has arrived.
  bool has_partial_frame() const;
  // The size of that frame's body, and about the count of its bytes that have not arrived.
  size_t get_partial_frame_size() const { return decoder_.get_body_size(); }
  size_t count_missing_bytes() const;
  // While `is_paused`, can_receive() is false and the current frame is not offloaded.
  void set_receiving_paused(bool is_paused) { is_receiving_paused_ = is_paused; }

 private:
  struct Offload;
  using StepResult = IoThreadPool::StepResult;

  bool is_congested() const;
  bool may_have_large_reply(const Frame& frame) const;
  bool is_sending_offloaded() const;
  bool is_receiving_offloaded() const;
  bool has_undelivered_input() const;
  bool has_large_output() const;
  // Returns false if the loop must send the frames itself.
  bool pass_frames_to_io_threads();
  void detach_io_threads();
  // Tells the peer the cause of an error in the receiving direction.
  void send_alert();

  // These run on the thread that has their direction.
  Result<void> write_frames(FrameEncoder& encoder);
  Result<void> write_ciphertext(std::string_view ciphertext);
  size_t choose_read_size() const;
  // Adds input to the body of the current frame, and returns the input after that body.
  Result<std::string_view> read_plaintext();
  // Makes the socket readable only once much of the missing body has arrived.
  void update_low_watermark();
  void set_low_watermark(size_t size_bytes);

  // These run on an I/O thread.
  StepResult run_step(IoThreadPool::Direction direction);
  Result<StepResult> run_send_step();
  Result<StepResult> run_receive_step();

  StreamCounters& counters_;
  size_t backpressure_threshold_bytes_ = SIZE_MAX;
  FileDescriptor socket_;
  TlsSession session_;
  std::unique_ptr<Offload> offload_;

  // Only the loop uses these.
  FrameEncoder encoder_;
  bool has_queued_large_frame_ = false;
  bool is_receiving_paused_ = false;
  // The delivered requests for which may_have_large_reply(), until their replies are queued.
  std::vector<uint64_t> unanswered_call_ids_;

  // The state of the sending direction.
  std::string unsent_ciphertext_;

  // The state of the receiving direction.
  FrameDecoder decoder_;
  Bytes undelivered_plaintext_;
  bool was_last_read_full_ = false;
  size_t low_watermark_ = 1;
};

}  // namespace reckon::net
