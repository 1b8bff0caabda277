#include "http/client_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "common/result.h"
#include "net/socket.h"

namespace reckon {
namespace {

constexpr uint64_t kMinSizePerTimeout = 64 * kKiB;
constexpr Duration kMinPauseDuration = 10ms;
constexpr Duration kOutputRetryInterval = 1s;
// Otherwise the kernel takes up to 4 MiB for each stalled reader.
constexpr int kMaxUnsentSize = 128 * kKiB;

tcp_info read_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Returns the time of an event for which TCP_INFO has the age `age_ms`.
MonotonicTime get_tcp_event_time(const EventLoop& loop, const FileDescriptor& socket,
                                 uint32_t tcp_info::* age_ms) {
  const MonotonicTime time = loop.get_time();
  return time - std::chrono::milliseconds(read_tcp_info(socket).*age_ms);
}

}  // namespace

Result<TlsContext> load_tls_context(const std::string& certificate_path,
                                    const std::string& private_key_path) {
  TlsContext context(SSL_CTX_new(TLS_server_method()));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_mode(context.get(),
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_read_ahead(context.get(), 1);
  // A client that only writes leaves a TLS 1.3 ticket unread. Its close then resets the connection,
  // which discards the end of its request.
  SSL_CTX_set_num_tickets(context.get(), 0);
  // The default callback would wait for a passphrase on the terminal or standard input.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_path.c_str()) == 1 &&
      SSL_CTX_use_PrivateKey_file(context.get(), private_key_path.c_str(), SSL_FILETYPE_PEM) == 1 &&
      SSL_CTX_check_private_key(context.get()) == 1) {
    return context;
  }
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  return make_error(ErrorCode::InvalidArgument,
                    "cannot load the certificate {:?} with the private key {:?}: {}",
                    certificate_path, private_key_path, reason.data());
}

ClientSocket::ClientSocket(EventLoop& loop, FileDescriptor socket, SSL_CTX* tls_context,
                           Duration timeout, const PollClock* poll_clock)
    : loop_(loop),
      socket_(std::move(socket)),
      poll_clock_(poll_clock),
      // Until the first send, this age counts from the start of the connection.
      empty_time_(get_tcp_event_time(loop_, socket_, &tcp_info::tcpi_last_data_sent)),
      timeout_(timeout),
      remaining_time_(timeout) {
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSize,
               sizeof(kMaxUnsentSize));
  if (tls_context != nullptr) {
    tls_.reset(SSL_new(tls_context));
    SSL_set_fd(tls_.get(), socket_.get());
    SSL_set_accept_state(tls_.get());
  }
  loop_.watch_descriptor(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                         [this](uint32_t events) { handle_events(events); });
  detect_empty_input();
}

Task<Result<size_t>> ClientSocket::read_some(std::span<char> buffer) {
  if ((ready_events_ & EPOLLIN) != 0) {
    // A client that always has more input must not starve the others.
    co_await wait_for_iteration_end(loop_);
  }
  while (true) {
    const Progress progress = try_read(buffer);
    if (progress.size_bytes > 0) co_return progress.size_bytes;
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_event(progress.awaited_event));
  }
}

ClientSocket::Output ClientSocket::create_output(const StallHandler* handler) const {
  return {.handler = handler,
          .stall_time = total_wait_time_ + (handler != nullptr ? handler->stall_duration : 0s)};
}

Task<Result<void>> ClientSocket::write_output(Output& output) {
  const bool has_several_records = tls_ && output.data.size() > SSL3_RT_MAX_PLAIN_LENGTH;
  return has_several_records ? write_coalesced_records(output) : write_parts(output);
}

// OpenSSL alone sends each record as a packet of its own. An idle connection has no buffer.
Task<Result<void>> ClientSocket::write_coalesced_records(Output& output) {
  BIO* const buffer = BIO_new(BIO_f_buffer());
  BIO* const sink = BIO_new_socket(socket_.get(), BIO_NOCLOSE);
  RECKON_ASSERT(sink != nullptr && BIO_set_write_buffer_size(buffer, net::kMaxSendSize) == 1,
                "OpenSSL cannot allocate a write buffer");
  SSL_set0_wbio(tls_.get(), BIO_push(buffer, sink));
  Result<void> result = co_await write_parts(output);
  while (result && BIO_flush(buffer) != 1) {
    result =
        co_await wait_for_output(output, BIO_should_retry(buffer) != 0 ? uint32_t{EPOLLOUT} : 0);
  }
  // Frees `buffer` and `sink`.
  SSL_set_wfd(tls_.get(), socket_.get());
  co_return result;
}

