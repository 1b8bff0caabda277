#include "node/map_file.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "common/checksummed_record.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "map/map_update.h"
#include "runtime/background.h"
#include "runtime/file_salvage.h"

namespace reckon {
namespace {

constexpr const char* kFileName = "cluster-map";
constexpr const char* kSpareFileName = "cluster-map-spare";
constexpr uint32_t kFormatVersion = 2;
constexpr Duration kWriteRetryInterval = 1s;

struct FileContents {
  uint64_t rebuild_number = 0;
  uint64_t fingerprint = 0;
  MapUpdate map;
};

// A rebuild learns from a node that is in again that its drain was cancelled.
bool has_node_come_in(const ClusterMap& previous_map, const ClusterMap& map) {
  return std::ranges::any_of(map.get_nodes(), [&](const NodeInfo& node) {
    return map.get_liveness(node.id).is_in && !previous_map.get_liveness(node.id).is_in;
  });
}

uint64_t compute_fingerprint(const ClusterMap& map) {
  MapSettings significant_settings = map.get_settings();
  // No store splits before the cursor advances, so a rebuild needs no limit. Each batch of splits
  // then costs one write instead of two.
  for (PoolInfo& pool : significant_settings.pools) pool.split_limit = 0;
  const Bytes settings = encode(significant_settings);
  const Bytes nodes = encode(map.get_shared_topology()->nodes);
  return XXH3_64bits_withSeed(nodes.data(), nodes.size(),
                              XXH3_64bits(settings.data(), settings.size()));
}

Result<FileContents> read_map_file(FileSystem& file_system, const char* name) {
  const Result<Bytes> body = salvage_file(file_system, name).and_then([&](Bytes record) {
    return take_checksummed_record(record, kFormatVersion, name);
  });
  if (has_error_code(body, ErrorCode::NotFound) || has_error_code(body, ErrorCode::Corrupt)) {
    return FileContents{};
  }
  RECKON_RETURN_IF_ERROR(body);
  return decode_stored<FileContents>(*body);
}

// Returns the newer of the two files.
Result<FileContents> read_contents(FileSystem& file_system) {
  FileContents newest;
  std::pair<Epoch, uint64_t> newest_version;
  for (const char* const name : {kSpareFileName, kFileName}) {
    Result<FileContents> contents = read_map_file(file_system, name);
    RECKON_RETURN_IF_ERROR(contents);
    const Result<MapPointer> map = apply_map_update(nullptr, contents->map);
    RECKON_RETURN_IF_ERROR(map);
    const std::pair version(*map ? (*map)->get_epoch() : Epoch{}, contents->rebuild_number);
    if (version < newest_version) continue;
    newest_version = version;
    newest = std::move(*contents);
  }
  return newest;
}

// A map can double before it needs another block.
Result<void> preallocate_spare_file(FileSystem& file_system, uint64_t record_size) {
  const auto spare = file_system.open_file(kSpareFileName, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(spare);
  const Result<uint64_t> size = (*spare)->get_size();
  RECKON_RETURN_IF_ERROR(size);
  const uint64_t min_size = round_up_to_sector(2 * record_size) + File::kSectorSize;
  return *size < min_size ? (*spare)->resize(min_size) : Result<void>();
}

Result<void> write_contents(FileSystem& file_system, const FileContents& contents) {
  const Bytes record = make_checksummed_record(kFormatVersion, encode_stored(contents).view());
  Result<void> result = replace_file(file_system, kFileName, record.view());
  if (result) {
    result = preallocate_spare_file(file_system, record.size());
    return has_error_code(result, ErrorCode::NoSpace) ? Result<void>() : result;
  }
  if (result.error().code != ErrorCode::NoSpace) return result;

  const auto spare = file_system.open_file(kSpareFileName, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(spare);
  // A write of part of a sector reads the rest, and so fails if the sector is unreadable.
  std::string sectors(record.view());
  sectors.resize(round_up_to_sector(sectors.size()));
  RECKON_RETURN_IF_ERROR((*spare)->write(0, sectors));
  RECKON_RETURN_IF_ERROR((*spare)->sync());
  return file_system.sync_directory();
}

}  // namespace

Result<MapUpdate> MapFile::load_map() {
  Result<FileContents> contents = read_contents(file_system_);
  RECKON_RETURN_IF_ERROR(contents);
  // Release 0.3 created no spare file.
  if (const size_t size = contents->map.encoded.size(); size > 0) {
    const Result<void> result = preallocate_spare_file(file_system_, size);
    if (!has_error_code(result, ErrorCode::NoSpace)) RECKON_RETURN_IF_ERROR(result);
  }
  rebuild_number_ = contents->rebuild_number;
  saved_fingerprint_ = fingerprint_ = contents->fingerprint;
  return std::move(contents->map);
}

Result<void> MapFile::save_rebuild_number(uint64_t rebuild_number) {
  Result<FileContents> contents = read_contents(file_system_);
  RECKON_RETURN_IF_ERROR(contents);
  contents->rebuild_number = rebuild_number;
  RECKON_RETURN_IF_ERROR(write_contents(file_system_, *contents));
  rebuild_number_ = rebuild_number;
  return {};
}

void MapFile::save_map(const MapPointer& map) {
  // Spares a new cluster one write on every node for each node that joins.
  if (fingerprint_ == 0 && map->get_pools().empty()) return;
  const MapPointer previous_map = std::exchange(map_, map);
  if (!previous_map || previous_map->get_shared_settings() != map->get_shared_settings() ||
      previous_map->get_shared_topology() != map->get_shared_topology()) {
    const uint64_t previous_fingerprint = std::exchange(fingerprint_, compute_fingerprint(*map));
    change_count_ += fingerprint_ != previous_fingerprint;
  }
  change_count_ += previous_map && has_node_come_in(*previous_map, *map);
  const bool needs_write =
      fingerprint_ != saved_fingerprint_ || written_change_count_ < change_count_;
  if (needs_write && write_task_.get_task_count() == 0) write_task_.spawn(write_changed_maps());
}

Task<void> MapFile::wait_until_saved(std::optional<Duration> timeout) {
  const MonotonicTime start_time = scheduler_.get_time();
  Timer timer(scheduler_);
  for (const uint64_t change_count = change_count_; written_change_count_ < change_count;) {
    const Future<> wakeup;
    if (timeout) {
      const Duration remaining_time = *timeout - (scheduler_.get_time() - start_time);
      if (remaining_time <= 0s) co_return;
      timer.start(remaining_time, wakeup.get_callback());
    }
    write_waiters_.emplace_back(wakeup.get_callback());
    co_await wakeup;
  }
}

Task<void> MapFile::write_changed_maps() {
  do {
    const uint64_t change_count = change_count_;
    const FileContents contents{rebuild_number_, fingerprint_, encode_full_map(*map_)};
    const auto write = compute_in_background(
        scheduler_, std::bind_front(write_contents, std::ref(file_system_), contents));
    write_start_time_ = scheduler_.get_time();
    const Result<void> written = co_await write;
    write_start_time_.reset();
    if (written) {
      RECKON_COUNT_EVENT("node_map_saved");
      saved_fingerprint_ = contents.fingerprint;
    } else if (written.error().code == ErrorCode::NoSpace) {
      if (written_change_count_ < change_count) {
        spdlog::warn("cannot write file \"{}\": {}", kFileName, written.error().message);
      }
      retry_timer_.start(kWriteRetryInterval, [this] { save_map(MapPointer(map_)); });
    } else {
      co_return scheduler_.stop_with_error(written.error());
    }
    written_change_count_ = change_count;
    for (Callback<>& waiter : std::exchange(write_waiters_, {})) waiter();
  } while (written_change_count_ < change_count_);
}

}  // namespace reckon
