#include "store/maintenance/location_loader.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "store/store_files.h"

namespace reckon {
namespace {

// Leaves one background thread to lookups and checkpoints.
constexpr size_t kConcurrentLoadCount = 3;
// Bounds the memory of the index changes, and the duration of each checkpoint.
constexpr size_t kSavedBytesPerCheckpoint = 16 * kMiB;
constexpr size_t kSavedBytesPerStep = 256 * kKiB;
constexpr Duration kSaveRetryInterval = 10s;

}  // namespace

LocationLoader::LocationLoader(Scheduler& scheduler, StoreState& state, Checkpointer& checkpointer)
    : scheduler_(scheduler),
      state_(state),
      table_(state.locations),
      checkpointer_(checkpointer),
      task_(scheduler, [this] { return update_table(); }) {}

bool LocationLoader::is_save_due() const {
  return table_.has_unsaved_partitions() &&
         table_.get_entry_count() >= state_.options.locations.min_saved_entry_count;
}

Task<void> LocationLoader::update_table() {
  if (!table_.is_complete()) {
    const MonotonicTime start_time = scheduler_.get_time();
    const std::vector<Future<>> loads(kConcurrentLoadCount);
    for (size_t index = 0; index < loads.size(); ++index) {
      loads_.spawn(load_partitions(index, loads[index].get_callback()));
    }
    for (const Future<>& load : loads) co_await load;
    if (!table_.is_complete()) {
      RECKON_COUNT_EVENT("store_location_table_scanned");
      table_.begin_scan();
      co_await scan_table(IndexTable::Objects);
      co_await scan_table(IndexTable::Shards);
      table_.finish_scan();
    }
    spdlog::info("loaded the location table: entry_count={} duration_ms={}",
                 table_.get_entry_count(), (scheduler_.get_time() - start_time) / 1ms);
  }
  if (!is_save_due()) co_return;
  if (co_await can_save_table()) co_return co_await save_partitions();
  co_await sleep_for(scheduler_, kSaveRetryInterval);
  check_table();
}

Task<void> LocationLoader::load_partitions(size_t first_index, Callback<> on_done) {
  for (size_t index = first_index; index < table_.get_partition_count();
       index += kConcurrentLoadCount) {
    co_await table_.load_partition(index);
  }
  on_done();
}

// A row that changes during the scan updates the table itself, whether or not it was scanned.
Task<void> LocationLoader::scan_table(IndexTable table) {
  const std::string prefix{IndexKey(table)};
  for (std::optional<std::string> start_key = prefix; start_key;) {
    co_await state_.scanner.yield_to_loop();
    ScanStep step = co_await state_.scanner.open_step(prefix, *start_key);
    for (; step.has_row(); step.advance_key()) {
      if (!step.get_value().empty()) add_scanned_row(step.get_key(), step.get_value());
    }
    start_key = step.get_next_key();
  }
}

void LocationLoader::add_scanned_row(std::string_view row_key, std::string_view value) {
  if (static_cast<IndexTable>(row_key.front()) == IndexTable::Shards) {
    const auto [generation, version, row] = ShardRowEntry::parse_row(row_key, value);
    if (!row.has_record()) return;
    table_.add_scanned_location(state_.shards.hash_key(generation, version), row.location);
  } else if (const ObjectRow row = decode_object_row(value); row.has_record()) {
    const std::string_view key = parse_object_row_key(row_key).second;
    table_.add_scanned_location(table_.hash_key(row.generation, key), row.location);
  }
}

// An earlier release would change the object rows without the table's rows.
Task<bool> LocationLoader::can_save_table() {
  const bool has_level = co_await has_feature_level(scheduler_, state_.file_system,
                                                    state_.feature_level, kRelease05FeatureLevel);
  co_return has_level && !state_.rebuild_space_bytes && !state_.segments.get_usage().is_full;
}

Task<void> LocationLoader::save_partitions() {
  size_t checkpoint_bytes = 0;
  for (size_t index = 0;
       index < table_.get_partition_count() && checkpoint_bytes < kSavedBytesPerCheckpoint;) {
    const size_t step_end = checkpoint_bytes + kSavedBytesPerStep;
    while (index < table_.get_partition_count() && checkpoint_bytes < step_end) {
      checkpoint_bytes += table_.save_partition(index++);
    }
    co_await state_.scanner.yield_to_loop();
  }
  // The checkpoint that is running may have begun before these rows.
  checkpointer_.request_checkpoint();
  co_await checkpointer_.wait_for_checkpoint();
  check_table();
}

}  // namespace reckon