Task<Result<void>> ClientSocket::write_parts(Output& output) {
  while (!output.data.empty()) {
    const Progress progress = try_write(output);
    output.data.remove_prefix(progress.size_bytes);
    output.written_size += progress.size_bytes;
    if (progress.size_bytes > 0) continue;
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_output(output, progress.awaited_event));
  }
  co_return {};
}

Task<Result<void>> ClientSocket::wait_for_output(Output& output, uint32_t event) {
  if (output.handler != nullptr && total_wait_time_ >= output.stall_time &&
      output.handler->should_release_data()) {
    // OpenSSL needs the data of its unfinished record again.
    output.data = output.copy = output.data.substr(0, SSL3_RT_MAX_PLAIN_LENGTH);
    std::exchange(output.handler, nullptr)->release_data(output.written_size + output.data.size());
  }
  // EPOLLOUT needs half of the unsent data to leave, but any space shows the client's progress.
  const Duration time_to_stall = output.stall_time - total_wait_time_;
  return wait_for_event(event, time_to_stall > 0s ? std::min(time_to_stall, kOutputRetryInterval)
                                                  : kOutputRetryInterval);
}

void ClientSocket::close_output() {
  if (tls_) SSL_shutdown(tls_.get());
  ERR_clear_error();
  ::shutdown(socket_.get(), SHUT_WR);
}

void ClientSocket::abort_connection() { ::shutdown(socket_.get(), SHUT_RDWR); }

bool ClientSocket::is_closed_by_peer() {
  pollfd descriptor{.fd = socket_.get(), .events = POLLRDHUP};
  ::poll(&descriptor, 1, 0);
  if (descriptor.revents != 0 || has_tls_input_ended_) return true;
  // Python's asyncio withholds its FIN until its close_notify is answered. A waiting read finds
  // that alert by itself, and would miss the event for any input that is taken from the kernel
  // here.
  if (!tls_ || on_wait_done_ || !has_unread_input()) return false;
  handle_events(EPOLLIN);
  char byte = 0;
  const int result = SSL_peek(tls_.get(), &byte, 1);
  has_tls_input_ended_ = result <= 0 && record_progress(result, EPOLLIN).awaited_event == 0;
  return has_tls_input_ended_;
}

MonotonicTime ClientSocket::get_last_input_time() const {
  return get_tcp_event_time(loop_, socket_, &tcp_info::tcpi_last_data_recv);
}

std::optional<MonotonicTime> ClientSocket::find_delayed_arrival_time() const {
  if (loop_.get_time() - min_arrival_time_ < kMinPauseDuration) return std::nullopt;
  const MonotonicTime time = get_last_input_time();
  if (has_tls_input_ended_ || has_unread_input()) return std::nullopt;
  return time;
}

bool ClientSocket::has_unread_input() const {
  return (tls_ && SSL_has_pending(tls_.get()) != 0) || net::count_unread_bytes(socket_) > 0;
}

void ClientSocket::detect_empty_input() {
  const MonotonicTime time = loop_.get_time();
  const uint32_t segment_count = read_tcp_info(socket_).tcpi_data_segs_in;
  if (has_unread_input()) return;
  record_empty_input(time);
  empty_segment_count_ = segment_count;
}

void ClientSocket::record_empty_input(MonotonicTime time) {
  empty_time_ = time;
  is_input_empty_ = true;
}

void ClientSocket::record_new_input() {
  if (std::exchange(is_input_empty_, false) && poll_clock_ != nullptr) {
    empty_time_ = std::max(empty_time_, poll_clock_->get_poll_time());
  }
  // After a pause that bound is old. The kernel has the time of only the last segment.
  const std::optional<uint32_t> segment_count = std::exchange(empty_segment_count_, std::nullopt);
  const MonotonicTime time = loop_.get_time();
  if (!segment_count || time - empty_time_ < kMinPauseDuration) return;
  if (const tcp_info info = read_tcp_info(socket_); info.tcpi_data_segs_in == *segment_count + 1) {
    empty_time_ = time - std::chrono::milliseconds(info.tcpi_last_data_recv);
  }
}

void ClientSocket::restart_timeout() {
  remaining_time_ = timeout_;
  size_since_restart_ = 0;
}

