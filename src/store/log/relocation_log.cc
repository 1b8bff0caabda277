#include "store/log/relocation_log.h"

#include "common/event_counter.h"
#include "store/store_files.h"

namespace reckon {

Task<bool> RelocationLog::open_segment(SegmentNumber source) {
  // A full disk may have no room for the checkpoint without which `source` cannot be removed.
  if (state_.segments.get_usage().is_full) co_return false;
  if (!can_continue_segment(source) && !co_await create_segment()) co_return false;
  state_.open_relocation_segment = position_->segment;
  buffer_capacity_ = round_up_to_sector(
      std::min<uint64_t>(state_.segments.get_live_bytes(source), kWriteSize + 2 * kMaxInlineSize));
  co_return true;
}

void RelocationLog::close_segment() {
  state_.open_relocation_segment.reset();
  if (std::exchange(has_failed_write_, false)) position_.reset();
  Buffer().swap(buffer_);
  Buffer().swap(spare_buffer_);
}

void RelocationLog::end_segment(SegmentNumber number) {
  if (!position_ || position_->segment != number) return;
  state_.segments.trim_file(number);
  position_.reset();
}

bool RelocationLog::can_continue_segment(SegmentNumber source) const {
  const SegmentTable& segments = state_.segments;
  // A checkpoint may be removing a segment without live bytes.
  return position_ && position_->segment != source &&
         segments.get_live_bytes(position_->segment) > 0 &&
         position_->offset + segments.get_live_bytes(source) / 2 < segments.choose_segment_size();
}

Task<bool> RelocationLog::create_segment() {
  if (position_) end_segment(position_->segment);
  if (state_.feature_level < kRelease03FeatureLevel) {
    const Result<FeatureLevel> level = co_await compute_in_background(
        scheduler_,
        [&file_system = state_.file_system] { return read_feature_level(file_system); });
    if (!co_await handle_result(level.map([](FeatureLevel) {}))) co_return false;
    state_.feature_level = *level;
    if (*level < kRelease03FeatureLevel) co_return false;
  }
  const SegmentNumber number = state_.segments.allocate_relocation_number();
  state_.open_relocation_segment = number;
  if (!co_await handle_result(co_await state_.segments.try_create_file(number, /*size=*/0))) {
    close_segment();
    co_return false;
  }
  position_ = {number, 0};
  co_return true;
}

RecordLocation RelocationLog::append_record(const LogRecord& record, std::string_view data) {
  if (buffer_.capacity() < buffer_capacity_) buffer_.reserve(buffer_capacity_);
  const size_t start = buffer_.size();
  const RecordLocation location = RecordCodec::compute_location(
      record, data.size(), {position_->segment, position_->offset + start});
  buffer_.resize(start + location.header_size);
  state_.codec.encode_header(record, data, location, &buffer_[start]);
  buffer_.append(data);
  return location;
}

Task<bool> RelocationLog::write_records() {
  // A power loss can destroy a whole sector, so no two writes share one.
  buffer_.resize(round_up_to_sector(buffer_.size()));
  const auto contents = std::make_shared<Buffer>(std::exchange(buffer_, std::move(spare_buffer_)));
  buffer_.clear();
  const auto [segment, offset] = *position_;
  position_->offset += contents->size();
  state_.segments.extend_segment(segment, position_->offset);
  RECKON_COUNT_EVENT("store_relocation_segment_written");

  File& file = *state_.segments.find_file(segment);
  const Future<Result<void>> write;
  if (state_.page_cache_budget.try_spend_bytes(contents->size())) {
    file.write_durably_async(offset, {contents, *contents}, write.get_callback());
  } else {
    file.write_uncached_async(offset, {Bytes(contents, *contents)}, write.get_callback());
  }
  has_failed_write_ = !co_await handle_result(co_await write);
  if (has_failed_write_) RECKON_COUNT_EVENT("store_relocation_write_failed");
  spare_buffer_ = std::move(*contents);
  co_return !has_failed_write_;
}

Task<bool> RelocationLog::handle_result(Result<void> result) {
  state_.segments.request_space_measurement();
  if (result) co_return true;
  co_await wait_for_space_or_stop(scheduler_, result.error());
  co_return false;
}

}  // namespace reckon
