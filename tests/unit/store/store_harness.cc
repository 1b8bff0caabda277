#include "unit/store/store_harness.h"

#include "common/result.h"
#include "store/store_files.h"

namespace reckon {

StoredObject make_test_object(std::string_view name, Sequence sequence, size_t size) {
  std::string data(size, '\0');
  std::ranges::generate(data, std::minstd_rand(sequence));
  return {.key = make_object_key(name),
          .info = {.sequence = sequence, .kind = ObjectKind::Inline, .size_bytes = size},
          .data = Bytes::from_string(std::move(data))};
}

LogEntry make_test_entry(StoredObject object) {
  return {.request_id = {1, object.info.sequence}, .object = std::move(object)};
}

Result<void> StoreHarness::initialize_if_empty(FileSystem& file_system) const {
  const auto names = file_system.list_files();
  RECKON_RETURN_IF_ERROR(names);
  return names->empty() ? record_feature_level(file_system, feature_level) : Result<void>();
}

void StoreHarness::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void StoreHarness::sync_changes() {
  bool is_durable = false;
  store_->sync_changes([&] { is_durable = true; });
  RECKON_ASSERT(!is_durable && run_until([&] { return is_durable; }, 60s));
}

Result<StoredObject> StoreHarness::read_object(PgId pg, std::string_view key, ByteRange range) {
  std::optional<Result<StoredObject>> object;
  store_->prefetch_object(pg, key, [&] {
    store_->read_object(pg, key, range, [&](auto result) { object = std::move(result); });
  });
  RECKON_ASSERT(run_until([&] { return object.has_value(); }, 60s));
  return *object;
}

Result<StoredObject> StoreHarness::try_read_object(PgId pg, std::string_view key, ByteRange range) {
  const Future<Result<StoredObject>> read;
  store_->try_read_object(pg, key, range, read.get_callback());
  return run_task(
      [](auto future) -> Task<Result<StoredObject>> { co_return co_await future; }(read));
}

StoredObject StoreHarness::commit_object(StoredObject object) {
  object.info.sequence = store_->get_replica(kTestPg).get_end() + 1;
  store_->append_entry(kTestPg, make_test_entry(object));
  store_->commit_entries(kTestPg, object.info.sequence);
  return object;
}

std::vector<IndexedObject> StoreHarness::list_keys(KeyScanRequest request) {
  std::vector<IndexedObject> objects;
  while (true) {
    KeyScan scan = run_task(store_->scan_keys(request));
    std::ranges::move(scan.objects, std::back_inserter(objects));
    if (!scan.next_key) return objects;
    request.range.start_key = *scan.next_key;
  }
}

std::vector<IndexedObject> StoreHarness::list_by_sequence(PgId pg, SequenceRange range,
                                                          size_t max_count) {
  std::vector<IndexedObject> objects;
  while (!range.is_empty() && objects.size() < max_count) {
    SequenceScan scan = run_task(store_->scan_sequences(pg, range, max_count - objects.size()));
    std::ranges::move(scan.objects, std::back_inserter(objects));
    range = scan.remainder;
  }
  return objects;
}

StoredObject StoreHarness::put_object(std::string_view name, size_t size) {
  return commit_object(make_test_object(name, store_->get_replica(kTestPg).get_end() + 1, size));
}

void StoreHarness::delete_object(std::string_view name) {
  commit_object({.key = make_object_key(name)});
}

Result<void> SimulatedStoreHarness::restart_store() {
  machine.crash(CrashMode::Kill);
  SimulatedProcess& process = machine.start_process();
  RECKON_RETURN_IF_ERROR(initialize_if_empty(process.get_file_system()));
  auto store = open_store(process, process.get_file_system(), options);
  RECKON_RETURN_IF_ERROR(store);
  store_ = &process.adopt_object(std::move(*store));
  return {};
}

bool SimulatedStoreHarness::run_until(const std::function<bool()>& predicate, Duration timeout) {
  return simulation.run_until(predicate, timeout);
}

void SimulatedStoreHarness::corrupt_text(std::string_view text) {
  for (const auto& [name, contents] : disk.take_snapshot()) {
    const size_t offset = contents.find(text);
    if (name.starts_with("segment-") && offset != std::string::npos) {
      return disk.corrupt_byte(name, offset);
    }
  }
  RECKON_ASSERT(false, "no segment contains the text");
}

}  // namespace reckon
