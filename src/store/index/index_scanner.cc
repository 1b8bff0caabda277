#include "store/index/index_scanner.h"

namespace reckon {
namespace {

uint64_t decode_last_number(std::string_view key, size_t prefix_size) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[prefix_size]));
}

ReferenceScan read_references(ScanStep step, size_t prefix_size, uint64_t last_number,
                              size_t max_count) {
  ReferenceScan scan;
  uint64_t number = 0;
  for (; step.has_row() && scan.keys.size() < max_count; step.advance_key()) {
    number = decode_last_number(step.get_key(), prefix_size);
    if (number > last_number) break;
    if (!step.get_value().empty()) scan.keys.emplace_back(step.get_value());
  }
  if (number < last_number && step.get_next_key()) scan.next_number = number + 1;
  return scan;
}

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
  while (true) {
    std::unique_ptr<IndexCursor> cursor = index_.open_cursor(prefix, CursorMode::NonBlocking);
    cursor->seek_key(start_key);
    if (!cursor->needs_prefetch()) co_return ScanStep(scheduler_, options_, std::move(cursor));
    cursor.reset();
    const Future<> prefetch;
    index_.prefetch_rows(prefix, start_key, prefetch.get_callback());
    co_await prefetch;
  }
}

Task<ReferenceScan> IndexScanner::scan_references(ReferenceRange range, size_t max_count) {
  const std::string prefix(IndexKey(range.table, range.generation));
  const std::string start_key(IndexKey(range.table, range.generation, range.first_number));
  while (true) {
    ReferenceScan scan = read_references(co_await open_step(prefix, start_key), prefix.size(),
                                         range.last_number, max_count);
    std::vector<Future<>> prefetches;
    for (const std::string& key : scan.keys) {
      const IndexKey row_key = make_object_row_key(range.pool, key);
      if (index_.is_value_cached(row_key)) continue;
      index_.prefetch_value(row_key, prefetches.emplace_back().get_callback());
    }
    if (prefetches.empty()) co_return scan;
    for (const Future<>& prefetch : prefetches) co_await prefetch;
  }
}

}  // namespace reckon
