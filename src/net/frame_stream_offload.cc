// The methods of FrameStream that hand a direction to the I/O threads, and their steps.

#include "net/frame_stream_offload.h"

#include "common/allocation_failure.h"
#include "common/result.h"

namespace reckon::net {
namespace {

// A step moves about 256 KiB.
constexpr int kStepBatchCount = 2;

using Direction = IoThreadPool::Direction;

}  // namespace

bool FrameStream::has_large_output() const {
  return has_queued_large_frame_ && session_.is_established();
}

bool FrameStream::has_large_input() const {
  return !is_receiving_offloaded() && decoder_.get_body_size() >= kMinBulkSize &&
         decoder_.get_missing_body().size() >= kMinBulkSize / 2 && !has_undelivered_input() &&
         !is_congested();
}

bool FrameStream::attach_io_threads(IoThreadPool& threads, IoThreadPool::Share share,
                                    std::function<void()> on_progress) {
  std::unique_ptr<Offload> offload(new Offload{threads, std::move(on_progress)});
  const auto socket_id = threads.add_socket(socket_.get(), std::move(share),
                                            std::bind_front(&FrameStream::run_step, this));
  if (!socket_id) return false;
  offload->socket_id = *socket_id;
  offload_ = std::move(offload);
  return true;
}

void FrameStream::detach_io_threads() {
  if (!offload_) return;
  offload_->threads.remove_socket(offload_->socket_id);
  counters_.queued_bytes -= offload_->queued_size;
  offload_.reset();
}

void FrameStream::offload_large_frames(const FrameInspectors& inspectors) {
  if (has_large_input()) {
    const auto inspector = inspectors.find(decoder_.get_message_type());
    offload_->inspector = inspector == inspectors.end() ? nullptr : &inspector->second;
    update_low_watermark();
    offload_->missing_size = decoder_.get_missing_body().size();
    offload_->is_receiving = true;
    offload_->threads.start_steps(offload_->socket_id, Direction::Receive);
  }
  if (has_large_output() && !pass_frames_to_io_threads()) {
    has_queued_large_frame_ = false;
    offload_->queued_size = encoder_.get_queued_size();
    offload_->encoder = std::exchange(encoder_, {});
    offload_->is_sending = true;
    offload_->threads.start_steps(offload_->socket_id, Direction::Send);
  }
}

bool FrameStream::pass_frames_to_io_threads() {
  if (!is_sending_offloaded()) return false;
  if (encoder_.get_queued_size() == 0) return true;
  const std::lock_guard lock(offload_->mutex);
  if (!offload_->is_sending) return false;
  has_queued_large_frame_ = false;
  offload_->queued_size += encoder_.get_queued_size();
  offload_->later_frames.push_all(std::exchange(encoder_, {}));
  return true;
}

Result<void> FrameStream::check_io_threads() {
  if (!offload_) return {};
  std::unique_lock lock(offload_->mutex);
  std::optional<Error> error = std::exchange(offload_->error, std::nullopt);
  lock.unlock();
  if (!error) return {};
  send_alert();
  return tl::unexpected(std::move(*error));
}

FrameStream::StepResult FrameStream::run_step(Direction direction) {
  Result<StepResult> result = catch_allocation_failure(
      [&] { return direction == Direction::Send ? run_send_step() : run_receive_step(); });
  if (result) return *result;
  {
    const std::lock_guard lock(offload_->mutex);
    if (!offload_->error) offload_->error = std::move(result.error());
  }
  offload_->on_progress();
  return StepResult::Done;
}

Result<FrameStream::StepResult> FrameStream::run_send_step() {
  Offload& offload = *offload_;
  if (!unsent_ciphertext_.empty()) RECKON_RETURN_IF_ERROR(write_ciphertext(unsent_ciphertext_));
  const size_t previous_size = offload.encoder.get_queued_size();
  for (int count = 0; count < kStepBatchCount && unsent_ciphertext_.empty(); ++count) {
    RECKON_RETURN_IF_ERROR(write_frames(offload.encoder));
  }
  const size_t sent_size = previous_size - offload.encoder.get_queued_size();
  counters_.queued_bytes -= sent_size;
  const size_t queued_size = offload.queued_size -= sent_size;
  if (queued_size <= backpressure_threshold_bytes_ &&
      queued_size + sent_size > backpressure_threshold_bytes_) {
    offload.on_progress();
  }
  if (!unsent_ciphertext_.empty()) return StepResult::AwaitSocket;

  const std::lock_guard lock(offload.mutex);
  offload.encoder.push_all(std::exchange(offload.later_frames, {}));
  if (offload.encoder.get_queued_size() > 0) return StepResult::Continue;
  offload.is_sending = false;
  return StepResult::Done;
}

Result<FrameStream::StepResult> FrameStream::run_receive_step() {
  for (int count = 0; count < kStepBatchCount; ++count) {
    const Result<std::string_view> remainder = read_plaintext();
    RECKON_RETURN_IF_ERROR(remainder);
    offload_->missing_size = decoder_.get_missing_body().size();
    if (decoder_.has_complete_frame()) {
      undelivered_plaintext_ = Bytes::copy_from(*remainder);
      update_low_watermark();
      if (offload_->inspector != nullptr) {
        (*offload_->inspector)(session_.get_peer_key(), decoder_.get_complete_body());
      }
      offload_->is_receiving = false;
      offload_->on_progress();
      return StepResult::Done;
    }
    if (!was_last_read_full_) {
      update_low_watermark();
      return StepResult::AwaitSocket;
    }
  }
  return StepResult::Continue;
}

}  // namespace reckon::net
