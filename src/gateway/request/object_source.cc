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

}  // namespace

ObjectSource::ObjectSource(const S3Request& request, ObjectPath path, const ObjectStat& stat)
    : services_(request.services),
      router_(request.router),
      path_(std::move(path)),
      version_(stat.version),
      object_size_(stat.size_bytes),
      reservation_(request.create_memory_reservation()) {}

ObjectSource::ObjectSource(const S3Request& request, ObjectPath path, StreamReader reader,
                           uint64_t offset, uint64_t end_offset)
    : ObjectSource(request, std::move(path), reader.get_stat()) {
  offset_ = offset;
  end_offset_ = reader_end_offset_ = end_offset;
  reader_ = std::move(reader);
  reader_->seek(reader_->get_range_size() - (end_offset - offset));
  if (reader_->is_inline() && !reservation_.grow_to(reader_->get_range_size())) reader_.reset();
}

ObjectSource::ObjectSource(const S3Request& request, ObjectPath path, SharedObjectPointer object)
    : ObjectSource(request, std::move(path), object->stat) {
  end_offset_ = object_size_;
  object_ = std::move(object);
  object_use_.emplace(object_->reservation, request.account);
  if (!object_->head) return;
  Result<StreamReader> reader =
      StreamReader::create(router_, path_, {.timeout = services_.get_timeout()}, *object_->head);
  if (reader) reader_ = std::move(*reader);
  reader_end_offset_ = end_offset_;
}

Task<HttpResult<Bytes>> ObjectSource::read_piece() {
  if (offset_ == end_offset_) co_return Bytes();
  Result<Bytes> piece;
  if (object_) {
    piece = object_->pieces[piece_index_++];
    if (reader_) reader_->record_progress();
  } else {
    piece = co_await read_from_cluster();
  }
  if (!piece) co_return tl::unexpected(S3Error(piece.error()));
  offset_ += piece->size();
  piece_size_ = piece->size();
  piece_time_ = services_.loop.get_time();
  co_return std::move(*piece);
}

Task<Result<Bytes>> ObjectSource::read_from_cluster() {
  if (offset_ == reader_end_offset_) reader_.reset();
  if (!is_resident()) resize_window();
  if (!reader_) RECKON_CO_RETURN_IF_ERROR(co_await reopen_reader());
  reader_->limit_read_ahead(window_size_, std::max(kMinWindowSize, window_size_ / 2));
  co_return co_await reader_->read();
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
  const uint64_t remaining_size = end_offset_ - offset_;
  while (!reservation_.grow_to(std::min(window_size_, remaining_size))) window_size_ /= 2;
  reservation_.shrink_to(std::max(window_size_, reader_ ? reader_->get_read_ahead_size() : 0));
}

Task<Result<void>> ObjectSource::reopen_reader() {
  // The read of a small object returns the whole range.
  reader_end_offset_ = std::min(end_offset_, offset_ + window_size_);
  Result<StreamReader> reader = co_await StreamReader::open(
      router_, path_, {offset_, reader_end_offset_ - offset_, services_.get_timeout()});
  if (reader ? reader->get_stat().version != version_
             : reader.error().code == ErrorCode::NotFound) {
    co_return make_error(ErrorCode::ObjectChanged,
                         "version {} of key {:?} was overwritten or deleted during the read",
                         version_, path_.key);
  }
  RECKON_CO_RETURN_IF_ERROR(reader);
  reader_ = std::move(*reader);
  co_return {};
}

bool ObjectSource::should_release_buffers() const {
  const uint64_t size = object_ ? object_size_ : reservation_.get_amount();
  // A small object outlives an overwrite only in memory, and the cache may have a shared one
  // anyway.
  return size > kMinWindowSize && (!is_resident() || services_.shared.is_memory_scarce());
}

void ObjectSource::release_buffers(size_t unread_size) {
  RECKON_COUNT_EVENT("gateway_download_buffers_released");
  offset_ -= unread_size;
  object_use_.reset();
  object_.reset();
  if (!reader_ || reader_->is_inline()) {
    reader_.reset();
  } else {
    reader_->seek(reader_->get_range_size() - (reader_end_offset_ - offset_));
  }
  piece_size_ = 0;
  has_stalled_ = true;
  reservation_.shrink_to(0);
}

}  // namespace reckon::gateway
