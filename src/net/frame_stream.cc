#include "net/frame_stream.h"

#include <sys/epoll.h>

#include "common/result.h"
#include "net/socket.h"

namespace reckon::net {
namespace {

// The most that one connection reads or writes before the others are served.
constexpr size_t kBatchSize = 128 * kKiB;

struct ThreadBuffers {
  std::array<char, kBatchSize> received_ciphertext;
  std::array<char, kBatchSize + TlsSession::kMaxRecordSize> plaintext;
  std::array<char, kBatchSize> sent_plaintext;
  std::string sent_ciphertext;
};

ThreadBuffers& get_thread_buffers() {
  thread_local const auto buffers = std::make_unique_for_overwrite<ThreadBuffers>();
  return *buffers;
}

}  // namespace

void FrameStream::close() {
  counters_.queued_bytes -= get_queued_size();
  encoder_ = {};
  socket_ = {};
}

void FrameStream::enqueue(Frame frame) {
  const size_t previous_size = get_queued_size();
  encoder_.push(std::move(frame));
  counters_.queued_bytes += get_queued_size() - previous_size;
}

Result<void> FrameStream::flush() {
  if (!unsent_ciphertext_.empty()) return write_ciphertext(unsent_ciphertext_);
  if (get_queued_size() == 0 || !session_.is_established()) return {};
  ThreadBuffers& buffers = get_thread_buffers();
  const size_t size = encoder_.read(buffers.sent_plaintext);
  counters_.queued_bytes -= size;
  buffers.sent_ciphertext.clear();
  session_.encrypt({buffers.sent_plaintext.data(), size}, buffers.sent_ciphertext);
  return write_ciphertext(buffers.sent_ciphertext);
}

Result<void> FrameStream::write_ciphertext(std::string_view ciphertext) {
  const ssize_t status = ::send(socket_.get(), ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
  if (status < 0 && errno != EAGAIN) return make_socket_error(errno);
  const size_t size = std::max<ssize_t>(status, 0);
  counters_.sent_bytes += size;
  // Unlike assignment, a swap releases the old capacity.
  std::string(ciphertext.substr(size)).swap(unsent_ciphertext_);
  return {};
}

Result<std::string_view> FrameStream::read_plaintext() {
  ThreadBuffers& buffers = get_thread_buffers();
  const ssize_t status = ::recv(socket_.get(), buffers.received_ciphertext.data(), kBatchSize, 0);
  if (status == 0) return make_error(ErrorCode::IoError, "closed by the peer");
  if (status < 0 && errno != EAGAIN) return make_socket_error(errno);
  const size_t size = std::max<ssize_t>(status, 0);
  counters_.received_bytes += size;
  const Result<size_t> plaintext_size = session_.decrypt({buffers.received_ciphertext.data(), size},
                                                         buffers.plaintext, unsent_ciphertext_);
  if (!plaintext_size) {
    // The alert tells the peer why it was refused.
    std::ignore = write_ciphertext(unsent_ciphertext_);
    return forward_error(plaintext_size);
  }
  return std::string_view(buffers.plaintext.data(), *plaintext_size);
}

Result<void> FrameStream::receive(absl::FunctionRef<bool(Frame&&)> deliver) {
  const Bytes backlog = std::exchange(undelivered_plaintext_, {});
  Result<std::string_view> input = backlog.empty() ? read_plaintext() : backlog.view();
  RECKON_RETURN_IF_ERROR(input);
  while (!input->empty() && !is_congested()) {
    Result<std::optional<Frame>> frame = decoder_.decode_next(*input);
    RECKON_RETURN_IF_ERROR(frame);
    if (*frame && !deliver(std::move(**frame))) break;
  }
  undelivered_plaintext_ = Bytes::copy_from(*input);
  return {};
}

uint32_t FrameStream::get_awaited_events() const {
  const bool has_output =
      !unsent_ciphertext_.empty() || (session_.is_established() && get_queued_size() > 0);
  uint32_t events = 0;
  if (!is_congested()) events |= EPOLLIN;
  // Delivery of `undelivered_plaintext_` resumes when the socket has space for the replies.
  if (has_output || !undelivered_plaintext_.empty()) events |= EPOLLOUT;
  return events;
}

bool FrameStream::can_receive(uint32_t ready_events) const {
  return !is_congested() && (ready_events != EPOLLOUT || !undelivered_plaintext_.empty());
}

}  // namespace reckon::net
