#pragma once

#include <list>
#include <map>

#include "runtime/scheduler.h"
#include "store/log/log_record.h"

namespace reckon {

// The log records of objects that are too large for the ObjectCache and are read repeatedly. A hit
// needs no copy from the page cache. The record at a position never changes, so no write has to
// update this cache. Callers verify a hit like any other read. See journal/large-object-cache.md.
class RecordCache {
 public:
  RecordCache(Scheduler& scheduler, size_t capacity_bytes)
      : records_(capacity_bytes), recent_misses_(capacity_bytes), idle_timer_(scheduler) {}

  // Returns the header and the data, or nothing.
  const Bytes* find_record(LogPosition position);
  // Records a read that missed. Caches `record` only if it also missed within the last
  // `capacity_bytes` of misses, so that records which would be evicted unused displace nothing.
  void record_miss(LogPosition position, std::string_view record);
  void erase_record(LogPosition position) { records_.erase_entry(position); }
  void erase_all_records() { records_.erase_all_entries(); }

 private:
  // Evicts the least recently used entries while their sizes total more than `capacity_bytes`.
  class LruTable {
   public:
    explicit LruTable(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

    const Bytes* find_contents(LogPosition position);
    void insert_entry(LogPosition position, size_t size_bytes, Bytes contents);
    // Returns whether the entry existed.
    bool erase_entry(LogPosition position);
    void erase_all_entries() { *this = LruTable(capacity_bytes_); }

   private:
    struct Entry {
      LogPosition position;
      size_t size_bytes = 0;
      Bytes contents;
    };

    size_t capacity_bytes_;
    size_t size_bytes_ = 0;
    // The most recently used is the last.
    std::list<Entry> entries_;
    std::map<LogPosition, std::list<Entry>::iterator> index_;
  };

  // An idle node has no use for the saved CPU time, so it releases the memory.
  void schedule_idle_check();

  LruTable records_;
  // Its entries have the sizes of their records, but no contents.
  LruTable recent_misses_;
  bool was_used_ = false;
  Timer idle_timer_;
};

}  // namespace reckon
