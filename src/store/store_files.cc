#include "store/store_files.h"

#include "common/checksummed_record.h"
#include "runtime/background.h"
#include "runtime/file_salvage.h"

namespace reckon {
namespace {

// Covers the identity file, the log and the index.
constexpr uint32_t kStoreFormatVersion = 2;
// kStoreFormatVersion already requires this level.
constexpr FeatureLevel kImpliedLevel = 2;
constexpr std::string_view kFeatureLevelFilePrefix = "feature-level-";

}  // namespace

Result<void> write_checksummed_file(FileSystem& file_system, const std::string& name,
                                    std::string_view contents) {
  return replace_file(file_system, name,
                      make_checksummed_record(kStoreFormatVersion, contents).view());
}

Result<Bytes> read_checksummed_file(FileSystem& file_system, const std::string& name) {
  Result<Bytes> file = salvage_file(file_system, name);
  RECKON_RETURN_IF_ERROR(file);
  return take_checksummed_record(*file, kStoreFormatVersion, name);
}

Result<FeatureLevel> read_feature_level(FileSystem& file_system) {
  const auto levels = list_file_numbers(file_system, kFeatureLevelFilePrefix);
  RECKON_RETURN_IF_ERROR(levels);
  return levels->empty() ? kImpliedLevel : levels->back();
}

Task<bool> has_feature_level(Scheduler& scheduler, FileSystem& file_system,
                             FeatureLevel& known_level, FeatureLevel level) {
  if (known_level < level) {
    const Result<FeatureLevel> current_level = co_await compute_in_background(
        scheduler, [&file_system] { return read_feature_level(file_system); });
    known_level = current_level.value_or(known_level);
  }
  co_return known_level >= level;
}

Result<void> record_feature_level(FileSystem& file_system, FeatureLevel level) {
  if (level <= kImpliedLevel) return {};
  RECKON_RETURN_IF_ERROR(file_system.open_file(make_numbered_name(kFeatureLevelFilePrefix, level),
                                               OpenMode::CreateIfAbsent));
  return file_system.sync_directory();
}

}  // namespace reckon
