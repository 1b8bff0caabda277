#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "store/log/segment_table.h"

namespace reckon {

struct ReplayedBatch {
  // Without the BatchSummary and EndBatch records.
  std::vector<LocatedRecord> changes;
  // The indexes of the `changes` whose object is unreadable. Its data is left empty.
  std::vector<size_t> corrupt_indexes;
  // Where the next batch starts.
  LogPosition end;
  // The end of the last batch of which this one has the summary.
  LogPosition summarized_end;
};

// Reads the log at start-up, with blocking calls. An unreadable sector counts as a corrupt one.
class BatchReader {
 public:
  BatchReader(FileSystem& file_system, const SegmentTable::Segments& segments,
              const RecordCodec& codec)
      : file_system_(file_system), segments_(segments), codec_(codec) {}

  // Returns the batch at `start`, restored from its summary if necessary. Returns nothing if its
  // write may have been torn or if its changes are unknown.
  Result<std::optional<ReplayedBatch>> recover_batch(LogPosition start);
  // After recover_batch(`start`) returned nothing: whether a durable batch was there.
  bool is_known_durable(LogPosition start) const;
  // Returns whether recover_batch() has met damage that a torn write does not explain.
  bool has_found_corruption() const { return !summaries_.empty(); }
  void forget_corruption() { summaries_.clear(); }

  // Returns nothing if any header in the batch at `start` is invalid.
  Result<std::optional<ReplayedBatch>> read_batch(LogPosition start);
  // Returns nothing unless the whole record at `position` is valid.
  Result<std::optional<LocatedRecord>> read_record(LogPosition position);
  // Visits each valid header from `position` to the end of its segment. Objects have no data.
  Result<void> scan_segment(LogPosition position,
                            absl::FunctionRef<void(LocatedRecord&)> visit_record);

 private:
  Result<ReplayedBatch> restore_batch(const log_record::BatchSummary& summary);
  // Adds the summaries of the batches from `first_batch` on to `summaries_`.
  Result<void> collect_summaries(LogPosition first_batch);
  // Returns the unverified bytes of the record at `position`, or none if its prefix is invalid.
  Result<Bytes> read_record_contents(LogPosition position);
  // Returns the bytes from `position` on: at least `min_size`, unless the segment ends before.
  Result<std::string_view> read_window(LogPosition position, size_t min_size);

  FileSystem& file_system_;
  const SegmentTable::Segments& segments_;
  const RecordCodec& codec_;
  LogPosition window_start_;
  Bytes window_;
  // By the start of their batches. Collected when the first invalid batch is read.
  std::map<LogPosition, log_record::BatchSummary> summaries_;
};

}  // namespace reckon
