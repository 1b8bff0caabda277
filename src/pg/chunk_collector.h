#pragma once

#include <deque>
#include <set>

#include "pg/pg_host.h"
#include "protocol/confirmation_messages.h"

namespace reckon {

// Deletes expired upload markers and receipts, and the chunks that no object references or ever can
// (protocol/large_object.h), in the pgs whose primary is this node.
//
// This node's reads only suggest candidates. Before a deletion gets a sequence number, all R
// members confirm its reason from their own indexes, so neither a wrong index nor a second
// collector can cause a wrong one. After any failure or disagreement the work is dropped, and the
// periodic scan finds it again.
class ChunkCollector {
 public:
  explicit ChunkCollector(PgHost& host);
  ~ChunkCollector();

 private:
  struct ClosedUpload {
    PgId pg;
    UploadKeys keys;
    // The version of the object that `referenced_extents` are from, or 0 if it references none.
    ExpectedVersion manifest;
    std::set<ExtentId> referenced_extents;
    MonotonicTime deletion_time;
  };

  struct PendingCheck {
    PgId pg;
    // The first is of the marker or the receipt.
    std::vector<ExpectedVersion> versions;
  };

  void handle_replaced_manifest(PgId pg, std::string_view key);
  Task<void> examine_changed_objects();
  Task<void> scan_periodically();

  // Examines each upload that has a key with `prefix`, and waits `step_delay` after each.
  Task<void> examine_uploads(PoolId pool, std::string prefix, Duration step_delay);
  Task<void> expire_marker(PgId pg, std::string marker_key);
  Task<void> examine_chunks(PgId pg, UploadKeys keys, std::string chunk_key);

  Task<void> delete_queued_uploads();
  // Returns the indexes of the checks that all R members confirm.
  Task<std::set<size_t>> confirm_checks(const std::vector<PendingCheck>& pending);
  Task<void> delete_unreferenced_keys(ClosedUpload upload);

  // Each returns the first key of its kind that is not less than `start_key`.
  Task<std::optional<IndexedObject>> find_existing_key(PoolId pool, std::string prefix,
                                                       std::string start_key);
  Task<std::optional<std::string>> find_unreferenced_key(const ClosedUpload& upload,
                                                         std::string start_key);

  // Reads the data only of a Manifest.
  Future<Result<StoredObject>> read_key(PgId pg, std::string key);
  Future<Result<MutationResult>> delete_key(PgId pg, std::string key,
                                            std::vector<Condition> conditions);

  PgHost& host_;
  PgContext& context_;
  // The key hashes of objects with a replaced manifest or a deleted marker.
  std::set<std::pair<PoolId, uint64_t>> changed_objects_;
  std::deque<ClosedUpload> deletion_queue_;
  // The chunk prefixes of the queued uploads that have no referenced extent.
  std::set<std::string> queued_prefixes_;
  TaskScope change_task_;
  TaskScope deletion_task_;
  TaskScope scan_task_;
};

}  // namespace reckon
