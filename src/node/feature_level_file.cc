#include "node/feature_level_file.h"

#include "protocol/feature_level_messages.h"
#include "runtime/background.h"
#include "runtime/space_wait.h"
#include "store/store_files.h"

namespace reckon {

Result<void> check_required_feature_level(FileSystem& file_system) {
  return read_feature_level(file_system).and_then(check_feature_level);
}

FeatureLevelFile::FeatureLevelFile(Scheduler& scheduler, Messenger& messenger,
                                   FileSystem& file_system)
    : scheduler_(scheduler), file_system_(file_system) {
  messenger.register_handler<GetMaxFeatureLevelRequest>(
      {Role::Monitor}, [this](GetMaxFeatureLevelRequest, const auto& responder) {
        tasks_.spawn(forward_result(
            find_max_level(), [responder](const auto& result) { responder.send_result(result); }));
      });
  messenger.register_handler<RequireFeatureLevelRequest>(
      {Role::Monitor}, [this](RequireFeatureLevelRequest request, const auto& responder) {
        tasks_.spawn(forward_result(require_level(request.level), [responder](const auto& result) {
          responder.send_result(result);
        }));
      });
}

// A node that cannot create its file must say so before any other has given up the downgrade.
Task<Result<FeatureLevel>> FeatureLevelFile::find_max_level() {
  const auto probe_directory = [&file_system = file_system_]() -> Result<void> {
    constexpr const char* kProbeFileName = "finalize-probe";
    RECKON_RETURN_IF_ERROR(file_system.open_file(kProbeFileName, OpenMode::CreateIfAbsent));
    // A concurrent probe may have removed it.
    std::ignore = file_system.remove_file(kProbeFileName);
    return {};
  };
  RECKON_CO_RETURN_IF_ERROR(co_await compute_in_background(scheduler_, probe_directory));
  co_return kMaxFeatureLevel;
}

Task<Result<FeatureLevel>> FeatureLevelFile::require_level(FeatureLevel level) {
  RECKON_CO_RETURN_IF_ERROR(check_feature_level(level));
  const auto create_file = [&file_system = file_system_, level] {
    return record_feature_level(file_system, level);
  };
  while (true) {
    const Result<void> created = co_await compute_in_background(scheduler_, create_file);
    if (!has_error_code(created, ErrorCode::NoSpace)) co_return created.map([&] { return level; });
    // The file is empty, but the file system may have no free inode or directory entry.
    co_await wait_for_space_or_stop(scheduler_, created.error());
  }
}

}  // namespace reckon
