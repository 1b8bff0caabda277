#include "node/deletion_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace reckon {

void DeletionLog::record_deletion(const std::string& key_name, const std::string& pool_name,
                                  std::string_view object_name, MonotonicTime time) {
  Record& record = records_[{key_name, pool_name}];
  if (record.object_count == 0) record = {std::string(object_name), time};
  record.prefix.erase(std::ranges::mismatch(record.prefix, object_name).in1, record.prefix.end());
  record.last_deletion_time = time;
  ++record.object_count;
}

void DeletionLog::write_due_records(MonotonicTime time) {
  std::erase_if(records_, [&](const auto& entry) {
    const auto& [names, record] = entry;
    const bool is_due = time - record.last_deletion_time >= kIdleTimeout ||
                        time - record.start_time >= kMaxRecordAge;
    if (is_due && record.object_count >= kMinObjectCount) {
      spdlog::info("bulk deletion key={:?} pool={:?} prefix={:?} object_count={} duration_ms={}",
                   names.first, names.second, record.prefix, record.object_count,
                   (record.last_deletion_time - record.start_time) / 1ms);
    }
    return is_due;
  });
}

}  // namespace reckon
