#include "store/log/segment_table.h"

#include "common/event_counter.h"
#include "store/log/segment_list.h"
#include "store/store_files.h"

namespace reckon {
namespace {

// A new segment has one of these fractions of the size of the log. The first creates fewer files.
// The second wastes less of the space budget, and applies once the log has a share of garbage.
constexpr uint64_t kLargeSegmentDivisor = 32;
constexpr uint64_t kSmallSegmentDivisor = 128;
constexpr uint64_t kSmallSegmentGarbageDivisor = 8;
// Each segment ends with padding that compaction cannot remove, so a small one is enlarged up to
// this size while the log has this many segments.
constexpr uint64_t kMinEfficientSize = 24 * File::kSectorSize;
constexpr uint64_t kMinSegmentCount = 16;
constexpr uint64_t kOversizeFactor = 3;

// If the disk has no room for `size` bytes, writes extend the file instead.
Result<void> preallocate_file(File& file, uint64_t size) {
  const auto resized = file.resize(size);
  return has_error_code(resized, ErrorCode::NoSpace) ? Result<void>() : resized;
}

Result<std::shared_ptr<File>> create_segment_file(FileSystem& file_system, SegmentNumber number,
                                                  uint64_t size) {
  auto file = file_system.open_file(get_segment_file_name(number), OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  RECKON_RETURN_IF_ERROR(preallocate_file(**file, size));
  RECKON_RETURN_IF_ERROR((*file)->sync());
  RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  return file;
}

// Returns false if `spare` is not reusable. create_segment_file() then makes the result durable.
Result<bool> prepare_spare_file(FileSystem& file_system, SegmentNumber spare, SegmentNumber number,
                                const RecordCodec& codec) {
  Result<bool> is_renamed = rename_spare_file(file_system, spare, number);
  if (!is_renamed.value_or(false)) return is_renamed;
  std::string sector(File::kSectorSize, '\0');
  codec.encode_end_marker({number, 0}, sector.data());
  return file_system.open_file(get_segment_file_name(number), OpenMode::Existing)
      .and_then([&](const std::shared_ptr<File>& file) { return file->write(0, sector); })
      .map([] { return true; });
}

// `remaining` lacks `files`.
Result<void> remove_segment_files(FileSystem& file_system,
                                  std::map<SegmentNumber, std::shared_ptr<File>> files,
                                  const SegmentList& remaining) {
  Result<void> saved = save_segment_list(file_system, remaining);
  if (!has_error_code(saved, ErrorCode::NoSpace)) RECKON_RETURN_IF_ERROR(saved);
  for (auto& [number, file] : files) {
    file.reset();
    RECKON_RETURN_IF_ERROR(file_system.remove_file(get_segment_file_name(number)));
  }
  // Freeing space must not need any.
  if (!saved) saved = save_segment_list(file_system, remaining);
  return has_error_code(saved, ErrorCode::NoSpace) ? Result<void>() : saved;
}

}  // namespace

std::string get_segment_file_name(SegmentNumber number) {
  return make_numbered_name(kSegmentFilePrefix, number);
}

SegmentTable::SegmentTable(Scheduler& scheduler, FileSystem& file_system, const IndexSpace& index,
                           const StoreOptions& options)
    : scheduler_(scheduler),
      file_system_(file_system),
      index_(index),
      options_(options),
      spares_(scheduler, file_system),
      space_monitor_(scheduler, [this] { return measure_space(); }) {}

Result<void> SegmentTable::open_files() {
  const auto numbers = list_file_numbers(file_system_, kSegmentFilePrefix);
  RECKON_RETURN_IF_ERROR(numbers);
  for (const SegmentNumber number : *numbers) {
    const auto file = file_system_.open_file(get_segment_file_name(number), OpenMode::Existing);
    RECKON_RETURN_IF_ERROR(file);
    const auto size = (*file)->get_size();
    RECKON_RETURN_IF_ERROR(size);
    segments_[number].file = *file;
    extend_segment(number, *size);
    if (is_relocation_segment(number)) {
      raise_relocation_segment_count(number - kFirstRelocationSegment + 1);
    }
  }
  RECKON_RETURN_IF_ERROR(evict_last_files());
  const auto space = file_system_.get_space();
  RECKON_RETURN_IF_ERROR(space);
  disk_capacity_bytes_ = count_allocated_bytes() + space->available_bytes;
  if (get_usage().is_full) request_space_measurement();
  return {};
}

Result<void> SegmentTable::evict_last_files() {
  // The last write went to the active segment, and at most one later segment is preallocated.
  auto files = get_log_segments() | std::views::values | std::views::transform(&Segment::file);
  for (const auto& file : files | std::views::reverse | std::views::take(2)) {
    RECKON_RETURN_IF_ERROR(file->sync());
    RECKON_RETURN_IF_ERROR(file->evict_cached_pages());
  }
  return {};
}

Result<void> SegmentTable::truncate_log(LogPosition end) {
  // The truncation comes first: it disconnects the later segments from the log, so a crash that
  // leaves some of them is harmless.
  if (const auto file = find_file(end.segment)) {
    RECKON_RETURN_IF_ERROR(file->resize(round_up_to_sector(end.offset)));
    RECKON_RETURN_IF_ERROR(file->sync());
  }
  if (get_last_log_segment() <= end.segment) return {};
  for (auto position = segments_.upper_bound(end.segment); position != get_log_segments().end();
       position = segments_.erase(position)) {
    RECKON_RETURN_IF_ERROR(file_system_.remove_file(get_segment_file_name(position->first)));
    total_bytes_ -= position->second.size_bytes;
  }
  return file_system_.sync_directory();
}

Result<void> SegmentTable::preallocate_last_segment(LogPosition end) {
  const auto file = find_file(end.segment);
  if (!file) return {};
  extend_segment(end.segment, std::max(end.offset, options_.min_segment_bytes));
  return preallocate_file(*file, segments_[end.segment].size_bytes);
}

void SegmentTable::detect_retained_files() {
  for (auto& [number, segment] : segments_) {
    segment.is_retained = segment.file && segment.file->count_links() > 1;
  }
}

SegmentNumber SegmentTable::get_last_log_segment() const {
  return get_log_segments().empty() ? 0 : get_log_segments().back().first;
}

std::shared_ptr<File> SegmentTable::find_file(SegmentNumber number) const {
  const auto position = segments_.find(number);
  return position == segments_.end() ? nullptr : position->second.file;
}

uint64_t SegmentTable::reserve_segment(SegmentNumber number) {
  if (segments_[number].size_bytes == 0) extend_segment(number, choose_segment_size());
  return segments_[number].size_bytes;
}

void SegmentTable::extend_segment(SegmentNumber number, uint64_t min_size) {
  uint64_t& size = segments_[number].size_bytes;
  if (size < min_size) total_bytes_ += min_size - std::exchange(size, min_size);
}

Task<void> SegmentTable::reuse_spare(SegmentNumber spare, SegmentNumber number,
                                     const RecordCodec& codec) {
  const Result<bool> is_reused = co_await compute_in_background(
      scheduler_, [&file_system = file_system_, spare, number, codec] {
        return prepare_spare_file(file_system, spare, number, codec);
      });
  if (!is_reused) co_await wait_for_space_or_stop(scheduler_, is_reused.error());
  segments_[number].is_reused = is_reused.value_or(true);
  if (segments_[number].is_reused) RECKON_COUNT_EVENT("store_segment_reused");
}

Task<void> SegmentTable::create_file(SegmentNumber number, const RecordCodec& codec) {
  if (find_file(number) != nullptr) co_return;
  if (const std::optional<SegmentNumber> spare = spares_.take_spare(reserve_segment(number))) {
    co_await reuse_spare(*spare, number, codec);
  }
  while (find_file(number) == nullptr) {
    const Result<void> created = co_await try_create_file(number, reserve_segment(number));
    has_failed_creation_ = !created;
    if (!created) co_await wait_for_space_or_stop(scheduler_, created.error());
  }
}

Task<Result<void>> SegmentTable::try_create_file(SegmentNumber number, uint64_t size) {
  auto file =
      co_await compute_in_background(scheduler_, [&file_system = file_system_, number, size] {
        return create_segment_file(file_system, number, size);
      });
  RECKON_CO_RETURN_IF_ERROR(file);
  segments_[number].file = std::move(*file);
  co_return {};
}

void SegmentTable::raise_relocation_segment_count(uint64_t count) {
  relocation_segment_count_ = std::max(relocation_segment_count_, count);
}

Task<void> SegmentTable::remove_segments(std::vector<SegmentNumber> numbers, bool keeps_spares) {
  std::map<SegmentNumber, std::shared_ptr<File>> files;
  uint64_t byte_count = 0;
  uint64_t retained_bytes = 0;
  SegmentList remaining{.last_log_segment = get_last_log_segment()};
  std::map<SegmentNumber, uint64_t> spare_sizes;
  for (const SegmentNumber number : numbers) {
    Segment segment = std::move(segments_.extract(number).mapped());
    byte_count += segment.size_bytes;
    if (segment.is_retained) retained_bytes += segment.size_bytes;
    // A read that is in progress must not get the records of a later segment.
    const bool is_reusable =
        !is_relocation_segment(number) && !segment.is_retained && segment.file.use_count() == 1;
    if (is_reusable && keeps_spares && spare_limits_.max_spare_bytes > 0) {
      spare_sizes[number] = segment.size_bytes;
    } else if (segment.file) {
      files[number] = std::move(segment.file);
    }
    RECKON_COUNT_EVENT("store_segment_removed");
  }
  for (const auto& [number, segment] : segments_) {
    // A log segment is preallocated, so its size says nothing about its records.
    remaining.min_end_offsets[number] =
        std::max(segment.live_bytes, is_relocation_segment(number) ? segment.size_bytes : 0);
  }
  // Until the next measurement, writers would otherwise count on space that stays in use.
  disk_capacity_bytes_ -= std::min(disk_capacity_bytes_, retained_bytes);
  // Closing a removed file frees its blocks, so that happens in the background too.
  const Result<void> removed = co_await compute_in_background(
      scheduler_, [&file_system = file_system_, files = std::move(files),
                   remaining = std::move(remaining)]() mutable {
        return remove_segment_files(file_system, std::move(files), remaining);
      });
  if (!removed) scheduler_.stop_with_error(removed.error());
  total_bytes_ -= byte_count;
  for (const auto& [number, size_bytes] : spare_sizes) spares_.add_spare(number, size_bytes);
  set_spare_limits(spare_limits_);
  request_space_measurement();
  // The caller may use the freed space at once.
  co_await spares_.wait_for_removals();
}

void SegmentTable::set_spare_limits(SpareLimits limits) {
  spare_limits_ = limits;
  if (spares_.get_size_bytes() == 0) return;
  const SpaceLimits space = get_limits();
  const uint64_t max_total_bytes = std::min(limits.max_total_bytes, space.usable_bytes);
  const uint64_t free_bytes = max_total_bytes - std::min(max_total_bytes, space.used_bytes);
  spares_.remove_excess(std::min(limits.max_spare_bytes, free_bytes));
}

// XFS doubles the allocation of a file that a write extends, until the file is truncated.
void SegmentTable::trim_file(SegmentNumber number) {
  if (find_file(number) == nullptr) return;
  scheduler_.run_in_background(
      [file = find_file(number)] {
        // A failure costs only space.
        if (const Result<uint64_t> size = file->get_size()) std::ignore = file->resize(*size);
      },
      [] {});
}

Task<void> SegmentTable::free_preallocation(SegmentNumber number) {
  if (find_file(number) == nullptr) co_return;
  const Future<Result<void>> truncation =
      compute_in_background(scheduler_, [file = find_file(number)] { return file->resize(0); });
  // After a failure, the write that needs the space fails again.
  std::ignore = co_await truncation;
}

Task<void> SegmentTable::check_files() {
  // Another program may fill the disk while this store is idle.
  request_space_measurement();
  const auto link_counts = compute_in_background(scheduler_, [segments = segments_]() mutable {
    std::map<SegmentNumber, uint64_t> counts;
    for (const auto& [number, segment] : std::exchange(segments, {})) {
      if (segment.file) counts[number] = segment.file->count_links();
    }
    return counts;
  });
  for (const auto& [number, link_count] : co_await link_counts) {
    // remove_segments() may have run meanwhile.
    if (find_file(number) == nullptr) continue;
    segments_[number].is_retained = link_count > 1;
    if (link_count > 0) continue;
    co_return scheduler_.stop_with_error(
        {ErrorCode::IoError,
         fmt::format("{} was removed or replaced while in use; restore or mount the data "
                     "directory, or start the node to copy its objects from the other nodes",
                     (options_.directory / get_segment_file_name(number)).string())});
  }
}

void SegmentTable::add_live_bytes(SegmentNumber number, int64_t byte_count) {
  segments_[number].live_bytes += byte_count;
  live_bytes_ += byte_count;
}

uint64_t SegmentTable::get_size_bytes(SegmentNumber number) const {
  const auto position = segments_.find(number);
  return position == segments_.end() ? 0 : position->second.size_bytes;
}

uint64_t SegmentTable::get_live_bytes(SegmentNumber number) const {
  const auto position = segments_.find(number);
  return position == segments_.end() ? 0 : position->second.live_bytes;
}

SpaceLimits SegmentTable::get_limits() const {
  return compute_space_limits({.disk_capacity_bytes = disk_capacity_bytes_,
                               .configured_capacity_bytes = options_.capacity_bytes,
                               .log_bytes = total_bytes_,
                               .segment_bytes = compute_segment_size(kLargeSegmentDivisor),
                               .index = index_.get_size()});
}

StoreUsage SegmentTable::get_usage() const {
  const SpaceLimits limits = get_limits();
  return {.capacity_bytes = limits.capacity_bytes,
          .used_bytes = limits.used_bytes,
          .live_bytes = live_bytes_,
          .is_full = limits.is_full()};
}

bool SegmentTable::is_oversized(SegmentNumber number) const {
  return get_size_bytes(number) > kOversizeFactor * compute_segment_size(kLargeSegmentDivisor);
}

uint64_t SegmentTable::choose_segment_size() const {
  const bool is_small = live_bytes_ + total_bytes_ / kSmallSegmentGarbageDivisor < total_bytes_;
  if (!is_small) return compute_segment_size(kLargeSegmentDivisor);
  return std::clamp(kMinEfficientSize, compute_segment_size(kSmallSegmentDivisor),
                    compute_segment_size(kMinSegmentCount));
}

uint64_t SegmentTable::compute_segment_size(uint64_t divisor) const {
  return std::clamp(round_down_to_sector(total_bytes_ / divisor), options_.min_segment_bytes,
                    options_.max_segment_bytes);
}

uint64_t SegmentTable::count_allocated_bytes() const {
  uint64_t byte_count = index_.get_disk_bytes() + spares_.get_size_bytes();
  for (const auto& [number, segment] : segments_) {
    if (segment.file) byte_count += segment.size_bytes;
  }
  return byte_count;
}

Task<void> SegmentTable::measure_space() {
  const uint64_t initial_bytes = count_allocated_bytes();
  const auto space = co_await compute_in_background(
      scheduler_, [&file_system = file_system_] { return file_system.get_space(); });
  if (!space) co_return scheduler_.stop_with_error(space.error());
  disk_capacity_bytes_ = std::min(initial_bytes, count_allocated_bytes()) + space->available_bytes;
  set_spare_limits(spare_limits_);
  // Another program may free space while this store is idle.
  if (get_usage().is_full) request_space_measurement();
  co_await sleep_for(scheduler_, kSpacePollInterval);
}

}  // namespace reckon