ClientSocket::Progress ClientSocket::try_read(std::span<char> buffer) {
  if ((ready_events_ & (EPOLLIN | EPOLLRDHUP)) == 0) return {.awaited_event = EPOLLIN};
  const MonotonicTime time = loop_.get_time();
  const Progress progress =
      record_progress(tls_ ? SSL_read(tls_.get(), buffer.data(), buffer.size())
                           : ::recv(socket_.get(), buffer.data(), buffer.size(), 0),
                      EPOLLIN);
  if (progress.size_bytes > 0) {
    record_new_input();
    min_arrival_time_ = empty_time_;
    max_arrival_time_ = std::exchange(unread_input_time_, MonotonicTime::max());
  }
  if (tls_) {
    if (progress.awaited_event == EPOLLIN && SSL_has_pending(tls_.get()) == 0) {
      record_empty_input(time);
    }
  } else if (progress.size_bytes < buffer.size()) {
    // A short read has emptied the socket (epoll(7)), which saves a system call for each request.
    ready_events_ &= ~EPOLLIN;
    record_empty_input(time);
  }
  return progress;
}

ClientSocket::Progress ClientSocket::try_write(const Output& output) {
  // Otherwise the client's answer to this data could seem as old as its previous request.
  if (!empty_segment_count_) detect_empty_input();
  const std::string_view data = output.data;
  const int flags = MSG_NOSIGNAL | (output.is_continued ? MSG_MORE : 0);
  return record_progress(tls_ ? SSL_write(tls_.get(), data.data(), data.size())
                              : ::send(socket_.get(), data.data(), data.size(), flags),
                         EPOLLOUT);
}

ClientSocket::Progress ClientSocket::record_progress(ssize_t result, uint32_t event) {
  if (result > 0) {
    size_since_restart_ += result;
    if (event == EPOLLOUT) {
      const auto count = static_cast<int64_t>(size_since_restart_ / kMinSizePerTimeout);
      size_since_restart_ %= kMinSizePerTimeout;
      remaining_time_ =
          std::min(remaining_time_ + count * timeout_, kMaxSavedTimeoutCount * timeout_);
    } else if (size_since_restart_ >= kMinSizePerTimeout) {
      restart_timeout();
    }
    return {.size_bytes = static_cast<size_t>(result)};
  }
  if (!tls_) return {.awaited_event = result < 0 && errno == EAGAIN ? event : 0};
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return {.awaited_event = EPOLLIN};
  if (error == SSL_ERROR_WANT_WRITE) return {.awaited_event = EPOLLOUT};
  // The thread's other connections share the error queue.
  ERR_clear_error();
  return {};
}

Task<Result<void>> ClientSocket::wait_for_event(uint32_t event, Duration max_wait_time) {
  if (event == 0) co_return make_error(ErrorCode::ConnectionLost, "the connection has ended");
  ready_events_ &= ~event;
  const Future<bool> is_ready;
  awaited_event_ = event;
  on_wait_done_ = is_ready.get_callback();
  Timer timer(loop_);
  timer.start(std::min(remaining_time_, max_wait_time),
              [this] { std::exchange(on_wait_done_, nullptr)(false); });
  const MonotonicTime start_time = loop_.get_time();
  const bool has_event = co_await is_ready;
  const Duration wait_time = loop_.get_time() - start_time;
  total_wait_time_ += wait_time;
  if (!has_event && remaining_time_ <= max_wait_time) {
    RECKON_COUNT_EVENT("http_client_timeout");
    co_return make_error(ErrorCode::Timeout, "the client transferred less than {} bytes in {} ms",
                         kMinSizePerTimeout, timeout_ / 1ms);
  }
  remaining_time_ -= std::min(remaining_time_, wait_time);
  co_return {};
}

void ClientSocket::handle_events(uint32_t events) {
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= EPOLLIN | EPOLLOUT | EPOLLRDHUP;
  ready_events_ |= events;
  if ((events & EPOLLIN) != 0) {
    record_new_input();
    // A waiting read takes the input at once. A TLS record need not have data.
    if (!on_wait_done_ && !tls_ && unread_input_time_ == MonotonicTime::max() &&
        has_unread_input()) {
      unread_input_time_ = loop_.get_time();
    }
  }
  // The resumed task may destroy this socket.
  if (on_wait_done_ && (events & awaited_event_) != 0) std::exchange(on_wait_done_, nullptr)(true);
}

}  // namespace reckon
