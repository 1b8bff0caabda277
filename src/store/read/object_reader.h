#pragma once

#include <atomic>

#include "store/log/segment_log.h"
#include "store/store_state.h"

namespace reckon {

// Returns the part of a record's data that `range` selects. A manifest or locator is read whole.
ByteRange select_data_range(const ObjectInfo& info, ByteRange range, uint64_t data_size);

// Whether large data from the RecordCache may have a DeferredCheck instead of being verified again.
enum class Verification : uint8_t { Complete, Deferrable };

// Reads the header of an object and the blocks that a range overlaps. Marks the object as corrupt
// if they are invalid.
class ObjectReader {
 public:
  ObjectReader(StoreState& state, SegmentLog& log) : state_(state), log_(log) {}

  // See Store::read_object().
  void read_object(PgId pg, std::string_view key, ByteRange range,
                   Callback<Result<StoredObject>> on_done,
                   Verification verification = Verification::Complete);
  // As above, but neither reads nor fills the ObjectCache. ReadSource::Disk uses no cache at all.
  void read_from_log(PgId pg, std::string_view key, ByteRange range, ReadSource source,
                     Callback<Result<StoredObject>> on_done,
                     Verification verification = Verification::Complete);

 private:
  struct Read {
    PgId pg;
    std::string key;
    Sequence sequence = 0;
    RecordLocation location;
    // Within the data: the clamped range of the caller, and the whole blocks that contain it.
    ByteRange range;
    ByteRange blocks;
    Callback<Result<StoredObject>> on_done;
  };

  void insert_into_cache(PgId pg, const StoredObject& object);
  static bool is_cacheable(const Read& read, ReadSource source);
  void start_log_read(Read read, ReadSource source);
  Task<void> read_header_and_blocks(Read read, ReadSource source);
  // Reads from the log instead if the blocks in `record` are damaged.
  void start_cached_read(Read read, const Bytes& record);
  // Returns false if the header in `record` is damaged.
  bool try_deferred_read(Read& read, const Bytes& record);
  // Returns the object without data, or nothing if `header` is invalid.
  std::optional<StoredObject> decode_header(const Read& read, const Bytes& header) const;
  // Returns nothing if `header` or `blocks` is invalid. `checksums` is empty or those of `blocks`.
  std::optional<StoredObject> decode_object(const Read& read, const Bytes& header,
                                            const Bytes& blocks, std::string_view checksums) const;
  void finish_read(Read& read, std::optional<StoredObject> object);

  StoreState& state_;
  SegmentLog& log_;
  // A DeferredCheck sets it, on any thread.
  std::shared_ptr<std::atomic<bool>> is_cache_damaged_ = std::make_shared<std::atomic<bool>>();
  LifetimeGuard guard_;
  TaskScope scope_;
};

}  // namespace reckon
