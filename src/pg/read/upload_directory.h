#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "pg/context/pg_context.h"
#include "pg/holders/store_scan.h"
#include "protocol/list_messages.h"

namespace reckon {

// Answers ListRequest::lists_uploads for one pool. Markers are stored by key hash, so this cache
// sorts them by the key of their object. It reads each marker once, when a listing first needs it.
class UploadDirectory {
 public:
  UploadDirectory(PgContext& context, PoolId pool) : context_(context), pool_(pool) {}

  // Must receive every notification of Store::set_marker_listener() for the pool.
  void record_change(std::string_view marker_key, bool exists);

  // Covers only those of `views` whose whole history this store has. If markers remain unread after
  // `max_list_duration`, the batch is empty and continues at the start of the range.
  Task<Result<ListResult>> list_keys(const ListRequest& request, std::vector<PgView> views);

  MonotonicTime get_last_use_time() const { return last_use_time_; }

 private:
  // The key of the marker. Those of one pg are a contiguous range.
  using MarkerId = std::string;

  // Each takes one bounded step.
  Task<void> scan_markers();
  // Returns whether that covered every marker of `views` that was unread at the time of the call.
  Task<Result<bool>> read_markers(const PoolInfo& pool, std::span<const PgView> views);

  Task<KeyBatch> select_keys(const ListRequest& request, PgFinder pgs);

  PgContext& context_;
  const PoolId pool_;
  // Where the scan for the markers that precede this object continues. Unset once it is complete.
  std::optional<std::string> scan_start_key_ = std::string(1, static_cast<char>(KeySpace::Upload));
  absl::btree_set<MarkerId> unread_markers_;
  // The object key of each multipart marker that was read, and the inverse relation. The markers of
  // a dropped pg remain.
  absl::btree_map<MarkerId, std::string> object_keys_;
  absl::btree_set<std::pair<std::string, MarkerId>> sorted_markers_;
  MonotonicTime last_use_time_;
};

}  // namespace reckon
