#pragma once

#include "runtime/repeated_read_cache.h"
#include "store/log/log_record.h"

namespace reckon {

// The log records of objects that are too large for the ObjectCache and are read repeatedly. A hit
// needs no copy from the page cache. The record at a position never changes, so no write has to
// update this cache. Callers verify a hit like any other read.
class RecordCache {
 public:
  RecordCache(Scheduler& scheduler, size_t capacity_bytes) : records_(scheduler, capacity_bytes) {}

  // Returns the header and the data, or nothing.
  const Bytes* find_record(LogPosition position) { return records_.find_value(position); }

  // Caches `record` only if it also missed recently.
  void record_miss(LogPosition position, std::string_view record) {
    if (!records_.record_miss(position, record.size())) return;
    // The buffer of a direct read is larger than the record, and belongs to a pool.
    records_.insert_value(position, record.size(), Bytes::copy_from(record));
  }

  void erase_record(LogPosition position) { records_.erase_value(position); }
  void erase_all_records() { records_.erase_all_values(); }

 private:
  RepeatedReadCache<LogPosition, Bytes> records_;
};

}  // namespace reckon
