#include "store/index/index_scanner.h"

namespace reckon {
namespace {

// The block cache does not keep a block that is larger than one of its shards, so after this many
// prefetches a step reads the disk itself.
constexpr int kMaxPrefetchCount = 3;

}  // namespace

ScanStep::ScanStep(Scheduler& scheduler, const StoreOptions& options,
                   std::unique_ptr<IndexCursor> cursor)
    : scheduler_(scheduler),
      cursor_(std::move(cursor)),
      remaining_row_count_(options.max_scan_row_count),
      deadline_(scheduler.get_time() + options.max_scan_duration) {}

void ScanStep::advance_key() {
  target_key_.assign(get_key()).push_back('\0');
  cursor_->advance_key();
  count_row();
}

void ScanStep::seek_key(std::string_view later_key) {
  target_key_ = later_key;
  cursor_->seek_key(target_key_);
  count_row();
}

void ScanStep::count_row() {
  remaining_row_count_ = scheduler_.get_time() > deadline_ ? 0 : remaining_row_count_ - 1;
}

std::optional<std::string_view> ScanStep::get_next_key() const {
  if (cursor_->has_row()) return cursor_->get_key();
  if (cursor_->needs_prefetch()) return target_key_;
  return std::nullopt;
}

Task<ScanStep> IndexScanner::open_step(std::string prefix, std::string start_key) {
  for (int prefetch_count = 0;; ++prefetch_count) {
    std::unique_ptr<IndexCursor> cursor =
        index_.open_cursor(prefix, prefetch_count < kMaxPrefetchCount ? CursorMode::NonBlocking
                                                                      : CursorMode::Blocking);
    cursor->seek_key(start_key);
    if (!cursor->needs_prefetch()) co_return ScanStep(scheduler_, options_, std::move(cursor));
    cursor.reset();
    const Future<> prefetch;
    index_.prefetch_rows(prefix, start_key, prefetch.get_callback());
    co_await prefetch;
  }
}

}  // namespace reckon
