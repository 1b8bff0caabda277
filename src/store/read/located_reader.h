#pragma once

#include "store/read/object_reader.h"

namespace reckon {

// Reads records at the locations that the LocationTable has, without their index rows.
class LocatedReader {
 public:
  LocatedReader(StoreState& state, SegmentLog& log, ObjectReader& object_reader)
      : state_(state), log_(log), object_reader_(object_reader) {}

  // See the Store methods of the same names.
  bool is_lookup_cached(PgId pg, std::string_view key);
  void try_read_object(PgId pg, std::string_view key, ByteRange range,
                       Callback<Result<StoredObject>> on_done);
  // Takes the row from the header of the key's record if the index is too large for its cache.
  void prefetch_object(PgId pg, std::string_view key, Callback<> on_ready);

 private:
  // Returns nothing unless one read of the log is expected to give the whole object.
  std::optional<RecordExtent> find_small_record(PgId pg, std::string_view key) const;

  StoreState& state_;
  SegmentLog& log_;
  ObjectReader& object_reader_;
  LifetimeGuard guard_;
};

}  // namespace reckon
