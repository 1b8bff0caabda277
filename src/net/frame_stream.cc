#include "net/frame_stream.h"

#include <sys/epoll.h>

#include <mutex>

#include "common/allocation_failure.h"
#include "common/assertion.h"
#include "common/result.h"
#include "net/socket.h"
#include "net/thread_object.h"

namespace reckon::net {
namespace {

// The most that one connection reads or writes before the others are served.
constexpr size_t kBatchSize = 128 * kKiB;
// The same for a transfer, in batches.
constexpr int kMaxTransferBatchCount = 16;
// Bounds the replies that asynchronous reads can add to a queue that is already congested.
constexpr size_t kMaxUnansweredCount = 8;
// This much unsent ciphertext, such as a client's Finished message, shares a write with new frames.
constexpr size_t kMaxPrefixSize = 128;

struct ThreadBuffers {
  std::array<char, kBatchSize> received_ciphertext;
  std::array<char, kBatchSize + TlsSession::kMaxRecordSize> plaintext;
  std::array<char, kMaxSendSize> sent_plaintext;
  std::string sent_ciphertext;
};

ThreadBuffers& get_thread_buffers() { return get_thread_object<ThreadBuffers>(); }

}  // namespace

struct FrameStream::Transfer {
  // Held while the transfer runs.
  std::mutex mutex;
  bool has_ended = false;
  bool is_receiving_paused = false;
  FrameEncoder encoder;
  // Changes to the transport's counters, in modular arithmetic.
  StreamCounters counters;
  Result<void> result;
};

void FrameStream::close() {
  if (is_transferring()) std::ignore = end_transfer();
  counters_.queued_bytes -= get_queued_size();
  encoder_ = {};
  socket_ = {};
}

void FrameStream::restart_without_ticket() {
  session_.restart_without_ticket();
  unsent_ciphertext_.clear();
  socket_ = {};
}

Error FrameStream::refuse_key(bool is_denied) {
  Error reason = session_.refuse_key(is_denied, unsent_ciphertext_);
  std::ignore = write_ciphertext(unsent_ciphertext_, counters_);
  return reason;
}

void FrameStream::enqueue(Frame frame) {
  std::erase(unanswered_call_ids_, frame.call_id);
  const size_t previous_size = get_queued_size();
  encoder_.push(std::move(frame));
  counters_.queued_bytes += get_queued_size() - previous_size;
}

Result<void> FrameStream::flush() {
  if (get_queued_size() > 0 && session_.is_established() &&
      unsent_ciphertext_.size() <= kMaxPrefixSize) {
    return catch_allocation_failure([this] { return write_frames(encoder_, counters_); });
  }
  return unsent_ciphertext_.empty() ? Result<void>()
                                    : write_ciphertext(unsent_ciphertext_, counters_);
}

Result<void> FrameStream::write_frames(FrameEncoder& encoder, StreamCounters& counters) {
  ThreadBuffers& buffers = get_thread_buffers();
  for (size_t count = 0; count < kBatchSize / kMaxSendSize; ++count) {
    const std::string_view plaintext = encoder.read(buffers.sent_plaintext);
    counters.queued_bytes -= plaintext.size();
    buffers.sent_ciphertext = unsent_ciphertext_;
    session_.encrypt(plaintext, buffers.sent_ciphertext);
    RECKON_RETURN_IF_ERROR(write_ciphertext(buffers.sent_ciphertext, counters));
    if (encoder.get_queued_size() == 0 || !unsent_ciphertext_.empty()) break;
  }
  return {};
}

Result<void> FrameStream::write_ciphertext(std::string_view ciphertext, StreamCounters& counters) {
  const ssize_t status = ::send(socket_.get(), ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
  if (status < 0 && errno != EAGAIN) return make_socket_error(errno);
  const size_t size = std::max<ssize_t>(status, 0);
  counters.sent_bytes += size;
  // Unlike assignment, a swap releases the old capacity.
  std::string(ciphertext.substr(size)).swap(unsent_ciphertext_);
  return {};
}

Result<std::string_view> FrameStream::read_plaintext(StreamCounters& counters) {
  ThreadBuffers& buffers = get_thread_buffers();
  // NOLINTNEXTLINE(clang-analyzer-unix.BlockInCriticalSection): the socket is non-blocking.
  const ssize_t status = ::recv(socket_.get(), buffers.received_ciphertext.data(), kBatchSize, 0);
  if (status == 0) return make_error(ErrorCode::IoError, "closed by the peer");
  if (status < 0 && errno != EAGAIN) return make_socket_error(errno);
  last_read_size_ = std::max<ssize_t>(status, 0);
  counters.received_bytes += last_read_size_;

  const std::span<char> body = decoder_.get_missing_body();
  const bool fits_in_body = body.size() >= last_read_size_ + TlsSession::kMaxRecordSize;
  const std::span<char> output = fits_in_body ? body : buffers.plaintext;
  const Result<size_t> plaintext_size = session_.decrypt(
      {buffers.received_ciphertext.data(), last_read_size_}, output, unsent_ciphertext_);
  if (!plaintext_size) {
    // The alert tells the peer why it was refused.
    std::ignore = write_ciphertext(unsent_ciphertext_, counters);
    return forward_error(plaintext_size);
  }
  const std::string_view plaintext(output.data(), *plaintext_size);
  const size_t body_size =
      fits_in_body ? plaintext.size() : plaintext.copy(body.data(), body.size());
  decoder_.advance_body(body_size);
  return plaintext.substr(body_size);
}

Result<void> FrameStream::receive(absl::FunctionRef<bool(Frame&&)> deliver) {
  const bool has_backlog = has_undelivered_input();
  const Bytes backlog = std::exchange(undelivered_plaintext_, {});
  Result<std::string_view> input =
      has_backlog ? backlog.view()
                  : catch_allocation_failure([this] { return read_plaintext(counters_); });
  RECKON_RETURN_IF_ERROR(input);
  while ((!input->empty() || decoder_.has_complete_frame()) && !is_congested()) {
    Result<std::optional<Frame>> frame =
        catch_allocation_failure([&] { return decoder_.decode_next(*input); });
    RECKON_RETURN_IF_ERROR(frame);
    if (!*frame) continue;
    if (may_have_large_reply(**frame)) unanswered_call_ids_.push_back((*frame)->call_id);
    if (!deliver(std::move(**frame))) break;
  }
  RECKON_ASSERT(!is_transferring(), "`deliver` began a transfer on its own stream");
  return catch_allocation_failure([&] {
    undelivered_plaintext_ = Bytes::copy_from(*input);
    return Result<void>();
  });
}

bool FrameStream::is_congested() const {
  return is_receiving_paused_ || get_queued_size() > backpressure_threshold_bytes_ ||
         unanswered_call_ids_.size() >= kMaxUnansweredCount;
}

// A large request is a write. Nodes limit their own requests.
bool FrameStream::may_have_large_reply(const Frame& frame) const {
  return session_.get_channel() == Channel::Bulk && session_.is_server() &&
         session_.get_peer_key()->role != Role::Node && frame.kind == FrameKind::Request &&
         frame.body.size() < kMinBulkSize;
}

bool FrameStream::should_transfer(bool are_other_streams_waiting) const {
  const bool can_send = encoder_.get_front_size() > 2 * kBatchSize && unsent_ciphertext_.empty();
  const bool can_read = !is_receiving_paused_ && last_read_size_ == kBatchSize &&
                        undelivered_plaintext_.empty() &&
                        decoder_.get_missing_body().size() > 2 * kBatchSize;
  const bool has_other_work = are_other_streams_waiting ||
                              counters_.queued_bytes >= encoder_.get_front_size() + kMinBulkSize;
  return (can_send || can_read) && has_other_work && session_.is_established();
}

Callback<> FrameStream::begin_transfer() {
  transfer_ = std::make_shared<Transfer>();
  transfer_->is_receiving_paused = is_receiving_paused_;
  transfer_queued_size_ = encoder_.get_queued_size();
  transfer_->encoder = std::exchange(encoder_, {});
  return [this, transfer = transfer_] {
    const std::lock_guard lock(transfer->mutex);
    if (transfer->has_ended) return;
    transfer->result = catch_allocation_failure([&] { return run_transfer(*transfer); });
  };
}

Result<void> FrameStream::run_transfer(Transfer& transfer) {
  bool has_progressed = true;
  for (int count = 0; has_progressed && count < kMaxTransferBatchCount; ++count) {
    has_progressed = unsent_ciphertext_.empty() && transfer.encoder.get_queued_size() > 0;
    if (has_progressed) RECKON_RETURN_IF_ERROR(write_frames(transfer.encoder, transfer.counters));
    if (transfer.is_receiving_paused || has_undelivered_input() || !has_partial_frame()) continue;
    const Result<std::string_view> remainder = read_plaintext(transfer.counters);
    RECKON_RETURN_IF_ERROR(remainder);
    undelivered_plaintext_ = Bytes::copy_from(*remainder);
    has_progressed |= last_read_size_ > 0;
  }
  return {};
}

Result<void> FrameStream::end_transfer() {
  const std::shared_ptr<Transfer> transfer = std::exchange(transfer_, nullptr);
  const std::lock_guard lock(transfer->mutex);
  transfer->has_ended = true;
  transfer->encoder.push_all(std::move(encoder_));
  encoder_ = std::move(transfer->encoder);
  transfer_queued_size_ = 0;
  counters_.received_bytes += transfer->counters.received_bytes;
  counters_.sent_bytes += transfer->counters.sent_bytes;
  counters_.queued_bytes += transfer->counters.queued_bytes;
  return std::move(transfer->result);
}

uint32_t FrameStream::get_awaited_events() const {
  const bool has_output =
      !unsent_ciphertext_.empty() || (session_.is_established() && get_queued_size() > 0);
  uint32_t events = 0;
  if (!is_congested()) events |= EPOLLIN;
  // Delivery of `undelivered_plaintext_` resumes when the socket has space for the replies.
  if (has_output || (has_undelivered_input() && !is_congested())) events |= EPOLLOUT;
  return events;
}

bool FrameStream::has_pending_batch() const {
  return last_read_size_ == kBatchSize || (get_queued_size() > 0 && unsent_ciphertext_.empty());
}

bool FrameStream::can_receive(uint32_t ready_events) const {
  return !is_congested() && (ready_events != EPOLLOUT || has_undelivered_input());
}

}  // namespace reckon::net
