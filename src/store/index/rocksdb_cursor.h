#pragma once

#include <rocksdb/db.h>

#include "store/index/index.h"

namespace reckon {

// A cursor over the keys of a RocksDB database that start with a prefix.
class RocksDbCursor final : public IndexCursor {
 public:
  // `on_error` receives the status of a failed read, after which the cursor has no row.
  RocksDbCursor(rocksdb::DB& database, std::string_view prefix, CursorMode mode,
                Callback<const rocksdb::Status&> on_error);

  void seek_key(std::string_view key) override;
  bool has_row() const override { return is_at_erased_key_ || iterator_->Valid(); }
  bool needs_prefetch() const override { return !has_row() && !iterator_->status().ok(); }
  void advance_key() override;
  std::string_view get_key() const override { return key_; }
  std::string_view get_value() const override;

 private:
  void load_position();

  std::string end_key_;
  rocksdb::Slice upper_bound_;
  Callback<const rocksdb::Status&> on_error_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  std::string key_;
  bool is_at_erased_key_ = false;
};

}  // namespace reckon
