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

// Returns the newer of the two files, and records the other one in `state`.
Result<FileContents> read_contents(FileSystem& file_system, MapFile::WriteState& state) {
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
    state.is_spare_outdated = name == kFileName && version != decltype(version)();
  }
  return newest;
}

// A map can double before it needs another block.
uint64_t compute_file_size(uint64_t record_size) {
  return round_up_to_sector(2 * record_size) + File::kSectorSize;
}

// Succeeds on a full disk too.
Result<void> preallocate_spare_file(FileSystem& file_system, uint64_t file_size) {
  const Result<void> result =
      file_system.open_file(kSpareFileName, OpenMode::CreateIfAbsent)
          .and_then([&](const std::shared_ptr<File>& spare) -> Result<void> {
            const Result<uint64_t> size = spare->get_size();
            RECKON_RETURN_IF_ERROR(size);
            return *size < file_size ? spare->resize(file_size) : Result<void>();
          });
  return has_error_code(result, ErrorCode::NoSpace) ? Result<void>() : result;
}

// Fails with NoSpace, and leaves the file unchanged, if it is absent or shorter than `sectors`.
Result<void> overwrite_map_file(FileSystem& file_system, const char* name, std::string_view sectors,
                                bool is_directory_synced) {
  const auto file = file_system.open_file(name, OpenMode::Existing);
  const Result<uint64_t> size = file.and_then([](const auto& open) { return open->get_size(); });
  if (has_error_code(size, ErrorCode::NotFound) || (size && *size < sectors.size())) {
    return make_error(ErrorCode::NoSpace, "file {} cannot take {} bytes", name, sectors.size());
  }
  RECKON_RETURN_IF_ERROR(size);
  RECKON_RETURN_IF_ERROR((*file)->write(0, sectors));
  RECKON_RETURN_IF_ERROR((*file)->sync());
  return is_directory_synced ? Result<void>() : file_system.sync_directory();
}

// Returns the state for the next write.
Result<MapFile::WriteState> write_contents(FileSystem& file_system, const FileContents& contents,
                                           MapFile::WriteState state) {
  const Bytes record = make_checksummed_record(kFormatVersion, encode_stored(contents).view());
  // A write of part of a sector reads the rest, and so fails if the sector is unreadable.
  std::string sectors(record.view());
  sectors.resize(round_up_to_sector(sectors.size()));
  const auto make_state = [](bool is_spare_outdated) {
    return [=] { return MapFile::WriteState{is_spare_outdated, /*is_directory_synced=*/true}; };
  };

  const char* const outdated_name = state.is_spare_outdated ? kSpareFileName : kFileName;
  Result<void> result =
      overwrite_map_file(file_system, outdated_name, sectors, state.is_directory_synced);
  if (!has_error_code(result, ErrorCode::NoSpace)) {
    return result.map(make_state(!state.is_spare_outdated));
  }
  std::string padded_sectors = sectors;
  padded_sectors.resize(compute_file_size(record.size()));
  RECKON_RETURN_IF_ERROR(preallocate_spare_file(file_system, padded_sectors.size()));
  RECKON_COUNT_EVENT("node_map_file_replaced");
  result = replace_file(file_system, kFileName, padded_sectors);
  if (!has_error_code(result, ErrorCode::NoSpace)) return result.map(make_state(true));
  return overwrite_map_file(file_system, kSpareFileName, sectors, /*is_directory_synced=*/false)
      .map(make_state(false));
}

}  // namespace

Result<MapUpdate> MapFile::load_map() {
  Result<FileContents> contents = read_contents(file_system_, write_state_);
  RECKON_RETURN_IF_ERROR(contents);
  // Release 0.3 created no spare file.
  if (const size_t size = contents->map.encoded.size(); size > 0) {
    RECKON_RETURN_IF_ERROR(preallocate_spare_file(file_system_, compute_file_size(size)));
  }
  rebuild_number_ = contents->rebuild_number;
  saved_fingerprint_ = fingerprint_ = contents->fingerprint;
  return std::move(contents->map);
}

Result<void> MapFile::save_rebuild_number(uint64_t rebuild_number) {
  Result<FileContents> contents = read_contents(file_system_, write_state_);
  RECKON_RETURN_IF_ERROR(contents);
  contents->rebuild_number = rebuild_number;
  const Result<WriteState> written = write_contents(file_system_, *contents, write_state_);
  RECKON_RETURN_IF_ERROR(written);
  write_state_ = *written;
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
        scheduler_,
        std::bind_front(write_contents, std::ref(file_system_), contents, write_state_));
    write_start_time_ = scheduler_.get_time();
    const Result<WriteState> written = co_await write;
    write_start_time_.reset();
    if (written) {
      RECKON_COUNT_EVENT("node_map_saved");
      write_state_ = *written;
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
