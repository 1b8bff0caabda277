#pragma once

#include "pg/shards/decoded_cache.h"
#include "pg/shards/shard_client.h"
#include "pg/shards/slot_table_follower.h"

namespace reckon {

// For metrics. They count the reads that needed some content.
struct CodedReadStatistics {
  uint64_t cache_hit_count = 0;
  uint64_t decoded_count = 0;
  uint64_t failed_count = 0;
};

// Turns the locator that a get has read into content.
class CodedReader {
 public:
  // Reads the current version of a key as it is stored, after a read barrier.
  using RecordReader =
      std::function<void(PgId, std::string, ByteRange, Callback<Result<StoredObject>>)>;

  CodedReader(PgContext& context, ShardClient& client, SlotTableFollower& follower,
              RecordReader read_record)
      : context_(context),
        client_(client),
        follower_(follower),
        read_record_(std::move(read_record)) {}

  // Returns what a read of `range` would have returned before `record` was coded, or the key's next
  // version if the shards have been collected. The data may have a DeferredCheck. Fails with
  // Corrupt only if the key and the leader's slot table are unchanged after the holders have
  // answered.
  Task<Result<StoredObject>> read_content(PgId pg, StoredObject record, ByteRange range);

  // Returns how long a read of `pg` that began at `start_time`, and ends now, has waited for
  // holders that were overdue or busy with a repair. Another member would have waited as long, and
  // a repair would take the capacity that fewer reads leave.
  Duration get_holder_delay(PgId pg, MonotonicTime start_time) const {
    if (holder_wait_.pg != pg || holder_wait_.end_time <= start_time) return 0s;
    return holder_wait_.end_time - std::max(holder_wait_.start_time, start_time);
  }

  const CodedReadStatistics& get_statistics() const { return statistics_; }
  size_t get_cached_bytes() const { return cache_.get_size_bytes(); }

 private:
  struct HolderWait {
    PgId pg;
    MonotonicTime start_time;
    MonotonicTime end_time;
  };

  // These fail with NotFound if the holders in `record.table` have too few shards.
  Task<Result<Bytes>> read_range(CodedRecord record, ByteRange range);
  Task<Result<Bytes>> load_whole_record(CodedRecord record);
  Task<void> fill_cache(CodedRecord record);
  Task<Result<Bytes>> decode_range(CodedRecord record, ByteRange range);

  Task<Result<SlotTablePointer>> load_table(PgId pg);

  PgContext& context_;
  ShardClient& client_;
  SlotTableFollower& follower_;
  RecordReader read_record_;
  AdmissionCounter decodings_{context_.options.shards.decoding_limits};
  DecodedCache cache_{context_.scheduler, context_.options.shards.decoded_cache_bytes};
  // The reads that wait for each record that is being fetched for the cache.
  std::map<DecodedCache::Key, std::vector<Future<Result<Bytes>>>> cache_waiters_;
  // The last that has ended.
  HolderWait holder_wait_;
  CodedReadStatistics statistics_;
  TaskScope tasks_;
};

}  // namespace reckon
