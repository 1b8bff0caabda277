#include "net/frame_stream.h"

#include <sys/epoll.h>

#include "common/allocation_failure.h"
#include "common/result.h"
#include "net/frame_stream_offload.h"
#include "net/socket.h"
#include "net/thread_object.h"

namespace reckon::net {
namespace {

// The most that one connection reads or writes before the others are served.
constexpr size_t kBatchSize = 128 * kKiB;
// More than the header, content type and tag of the two or three records that end a frame.
constexpr size_t kRecordOverheadAllowance = 128;
// Bounds the replies that asynchronous reads can add to a queue that is already congested.
constexpr size_t kMaxUnansweredCount = 8;
// This much unsent ciphertext, such as a client's Finished message, shares a write with new frames.
constexpr size_t kMaxPrefixSize = 128;
// A receiver sleeps until this much has arrived, instead of waking for each packet.
constexpr size_t kMaxLowWatermark = 512 * kKiB;

struct ThreadBuffers {
  std::array<char, kBatchSize> received_ciphertext;
  std::array<char, kBatchSize + TlsSession::kMaxRecordSize> plaintext;
  std::string sent_ciphertext;
};

ThreadBuffers& get_thread_buffers() { return get_thread_object<ThreadBuffers>(); }

}  // namespace

FrameStream::FrameStream(StreamCounters& counters, const AccessKey& key, Channel channel,
                         ServerId server_id)
    : counters_(counters), session_(key, channel, server_id) {}

FrameStream::FrameStream(StreamCounters& counters, const KeyLookup& key_lookup,
                         size_t backpressure_threshold_bytes, ServerId server_id,
                         BufferPool* buffer_pool)
    : counters_(counters),
      backpressure_threshold_bytes_(backpressure_threshold_bytes),
      session_(key_lookup, server_id),
      decoder_(buffer_pool) {}

FrameStream::~FrameStream() { detach_io_threads(); }

void FrameStream::close() {
  detach_io_threads();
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
  std::ignore = write_ciphertext(unsent_ciphertext_);
  return reason;
}

void FrameStream::send_alert() {
  detach_io_threads();
  if (session_.is_established()) session_.append_alert(unsent_ciphertext_);
  if (!unsent_ciphertext_.empty()) std::ignore = write_ciphertext(unsent_ciphertext_);
}

void FrameStream::enqueue(Frame frame) {
  std::erase(unanswered_call_ids_, frame.call_id);
  const size_t previous_size = encoder_.get_queued_size();
  encoder_.push(std::move(frame));
  const size_t frame_size = encoder_.get_queued_size() - previous_size;
  counters_.queued_bytes += frame_size;
  has_queued_large_frame_ |= frame_size >= kMinBulkSize;
}

Result<void> FrameStream::flush() {
  if (pass_frames_to_io_threads()) return {};
  const size_t previous_size = encoder_.get_queued_size();
  if (previous_size == 0 || !session_.is_established() ||
      unsent_ciphertext_.size() > kMaxPrefixSize) {
    return unsent_ciphertext_.empty() ? Result<void>() : write_ciphertext(unsent_ciphertext_);
  }
  Result<void> result = catch_allocation_failure([this] { return write_frames(encoder_); });
  counters_.queued_bytes -= previous_size - encoder_.get_queued_size();
  has_queued_large_frame_ &= encoder_.get_queued_size() >= kMinBulkSize;
  return result;
}

Result<void> FrameStream::write_frames(FrameEncoder& encoder) {
  ThreadBuffers& buffers = get_thread_buffers();
  for (size_t count = 0; count < kBatchSize / kMaxSendSize && encoder.get_queued_size() > 0;
       ++count) {
    buffers.sent_ciphertext = unsent_ciphertext_;
    TlsRecordLayer::Writer writer = session_.create_writer(buffers.sent_ciphertext);
    const bool is_intact =
        encoder.read(kMaxSendSize, [&](std::string_view piece) { writer.append_plaintext(piece); });
    if (!is_intact) {
      return make_error(ErrorCode::Corrupt, "the data of a frame was damaged in memory");
    }
    writer.finish_record();
    RECKON_RETURN_IF_ERROR(write_ciphertext(buffers.sent_ciphertext));
    if (!unsent_ciphertext_.empty()) break;
  }
  return {};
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

// Around large frames, the loop reads only a frame's first record, and all but the last records are
// decrypted directly into the body.
size_t FrameStream::choose_read_size() const {
  if (!offload_ || decoder_.get_body_size() < kMinBulkSize) return kBatchSize;
  constexpr size_t kRecordSize = TlsSession::kMaxRecordSize;
  const size_t missing_size = decoder_.get_missing_body().size();
  if (missing_size >= 2 * kRecordSize) return std::min(kBatchSize, missing_size - kRecordSize);
  return (missing_size > 0 ? missing_size : kRecordSize) + kRecordOverheadAllowance;
}

Result<std::string_view> FrameStream::read_plaintext() {
  ThreadBuffers& buffers = get_thread_buffers();
  const size_t max_size = choose_read_size();
  const ssize_t status = ::recv(socket_.get(), buffers.received_ciphertext.data(), max_size, 0);
  if (status == 0) return make_error(ErrorCode::IoError, "closed by the peer");
  if (status < 0 && errno != EAGAIN) return make_socket_error(errno);
  const std::string_view ciphertext(buffers.received_ciphertext.data(),
                                    std::max<ssize_t>(status, 0));
  was_last_read_full_ = ciphertext.size() == max_size;
  counters_.received_bytes += ciphertext.size();

  const std::span<char> body = decoder_.get_missing_body();
  const bool fits_in_body = body.size() >= ciphertext.size() + TlsSession::kMaxRecordSize;
  const std::span<char> output = fits_in_body ? body : buffers.plaintext;
  const Result<size_t> plaintext_size =
      session_.is_established() ? session_.decrypt_records(ciphertext, output)
                                : session_.decrypt(ciphertext, output, unsent_ciphertext_);
  RECKON_RETURN_IF_ERROR(plaintext_size);
  const std::string_view plaintext(output.data(), *plaintext_size);
  const size_t body_size =
      fits_in_body ? plaintext.size() : plaintext.copy(body.data(), body.size());
  decoder_.advance_body(body_size);
  return plaintext.substr(body_size);
}

// The record layer may hold up to one record of the missing bytes.
void FrameStream::update_low_watermark() {
  const size_t missing_size = decoder_.get_missing_body().size();
  set_low_watermark(std::clamp<size_t>(
      missing_size - std::min(missing_size, TlsSession::kMaxRecordSize), 1, kMaxLowWatermark));
}

void FrameStream::set_low_watermark(size_t size_bytes) {
  if (std::exchange(low_watermark_, size_bytes) != size_bytes) {
    set_receive_low_watermark(socket_, size_bytes);
  }
}

Result<void> FrameStream::receive(absl::FunctionRef<bool(Frame&&)> deliver) {
  if (is_receiving_offloaded()) return {};
  const bool has_backlog = has_undelivered_input();
  const Bytes backlog = std::exchange(undelivered_plaintext_, {});
  Result<std::string_view> input =
      has_backlog ? backlog.view() : catch_allocation_failure([this] { return read_plaintext(); });
  if (!input) {
    send_alert();
    return forward_error(input);
  }
  while ((!input->empty() || decoder_.has_complete_frame()) && !is_congested()) {
    Result<std::optional<Frame>> frame =
        catch_allocation_failure([&] { return decoder_.decode_next(*input); });
    RECKON_RETURN_IF_ERROR(frame);
    if (!*frame) continue;
    if (may_have_large_reply(**frame)) unanswered_call_ids_.push_back((*frame)->call_id);
    if (!deliver(std::move(**frame))) break;
  }
  // After a full read, the rest of the frame may already be in the socket.
  if (!is_receiving_offloaded()) {
    if (was_last_read_full_ || decoder_.get_missing_body().size() < kMinBulkSize) {
      set_low_watermark(1);
    } else {
      update_low_watermark();
    }
  }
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

bool FrameStream::is_sending_offloaded() const { return offload_ && offload_->is_sending; }

bool FrameStream::is_receiving_offloaded() const { return offload_ && offload_->is_receiving; }

bool FrameStream::has_undelivered_input() const {
  return !is_receiving_offloaded() &&
         (!undelivered_plaintext_.empty() || decoder_.has_complete_frame());
}

size_t FrameStream::get_queued_size() const {
  return encoder_.get_queued_size() + (offload_ ? offload_->queued_size.load() : 0);
}

bool FrameStream::has_partial_frame() const {
  return is_receiving_offloaded() || !decoder_.get_missing_body().empty();
}

size_t FrameStream::count_missing_bytes() const {
  const size_t missing_size =
      is_receiving_offloaded() ? offload_->missing_size.load() : decoder_.get_missing_body().size();
  // Input below the low watermark stays in the socket.
  return missing_size - std::min(missing_size, count_unread_bytes(socket_));
}

uint32_t FrameStream::get_awaited_events() const {
  const bool has_output =
      !is_sending_offloaded() &&
      (!unsent_ciphertext_.empty() || (session_.is_established() && get_queued_size() > 0));
  const bool may_receive = !is_congested() && !is_receiving_offloaded();
  uint32_t events = 0;
  if (may_receive) events |= EPOLLIN;
  // Delivery of `undelivered_plaintext_` resumes when the socket has space for the replies.
  if (has_output || (may_receive && has_undelivered_input())) events |= EPOLLOUT;
  return events;
}

bool FrameStream::has_pending_batch() const {
  return (!is_receiving_offloaded() && was_last_read_full_) ||
         (!is_sending_offloaded() && get_queued_size() > 0 && unsent_ciphertext_.empty());
}

bool FrameStream::can_receive(uint32_t ready_events) const {
  return !is_congested() && !is_receiving_offloaded() &&
         (ready_events != EPOLLOUT || has_undelivered_input());
}

}  // namespace reckon::net
