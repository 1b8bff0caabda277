#include "store/index/damage_marker.h"

#include <spdlog/spdlog.h>

#include "common/result.h"

namespace reckon {
namespace {

constexpr char kMarkerFileName[] = "index-damaged";

}  // namespace

void create_damage_marker(FileSystem& file_system, const Error& cause) {
  if (has_damage_marker(file_system)) return;
  spdlog::error("the index is damaged: {}", cause.message);
  if (const auto file = file_system.open_file(kMarkerFileName, OpenMode::CreateIfAbsent); !file) {
    spdlog::error("cannot record the damage: {}", file.error().message);
  }
}

bool has_damage_marker(FileSystem& file_system) {
  return file_system.open_file(kMarkerFileName, OpenMode::Existing).has_value();
}

Result<void> remove_damage_marker(FileSystem& file_system) {
  const Result<void> removed = file_system.remove_file(kMarkerFileName);
  return has_error_code(removed, ErrorCode::NotFound) ? Result<void>() : removed;
}

}  // namespace reckon
