#pragma once

#include <openssl/ssl.h>

#include <span>

#include "http/openssl_pointer.h"
#include "http/poll_clock.h"
#include "runtime/task.h"

namespace reckon {

using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

// Reads a certificate chain and its key, both in PEM format, for TLS 1.2 and later.
Result<TlsContext> load_tls_context(const std::string& certificate_path,
                                    const std::string& private_key_path);

// The TCP or TLS stream to one HTTP client, for one task. With TLS, the process must ignore
// SIGPIPE.
//
// A call fails with Timeout once the socket has waited for `timeout` in total without transferring
// 64 KiB, so a client cannot hold a connection by sending single bytes. Output saves up unused
// time, because a reader with a large buffer opens its window rarely.
class ClientSocket {
 public:
  // With the default timeout, 15 minutes: a reader at 8 KiB/s empties a buffer of 6 MiB in 13.
  static constexpr int kMaxSavedTimeoutCount = 15;

  // Lets a write that the client keeps waiting give up its data.
  struct StallHandler {
    // The handler is not called until the write has waited this long in total.
    Duration stall_duration;
    std::function<bool()> should_release_data;
    // The write no longer uses its data, and ends after `size_bytes` in total.
    std::function<void(size_t size_bytes)> release_data;
  };

  // The state of one or more consecutive writes of parts of one buffer.
  struct Output {
    // The part that has not been written.
    std::string_view data;
    // Null once it has released the data.
    const StallHandler* handler = nullptr;
    size_t written_size = 0;
    // The value of `total_wait_time_` from which the write counts as stalled.
    Duration stall_time{};
    // Holds `data` after its release.
    std::string copy;
    // More output follows at once, with which `data` may share a packet.
    bool is_continued = false;
  };

  // `tls_context` is null for plain TCP. `poll_clock` makes get_min_arrival_time() precise.
  ClientSocket(EventLoop& loop, FileDescriptor socket, SSL_CTX* tls_context, Duration timeout,
               const PollClock* poll_clock = nullptr);
  ClientSocket(const ClientSocket&) = delete;
  ~ClientSocket() { loop_.unwatch_descriptor(socket_.get()); }

  // Reads at least one byte. Fails with ConnectionLost at the end of the stream.
  Task<Result<size_t>> read_some(std::span<char> buffer);
  // `handler` may be null.
  Output create_output(const StallHandler* handler) const;
  // Writes all of `output.data`, unless its handler releases it.
  Task<Result<void>> write_output(Output& output);
  void close_output();
  // Ends the stream in both directions. Another task may call it.
  void abort_connection();

  // Returns whether the client has ended its side of the stream. Unread input hides only a TLS
  // close_notify that no FIN has followed.
  bool is_closed_by_peer();
  bool uses_tls() const { return tls_ != nullptr; }
  // Asks the kernel and OpenSSL.
  bool has_unread_input() const;
  // Returns when the kernel last received data, which may still be unread.
  MonotonicTime get_last_input_time() const;
  // The data of the last read_some() reached this host no earlier, apart from one kernel tick.
  MonotonicTime get_min_arrival_time() const { return min_arrival_time_; }
  // The first byte of that data had arrived by this time, which is the maximum if it is unknown.
  MonotonicTime get_max_arrival_time() const { return max_arrival_time_; }
  // Returns when the last byte of that data arrived. Absent if get_min_arrival_time() is recent, or
  // if more input has followed, because the kernel keeps only the latest time.
  std::optional<MonotonicTime> find_delayed_arrival_time() const;

  void restart_timeout();
  // Returns for how long, in total, calls have waited for the client.
  Duration get_total_wait_time() const { return total_wait_time_; }

 private:
  // The result of one non-blocking call: a size, or the epoll event to wait for. Neither is set
  // if the stream has ended or failed.
  struct Progress {
    size_t size_bytes = 0;
    uint32_t awaited_event = 0;
  };

  Task<Result<void>> write_parts(Output& output);
  Task<Result<void>> write_coalesced_records(Output& output);
  Task<Result<void>> wait_for_output(Output& output, uint32_t event);
  Progress try_read(std::span<char> buffer);
  Progress try_write(const Output& output);
  Progress record_progress(ssize_t result, uint32_t event);
  // Also succeeds, without the event, after `max_wait_time`.
  Task<Result<void>> wait_for_event(uint32_t event, Duration max_wait_time = Duration::max());
  void handle_events(uint32_t events);
  void detect_empty_input();
  // No input was unread at `time`.
  void record_empty_input(MonotonicTime time);
  void record_new_input();

  EventLoop& loop_;
  FileDescriptor socket_;
  // Neither an event nor a read has shown input since `empty_time_`.
  bool is_input_empty_ = false;
  bool has_tls_input_ended_ = false;
  OpenSslPointer<SSL, SSL_free> tls_;

  // The events that epoll has reported since a call last exhausted them.
  uint32_t ready_events_ = 0;
  uint32_t awaited_event_ = 0;
  Callback<bool> on_wait_done_;

  const PollClock* const poll_clock_;
  // All unread input arrived after this time.
  MonotonicTime empty_time_;
  // The number of data segments that had arrived before the unread input, if it is known.
  std::optional<uint32_t> empty_segment_count_;
  MonotonicTime min_arrival_time_;
  // The next unread byte had arrived by this time.
  MonotonicTime unread_input_time_ = MonotonicTime::max();
  MonotonicTime max_arrival_time_ = MonotonicTime::max();

  const Duration timeout_;
  Duration remaining_time_;
  Duration total_wait_time_{};
  uint64_t size_since_restart_ = 0;
};

}  // namespace reckon
