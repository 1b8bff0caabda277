#include "store/quarantine_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <regex>
#include <set>

#include "common/result.h"
#include "disk/disk_descriptor.h"
#include "store/log/segment_list.h"
#include "store/log/segment_table.h"
#include "store/store_identity.h"

namespace reckon {
namespace {

namespace fs = std::filesystem;

// These subdirectories of the quarantine exist while a store is split between two directories.
constexpr std::string_view kIncomingName = "incoming";
constexpr std::string_view kOutgoingName = "outgoing";

// Converts the exceptions of std::filesystem.
template <typename Operation>
std::invoke_result_t<Operation> run_file_operations(Operation operation) {
  try {
    return operation();
  } catch (const fs::filesystem_error& error) {
    const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
    return make_error(is_full ? ErrorCode::NoSpace : ErrorCode::IoError, "{}",
                      resolve_stable_paths(error.what()));
  }
}

void sync_directory(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_DIRECTORY | O_CLOEXEC);
  const int error_number = descriptor < 0 || ::fsync(descriptor) != 0 ? errno : 0;
  if (descriptor >= 0) ::close(descriptor);
  if (error_number == 0) return;
  throw fs::filesystem_error("cannot sync", path, {error_number, std::generic_category()});
}

fs::path create_subdirectory(const fs::path& directory, std::string_view name) {
  fs::path path = directory / kQuarantineDirectoryName / name;
  create_directories(path);
  sync_directory(path.parent_path());
  sync_directory(directory);
  return path;
}

std::set<std::string> list_names(const fs::path& directory) {
  std::set<std::string> names;
  if (!exists(directory)) return names;
  for (const auto& entry : fs::directory_iterator(directory)) names.insert(entry.path().filename());
  return names;
}

void move_store_files(const fs::path& source, const fs::path& destination) {
  for (const std::string& name : list_names(source)) {
    if (is_store_file_name(name)) rename(source / name, destination / name);
  }
  sync_directory(destination);
  sync_directory(source);
}

std::string move_store_to_quarantine(const fs::path& directory) {
  const fs::path incoming = create_subdirectory(directory, kIncomingName);
  move_store_files(directory, incoming);
  std::string name = std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
  if (is_empty(incoming)) {
    remove(incoming);
  } else {
    rename(incoming, incoming.parent_path() / name);
  }
  sync_directory(incoming.parent_path());
  return name;
}

void move_outgoing_store(const fs::path& directory) {
  const fs::path outgoing = directory / kQuarantineDirectoryName / kOutgoingName;
  sync_directory(outgoing.parent_path());
  move_store_files(outgoing, directory);
  // A trial start of the store may have retained its log.
  for (const std::string& name : list_names(outgoing / kQuarantineDirectoryName)) {
    if (exists(outgoing.parent_path() / name)) continue;
    rename(outgoing / kQuarantineDirectoryName / name, outgoing.parent_path() / name);
  }
  remove_all(outgoing);
  sync_directory(outgoing.parent_path());
}

}  // namespace

bool is_store_file_name(const std::string& name) {
  static const std::regex pattern(
      R"((store-(identity|identity-copy|last-sector|segments|repair-\d+)|segment-\d+)"
      R"(|index(-damaged|-rebuilt|-\d+)?)(\.tmp)?)");
  return std::regex_match(name, pattern);
}

Result<std::vector<fs::path>> list_quarantine_entries(const fs::path& directory) {
  return run_file_operations([&]() -> Result<std::vector<fs::path>> {
    static const std::regex pattern(R"(\d{10,}|log-[0-9a-f]{16})");
    const fs::path quarantine = directory / kQuarantineDirectoryName;
    std::vector<fs::path> paths;
    for (const std::string& name : list_names(quarantine)) {
      if (std::regex_match(name, pattern)) paths.push_back(quarantine / name);
    }
    return paths;
  });
}

Result<void> remove_quarantine_entries(const fs::path& directory) {
  const Result<std::vector<fs::path>> paths = list_quarantine_entries(directory);
  RECKON_RETURN_IF_ERROR(paths);
  return run_file_operations([&]() -> Result<void> {
    for (const fs::path& path : *paths) remove_all(path);
    const fs::path quarantine = directory / kQuarantineDirectoryName;
    if (list_names(quarantine).empty()) remove(quarantine);
    return {};
  });
}

Result<std::string> quarantine_store(const fs::path& directory) {
  return run_file_operations(
      [&]() -> Result<std::string> { return move_store_to_quarantine(directory); });
}

Result<std::vector<std::string>> list_quarantined_stores(const fs::path& directory) {
  return run_file_operations([&]() -> Result<std::vector<std::string>> {
    std::vector<std::string> names;
    for (const std::string& name : list_names(directory / kQuarantineDirectoryName)) {
      if (name.find_first_not_of("0123456789") == std::string::npos) names.push_back(name);
    }
    return names;
  });
}

Result<void> restore_store(const fs::path& directory, const std::string& name) {
  return run_file_operations([&]() -> Result<void> {
    move_store_to_quarantine(directory);
    const fs::path quarantine = directory / kQuarantineDirectoryName;
    rename(quarantine / name, quarantine / kOutgoingName);
    move_outgoing_store(directory);
    return {};
  });
}

bool has_interrupted_restore(const fs::path& directory) {
  std::error_code error;
  return exists(directory / kQuarantineDirectoryName / kOutgoingName, error);
}

Result<void> finish_store_moves(const fs::path& directory) {
  return run_file_operations([&]() -> Result<void> {
    const fs::path quarantine = directory / kQuarantineDirectoryName;
    // Release 0.3 left the index of a quarantined store readable by all users.
    std::error_code ignored_error;
    permissions(quarantine, fs::perms::owner_all, ignored_error);
    if (exists(quarantine / kIncomingName)) move_store_to_quarantine(directory);
    if (exists(quarantine / kOutgoingName)) move_outgoing_store(directory);
    return {};
  });
}

Result<void> retain_log(const fs::path& directory, uint64_t store_id) {
  if (directory.empty()) return {};
  return run_file_operations([&]() -> Result<void> {
    const fs::path destination =
        create_subdirectory(directory, fmt::format("log-{:016x}", store_id));
    const auto link_file = [&](const std::string& name, const std::string& link_name) {
      if (exists(destination / link_name)) return;
      create_hard_link(directory / name, destination / link_name);
    };
    for (const std::string& name : list_names(directory)) {
      if (name.starts_with(kSegmentFilePrefix) || name == kSegmentListFileName)
        link_file(name, name);
      if (std::ranges::count(kIdentityFileNames, name) > 0)
        link_file(name, kRetainedIdentityFileName);
    }
    sync_directory(destination);
    spdlog::warn("keeping the log in {} until every pg of this node has all its copies",
                 resolve_stable_paths(destination));
    return {};
  });
}

}  // namespace reckon
