#pragma once

#include <deque>
#include <set>

#include "pg/host/confirmed_mutation.h"
#include "runtime/task_window.h"

namespace reckon {

// Deletes expired upload markers and receipts, and the chunks that no object references or ever can
// (protocol/large_object.h), in the pgs for which is_chunk_collector() holds.
//
// This node's reads only suggest candidates. Before a deletion gets a sequence number, all R
// members confirm its reason from their own indexes, so neither a wrong index nor a second
// collector can cause a wrong one. After any failure or disagreement the work is dropped, and the
// periodic scan finds it again.
//
// A candidate comes from a replaced manifest or from a scan of the index. It is examined, waits for
// the grace period and its readers, is confirmed in a batch, and is deleted. Each stage handles
// many concurrently.
class ChunkCollector {
 public:
  explicit ChunkCollector(PgHost& host);
  ~ChunkCollector();

 private:
  // The extent of a part that was written again.
  struct ReplacedExtent {
    ExpectedVersion commit_record;
    std::string part_key;
  };

  struct ClosedUpload {
    PgId pg;
    UploadKeys keys;
    // The version of the object that `referenced_extents` are from, if it references any.
    ExpectedVersion manifest;
    std::set<ExtentId> referenced_extents;
    MonotonicTime deletion_time;
    // If set, the upload may still be open, and only this extent is deleted.
    std::optional<ReplacedExtent> replaced_extent;
    // The same for an extent whose writer can no longer commit it.
    std::optional<ExtentId> abandoned_extent;
    // The size of its chunks, once it has waited for a reader.
    std::optional<uint64_t> retained_bytes;

    // Of the keys that may be deleted.
    std::string make_prefix() const;
  };

  void handle_replaced_manifest(PgId pg, std::string_view key);
  void add_candidate(PoolId pool, uint64_t key_hash, bool examines_parts);
  Task<void> scan_chunks_periodically();

  // `space` is that of the markers or of the receipts.
  Task<void> scan_markers_periodically(KeySpace space);
  Task<void> scan_markers(PoolId pool, KeySpace space);
  Task<void> expire_marker(PgId pg, std::string marker_key, ObjectVersion version);

  Task<void> examine_candidates();
  Task<void> examine_object(PoolId pool, uint64_t key_hash, bool examines_parts);
  // Returns the only key that can reference the upload, or no key after a failure. If every chunk
  // is irreparable and no object has their key hash, that is the key of the absent marker.
  Task<std::string> find_object_key(PgId pg, UploadKeys keys);
  Task<void> examine_upload(PgId pg, UploadKeys keys, bool examines_parts);
  Task<void> examine_parts(ClosedUpload upload);
  Task<void> queue_abandoned_extents(ClosedUpload upload);
  Task<void> queue_deletion(ClosedUpload upload);
  void add_to_queue(ClosedUpload upload);

  Task<void> delete_queued_uploads();
  Task<void> delete_batch(std::vector<ClosedUpload> due_uploads);
  // Queues `upload` again and returns true if a reader still needs its chunks.
  Task<bool> retain_for_reader(ClosedUpload upload);
  Task<PendingCheck> make_check(const ClosedUpload& upload);
  // Returns the indexes of the checks that all R members confirm.
  Task<std::set<size_t>> confirm_deletions(std::vector<PendingCheck> checks);
  Task<void> delete_unreferenced_keys(ClosedUpload upload);

  // Each returns the next page of `range` and advances `range.start_key` past it. A page is empty
  // only at the end of the range.
  Task<std::vector<std::string>> list_unreferenced_keys(const ClosedUpload& upload,
                                                        KeyRange& range);
  Task<std::vector<IndexedObject>> list_next_rows(PoolId pool, KeyRange& range);

  // Reads the data only of a Manifest. Fails with Corrupt only if every holder's copy is corrupt.
  Task<Result<StoredObject>> read_key(PgId pg, std::string key);
  Future<Result<MutationResult>> delete_key(PgId pg, std::string key,
                                            std::vector<Condition> conditions);

  void execute_deletion(CollectKeyRequest request, Callback<Result<MutationResult>> on_done);

  PgHost& host_;
  PgContext& context_;
  const Duration batch_interval_;
  // The key hashes of objects that may have unreferenced chunks, and whether a part may have been
  // replaced or abandoned.
  std::map<std::pair<PoolId, uint64_t>, bool> candidates_;
  std::deque<ClosedUpload> deletion_queue_;
  // The prefixes of the queued uploads that have no referenced extent.
  std::set<std::string> queued_prefixes_;
  TaskWindow deletions_;
  TaskWindow batches_;
  TaskScope examination_task_;
  TaskScope deletion_task_;
  TaskScope scan_tasks_;
};

}  // namespace reckon
