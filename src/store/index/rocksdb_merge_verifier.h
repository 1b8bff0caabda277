#pragma once

#include <rocksdb/listener.h>

#include <map>
#include <mutex>

#include "store/index/manifest_guard.h"

namespace reckon {

// Checks, before RocksDB commits a merge, that it has written, replaced or expired each entry of
// its input files. Otherwise `guard` rejects the commit, so the input files stay in use.
class MergeVerifier final : public rocksdb::EventListener {
 public:
  explicit MergeVerifier(std::shared_ptr<ManifestGuard> guard) : guard_(std::move(guard)) {}

  void OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override;
  void OnSubcompactionCompleted(const rocksdb::SubcompactionJobInfo& job) override;

 private:
  struct EntryCounts {
    uint64_t input_count = 0;
    uint64_t output_count = 0;
  };

  std::shared_ptr<ManifestGuard> guard_;
  std::mutex mutex_;
  std::map<int, EntryCounts> counts_by_job_id_;
};

}  // namespace reckon
