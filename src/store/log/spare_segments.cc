#include "store/log/spare_segments.h"

#include "common/event_counter.h"
#include "common/result.h"
#include "runtime/background.h"
#include "store/log/segment_table.h"

namespace reckon {
namespace {

Result<void> remove_spare_file(FileSystem& file_system, SegmentNumber spare) {
  const Result<void> removed = file_system.remove_file(get_segment_file_name(spare));
  return has_error_code(removed, ErrorCode::NotFound) ? Result<void>() : removed;
}

}  // namespace

void SpareSegments::add_spare(SegmentNumber number, uint64_t size_bytes) {
  spares_[number] = size_bytes;
  spare_bytes_ += size_bytes;
}

std::optional<SegmentNumber> SpareSegments::take_spare(uint64_t size_bytes) {
  if (spares_.empty()) return std::nullopt;
  const auto spare = spares_.extract(std::ranges::min_element(spares_, {}, [&](const auto& entry) {
    return std::max(entry.second, size_bytes) - std::min(entry.second, size_bytes);
  }));
  spare_bytes_ -= spare.mapped();
  return spare.key();
}

void SpareSegments::remove_excess(uint64_t max_bytes) {
  while (spare_bytes_ > max_bytes) {
    auto spare = spares_.extract(spares_.begin());
    spare_bytes_ -= spare.mapped();
    removed_bytes_ += spare.mapped();
    excess_spares_.insert(std::move(spare));
    remover_.request_run();
  }
}

Future<> SpareSegments::wait_for_removals() {
  Future<> removed;
  if (removed_bytes_ == 0) {
    removed.get_callback()();
  } else {
    waiters_.emplace_back(removed.get_callback());
  }
  return removed;
}

Task<void> SpareSegments::remove_files() {
  while (!excess_spares_.empty()) {
    const auto spare = excess_spares_.extract(excess_spares_.begin());
    RECKON_COUNT_EVENT("store_spare_segment_removed");
    const Result<void> removed = co_await compute_in_background(
        scheduler_, [&file_system = file_system_, number = spare.key()] {
          return remove_spare_file(file_system, number);
        });
    if (!removed) scheduler_.stop_with_error(removed.error());
    removed_bytes_ -= spare.mapped();
  }
  for (Callback<>& on_removed : std::exchange(waiters_, {})) on_removed();
}

Result<bool> rename_spare_file(FileSystem& file_system, SegmentNumber spare, SegmentNumber number) {
  const std::string name = get_segment_file_name(spare);
  const Result<uint64_t> link_count =
      file_system.open_file(name, OpenMode::Existing).map(&File::count_links);
  if (link_count == 1U && file_system.rename_file(name, get_segment_file_name(number))) return true;
  return remove_spare_file(file_system, spare).map([] { return false; });
}

}  // namespace reckon
