#pragma once

#include <absl/container/flat_hash_map.h>

#include "pg/context/activation_context.h"
#include "protocol/holder_usage_messages.h"

namespace reckon {

PgSizes get_stored_sizes(const Store& store, PgId pg);
// Returns whether this node is the primary, and no member has the whole history.
bool needs_usage_meter(const ActivationContext& active);

// Measures a pg of which no member has the whole history, for one activation on its primary. It
// starts from the sizes of a former member, which no longer change, and corrects them for each key
// that has a later version in this store.
class MovingUsageMeter {
 public:
  explicit MovingUsageMeter(PgContext& context) : context_(context) {}

  // Accounts for the versions up to `view.committed`, unless the last update is still running.
  void start_update(PgView view);
  // The same for a meter that does not use start_update().
  Task<void> update_sizes(PgView view);
  // Returns the end of the prefix of the history that get_sizes() accounts for.
  Sequence get_counted_end() const {
    return baseline_ ? baseline_->counted_ranges.get_prefix_end() : 0;
  }
  // Returns nothing until an update has completed, and after one has failed.
  const std::optional<PgSizes>& get_sizes() const { return sizes_; }
  // Returns whether no former member has answered the last attempt to start from its sizes.
  bool lacks_holder() const { return lacks_holder_; }
  // Returns the size of the former member's open uploads, whose markers this store may lack, with
  // the chunks that they have received since.
  uint64_t get_inherited_upload_bytes() const { return inherited_upload_bytes_; }

 private:
  // Modulo 2^64.
  struct ContentSizes {
    uint64_t object_bytes = 0;
    // Of small objects and chunks.
    uint64_t inline_bytes = 0;
    uint64_t object_count = 0;
  };

  struct Baseline {
    NodeId holder;
    RangeSet holder_claims;
    uint64_t overhead_bytes = 0;
    // The sequence numbers that `total` accounts for.
    RangeSet counted_ranges;
    ContentSizes total;
    // What `total` includes for each corrected key, by a hash of the stored key.
    absl::flat_hash_map<uint64_t, ContentSizes> corrected_keys;
    uint64_t open_upload_bytes = 0;
    // The size of the chunks that `holder` lacks, by marker key, until this store has a version of
    // that key.
    std::map<std::string, uint64_t> new_chunk_bytes;
  };

  static ContentSizes get_content_sizes(std::string_view key, const ObjectInfo& info);
  Task<std::unique_ptr<Baseline>> fetch_baseline(const PgView& view);
  // Returns false if the holder does not answer, or its claims have changed.
  Task<bool> count_versions(const PgView& view, const std::vector<IndexedObject>& versions);
  // Returns the size of the new chunks whose marker is in a range that this store lacks.
  Task<uint64_t> sum_inherited_chunks(PgId pg);

  PgContext& context_;
  std::unique_ptr<Baseline> baseline_;
  std::optional<PgSizes> sizes_;
  uint64_t inherited_upload_bytes_ = 0;
  bool lacks_holder_ = false;
  TaskScope task_;
};

}  // namespace reckon
