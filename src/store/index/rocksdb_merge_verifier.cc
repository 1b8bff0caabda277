#include "store/index/rocksdb_merge_verifier.h"

#include <spdlog/spdlog.h>

namespace reckon {

void MergeVerifier::OnCompactionBegin(rocksdb::DB* /*database*/,
                                      const rocksdb::CompactionJobInfo& job) {
  const std::lock_guard lock(mutex_);
  EntryCounts& counts = counts_by_job_id_[job.job_id];
  for (const auto& [path, properties] : job.table_properties) {
    counts.input_count += properties->num_entries;
  }
}

void MergeVerifier::OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) {
  const std::lock_guard lock(mutex_);
  counts_by_job_id_[file.job_id].output_count += file.table_properties.num_entries;
}

// A merge has one subcompaction, because max_subcompactions is 1.
void MergeVerifier::OnSubcompactionCompleted(const rocksdb::SubcompactionJobInfo& job) {
  const std::lock_guard lock(mutex_);
  const EntryCounts counts = counts_by_job_id_[job.job_id];
  counts_by_job_id_.erase(job.job_id);
  const uint64_t dropped_count =
      job.stats.num_records_replaced + job.stats.num_expired_deletion_records;
  if (!job.status.ok() || counts.output_count + dropped_count == counts.input_count) return;
  spdlog::error("a merge of {} index entries wrote {} and dropped {}", counts.input_count,
                counts.output_count, dropped_count);
  guard_->reject_edits();
}

}  // namespace reckon
