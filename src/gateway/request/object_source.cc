#include "gateway/request/object_source.h"

#include <bit>

#include "common/event_counter.h"

namespace reckon::gateway {
namespace {

constexpr uint64_t kMinWindowSize = kMaxUncountedMemorySize;
constexpr uint64_t kInitialWindowSize = 256 * kKiB;
constexpr uint64_t kMaxWindowSize = 8 * kMiB;
// A window has what the consumer takes in this time. The second leaves scarce memory to fast ones.
constexpr Duration kWindowDuration = 500ms;
constexpr Duration kScarceWindowDuration = 50ms;
// New downloads must not fill the memory before the stalled ones have left it.
constexpr Duration kScarceStallDuration = 100ms;

static_assert(kMaxInlineSize <= SpillFile::kMaxContentSize);

}  // namespace

ObjectSource::ObjectSource(const S3Request& request, StreamReader reader, uint64_t position,
                           Reservation reservation)
    : services_(request.services),
      account_(request.account),
      position_(position),
      end_position_(reader.get_range_size()),
      reader_(std::move(reader)),
      reservation_(std::move(reservation)) {
  reader_->seek(position_);
}

ObjectSource::ObjectSource(const S3Request& request, const ObjectPath& path,
                           SharedObjectPointer object)
    : services_(request.services),
      account_(request.account),
      end_position_(object->stat.size_bytes),
      object_(std::move(object)),
      reservation_(request.create_memory_reservation()) {
  object_use_.emplace(object_->reservation, request.account);
  if (!object_->head) return;
  Result<StreamReader> reader = StreamReader::create(
      request.router, path, {.timeout = services_.get_timeout()}, *object_->head);
  if (reader) reader_ = std::move(*reader);
}

Task<HttpResult<Bytes>> ObjectSource::read_piece() {
  if (position_ == end_position_) co_return Bytes();
  Result<Bytes> piece;
  if (has_stalled_ && !has_chunks()) {
    piece = co_await read_spilled_piece();
  } else if (object_) {
    piece = object_->pieces[piece_index_++];
    if (reader_) reader_->record_progress();
  } else {
    if (has_chunks()) resize_window();
    piece = co_await reader_->read();
  }
  if (!piece) co_return tl::unexpected(S3Error(piece.error()));
  if (!has_chunks() && !has_stalled_) inline_data_ = *piece;
  position_ += piece->size();
  piece_size_ = piece->size();
  piece_time_ = services_.loop.get_time();
  co_return std::move(*piece);
}

void ObjectSource::resize_window() {
  const bool is_scarce = services_.shared.is_memory_scarce();
  auto size = static_cast<double>(is_scarce || has_stalled_ ? kMinWindowSize : kInitialWindowSize);
  if (piece_size_ > 0) {
    const Duration elapsed = std::max<Duration>(services_.loop.get_time() - piece_time_, 1ns);
    // The kernels' buffers take the first pieces at once, so the window at most doubles.
    size = std::min(2 * static_cast<double>(window_size_),
                    1.0 * (is_scarce ? kScarceWindowDuration : kWindowDuration) / elapsed *
                        static_cast<double>(piece_size_));
  }
  window_size_ =
      std::bit_floor(std::clamp(static_cast<uint64_t>(size), kMinWindowSize, kMaxWindowSize));
  const uint64_t remaining_size = end_position_ - position_;
  while (!reservation_.grow_to(std::min(window_size_, remaining_size))) window_size_ /= 2;
  reservation_.shrink_to(std::max(window_size_, reader_->get_read_ahead_size()));
  reader_->limit_read_ahead(window_size_, std::max(kMinWindowSize, window_size_ / 2));
}

Duration ObjectSource::get_stall_duration() const {
  return !has_chunks() && should_spill() ? kScarceStallDuration : ByteSource::get_stall_duration();
}

bool ObjectSource::should_release_buffers() const {
  if (!has_chunks()) return should_spill();
  // The cache may have a shared object anyway.
  return object_ ? services_.shared.is_memory_scarce() : reservation_.get_amount() > 0;
}

bool ObjectSource::should_spill() const {
  // An object with many readers takes less memory than the blocks that they would read.
  const auto holder_count = static_cast<uint64_t>(object_ ? object_.use_count() : 1);
  // The file takes only a piece that ends the range.
  const bool is_last_piece =
      position_ == end_position_ && inline_data_.size() <= SpillFile::kMaxContentSize;
  return services_.shared.spill_file != nullptr && !has_stalled_ && is_last_piece &&
         inline_data_.size() > holder_count * SpillFile::kBlockSize &&
         services_.shared.is_memory_scarce();
}

void ObjectSource::release_buffers(size_t unread_size) {
  RECKON_COUNT_EVENT("gateway_download_buffers_released");
  position_ -= unread_size;
  piece_size_ = 0;
  has_stalled_ = true;
  if (has_chunks()) {
    reader_->seek(position_);
    return release_object();
  }
  inline_data_ = inline_data_.slice(inline_data_.size() - unread_size);
  spill_position_ = position_;
  is_spilled_ = start_task(tasks_, spill_inline_data());
}

void ObjectSource::release_object() {
  object_use_.reset();
  object_.reset();
  reservation_.shrink_to(0);
}

Task<bool> ObjectSource::spill_inline_data() {
  const Future<SpillFile::ContentPointer> content;
  services_.shared.spill_file->write_content(account_, inline_data_,
                                             services_.bind_to_loop(content));
  spilled_content_ = co_await content;
  if (!spilled_content_) co_return false;
  inline_data_ = {};
  reader_.reset();
  release_object();
  co_return true;
}

Task<Result<Bytes>> ObjectSource::read_spilled_piece() {
  if (is_spilled_) {
    const Future<bool> is_spilled = *std::exchange(is_spilled_, std::nullopt);
    if (!co_await is_spilled) co_return inline_data_;
  }
  const Future<Result<Bytes>> block;
  services_.shared.spill_file->read_block(spilled_content_, position_ - spill_position_,
                                          services_.bind_to_loop(block));
  co_return co_await block;
}

}  // namespace reckon::gateway
