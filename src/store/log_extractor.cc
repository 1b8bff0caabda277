#include "store/log_extractor.h"

#include <absl/hash/hash.h>

#include "common/result.h"
#include "runtime/numbered_files.h"
#include "store/store_identity.h"

namespace reckon {

Result<void> LogExtractor::add_log(FileSystem& file_system) {
  const Result<StoreIdentity> identity = read_any_identity(file_system);
  RECKON_RETURN_IF_ERROR(identity);
  const auto numbers = list_file_numbers(file_system, kSegmentFilePrefix);
  RECKON_RETURN_IF_ERROR(numbers);
  Log& log = logs_.emplace_back(file_system, identity->checksum_salt);
  for (const SegmentNumber number : *numbers) {
    auto file =
        file_system.open_file(make_numbered_name(kSegmentFilePrefix, number), OpenMode::Existing);
    RECKON_RETURN_IF_ERROR(file);
    log.segments[number].file = std::move(*file);
    RECKON_RETURN_IF_ERROR(log.reader.scan_segment(
        {number, 0}, [&](LocatedRecord& located) { add_record(log, located); }));
  }
  return {};
}

void LogExtractor::add_record(Log& log, LocatedRecord& located) {
  const StoredObject* const object = find_record_object(located.record);
  if (object == nullptr || find_record_pg(located.record)->pool != pool_) return;
  const LogEntry* const entry = find_record_entry(located.record);
  if (entry != nullptr && entry->outcome != MutationOutcome::Applied) return;

  Version& version = versions_[object->key];
  if (object->info.sequence < version.sequence) return;
  if (object->info.sequence > version.sequence) version = {object->info.sequence};
  const ObjectInfo& info = object->info;
  const Record record{
      &log, located.location.position,
      absl::HashOf(info.size_bytes, info.modified_time.time_since_epoch().count(), info.tag)};
  // Within one log, a later record replaces a discarded entry with the same sequence number. A
  // crash may have torn a copy, so its original remains as a fallback.
  std::erase_if(version.records, [&](const Record& earlier) {
    return earlier.log == &log && (entry != nullptr || earlier.info_hash != record.info_hash);
  });
  version.records.insert(entry != nullptr ? version.records.end() : version.records.begin(),
                         record);
  version.exists = object->info.exists();
}

std::vector<std::string> LogExtractor::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, version] : versions_) {
    if (version.exists) keys.push_back(key);
  }
  std::ranges::sort(keys, {}, [&](const std::string& key) { return versions_.at(key).records[0]; });
  return keys;
}

Result<StoredObject> LogExtractor::read_object(const std::string& key) {
  if (const auto version = versions_.find(key); version != versions_.end()) {
    for (const Record& candidate : version->second.records) {
      auto record = candidate.log->reader.read_record(candidate.position);
      RECKON_RETURN_IF_ERROR(record);
      StoredObject* const object = *record ? find_record_object((*record)->record) : nullptr;
      if (object != nullptr && object->info.exists()) return std::move(*object);
    }
  }
  return make_error(ErrorCode::Corrupt, "no log has an intact record of stored key {:?}", key);
}

}  // namespace reckon
