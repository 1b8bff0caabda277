#include "store/index/rocksdb_cursor.h"

#include "protocol/key_range.h"

namespace reckon {
namespace {

// The deletion markers and old versions that one call may pass, at about 0.2 us each.
constexpr uint64_t kMaxSkippedKeyCount = 256;

}  // namespace

RocksDbCursor::RocksDbCursor(rocksdb::DB& database, std::string_view prefix, CursorMode mode,
                             Callback<const rocksdb::Status&> on_error)
    : end_key_(get_prefix_end(prefix)), upper_bound_(end_key_), on_error_(std::move(on_error)) {
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &upper_bound_;
  options.max_skippable_internal_keys = kMaxSkippedKeyCount;
  // The index has no range deletions. The code that handles them in RocksDB 7.8 drops the status of
  // a failed or uncached read at the start of a table file, and skips the rest of that level
  // (RocksDB pull request 11782).
  options.ignore_range_deletions = true;
  if (mode == CursorMode::NonBlocking) options.read_tier = rocksdb::kBlockCacheTier;
  iterator_.reset(database.NewIterator(options));
}

void RocksDbCursor::seek_key(std::string_view key) {
  key_ = key;
  iterator_->Seek(key_);
  load_position();
}

void RocksDbCursor::advance_key() {
  if (is_at_erased_key_) return seek_key(get_key_successor(key_));
  iterator_->Next();
  load_position();
}

std::string_view RocksDbCursor::get_value() const {
  return is_at_erased_key_ ? std::string_view() : iterator_->value().ToStringView();
}

void RocksDbCursor::load_position() {
  is_at_erased_key_ = false;
  if (iterator_->Valid()) {
    key_ = iterator_->key().ToStringView();
    return;
  }
  rocksdb::Status status = iterator_->status();
  // The iterator stopped at kMaxSkippedKeyCount or at an uncached block. The property is the last
  // deleted key that it passed, or else the key that it started from.
  std::string last_key;
  if (status.IsIncomplete()) {
    status = iterator_->GetProperty("rocksdb.iterator.internal-key", &last_key);
  }
  if (!status.ok()) return on_error_(status);
  if (last_key > key_) {
    key_ = std::move(last_key);
    is_at_erased_key_ = true;
  }
}

}  // namespace reckon
