#include "unit/store_system_calls/reference_workload.h"

#include <gtest/gtest.h>

#include <ranges>

#include "common/codec.h"
#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr PgId kWorkloadPg{PoolId{99}, 0};
constexpr Sequence kBatchSize = 24;
constexpr uint64_t kKeyCount = 41;

StoredObject make_version(Sequence sequence) {
  const std::string name = std::to_string(sequence * sequence % 97 % kKeyCount);
  if (sequence % 5 == 0) return {make_object_key(name), {.sequence = sequence}};
  return make_test_object(name, sequence, 400);
}

std::map<std::string, StoredObject> compute_reference_map(Sequence through) {
  std::map<std::string, StoredObject> objects;
  for (Sequence sequence = 1; sequence <= through; ++sequence) {
    const StoredObject object = make_version(sequence);
    objects[object.key] = object;
  }
  return objects;
}

template <typename Objects>
std::map<std::string, Sequence> collect_versions(const Objects& objects) {
  std::map<std::string, Sequence> versions;
  for (const auto& object : objects) versions[object.key] = object.info.sequence;
  return versions;
}

}  // namespace

ReferenceWorkload::ReferenceWorkload(const StoreOptions& options, WorkloadProgress& progress)
    : progress_(progress) {
  harness_.options = options;
  harness_.poll_interval = 1ms;
}

void ReferenceWorkload::open_store() {
  if (const Result<void> opened = harness_.restart_store(); !opened) {
    // A node would move the store to quarantine.
    EXPECT_NE(opened.error().code, ErrorCode::Corrupt) << opened.error().message;
    throw StoreStopped{opened.error()};
  }
  Store& store = harness_.get_store();
  const Sequence end = store.get_replica(kWorkloadPg).get_end();
  EXPECT_GE(end, progress_.acknowledged_sequence);
  EXPECT_FALSE(store.get_replica(kWorkloadPg).is_truncated());
  store.commit_entries(kWorkloadPg, end);
}

void ReferenceWorkload::wait_until(const std::function<bool()>& predicate) {
  const auto is_full = [&] {
    return !waits_for_space && get_event_counter("store_waited_for_space") > 0;
  };
  harness_.run_until([&] { return predicate() || is_full(); }, 1min);
  if (!harness_.loop_status) throw StoreStopped{harness_.loop_status.error()};
  if (predicate()) return;
  EXPECT_TRUE(is_full()) << "the store makes no progress";
  throw StoreStopped{{ErrorCode::NoSpace, "the store waits for free space"}};
}

template <typename T>
T ReferenceWorkload::run_task(Task<T> task) {
  std::optional<T> result;
  TaskScope scope;
  scope.spawn(forward_result(std::move(task), [&](T value) { result.emplace(std::move(value)); }));
  wait_until([&] { return result.has_value(); });
  return std::move(result).value();
}

void ReferenceWorkload::write_checkpoint() {
  Store& store = harness_.get_store();
  const uint64_t initial_count = store.get_statistics().checkpoint_count;
  const Sequence end = store.get_replica(kWorkloadPg).get_end() + kBatchSize;
  for (Sequence sequence = end - kBatchSize + 1; sequence <= end; ++sequence) {
    store.append_entry(kWorkloadPg, make_test_entry(make_version(sequence)));
  }
  store.sync_changes([&store, &progress = progress_, end] {
    store.commit_entries(kWorkloadPg, end);
    progress.acknowledged_sequence = end;
  });
  wait_until([&] {
    return progress_.acknowledged_sequence == end &&
           store.get_statistics().checkpoint_count > initial_count;
  });
}

void ReferenceWorkload::run_scrub() {
  Store& store = harness_.get_store();
  store.start_scrub();
  wait_until([&] { return !store.get_statistics().is_scrubbing; });
}

Result<StoredObject> ReferenceWorkload::read_object(PgId pg, const std::string& key) {
  Store& store = harness_.get_store();
  const auto object = std::make_shared<std::optional<Result<StoredObject>>>();
  store.prefetch_object(pg, key, [&store, pg, key, object] {
    store.read_object(pg, key, {}, [object](auto result) { *object = std::move(result); });
  });
  wait_until([&] { return object->has_value(); });
  return object->value();
}

void ReferenceWorkload::check_store() {
  Store& store = harness_.get_store();
  const Sequence committed = store.get_replica(kWorkloadPg).committed;
  const auto expected = compute_reference_map(committed);
  const auto expected_versions = collect_versions(std::views::values(expected));

  std::map<std::string, Sequence> listed;
  for (std::optional<std::string> start_key = ""; start_key;) {
    const KeyScan scan = run_task(store.scan_keys(
        {.pool = kWorkloadPg.pool, .range = {"", *start_key}, .includes_tombstones = true}));
    listed.merge(collect_versions(scan.objects));
    start_key = scan.next_key;
  }
  EXPECT_EQ(listed, expected_versions);

  std::map<std::string, Sequence> scanned;
  for (SequenceRange range{0, committed}; !range.is_empty();) {
    const SequenceScan scan = run_task(store.scan_sequences(kWorkloadPg, range, SIZE_MAX));
    scanned.merge(collect_versions(scan.objects));
    range = scan.remainder;
  }
  EXPECT_EQ(scanned, expected_versions);
  run_task(store.list_verified_sequences(kWorkloadPg, {0, committed}));
  EXPECT_TRUE(store.get_replica(kWorkloadPg).claims.contains(SequenceRange{0, committed}));

  for (const auto& [key, object] : expected) {
    if (!object.info.exists()) continue;
    const Result<StoredObject> actual = read_object(kWorkloadPg, key);
    if (may_have_corrupt_object && has_error_code(actual, ErrorCode::Corrupt)) continue;
    EXPECT_TRUE(actual && *actual == object) << key;
  }
  check_other_objects();
}

void ReferenceWorkload::check_other_objects() {
  Store& store = harness_.get_store();
  std::string contents;
  for (const PgId pg : store.list_pgs()) {
    if (pg == kWorkloadPg) continue;
    contents += encode(store.get_replica(pg)).view();
    for (SequenceRange range{0, store.get_replica(pg).committed}; !range.is_empty();) {
      const SequenceScan scan = run_task(store.scan_sequences(pg, range, SIZE_MAX));
      for (const IndexedObject& object : scan.objects) {
        // Tombstones are purged in the background.
        if (!object.info.exists()) continue;
        const Result<StoredObject> stored = read_object(pg, object.key);
        if (may_have_corrupt_object && has_error_code(stored, ErrorCode::Corrupt)) return;
        ASSERT_TRUE(stored) << stored.error().message;
        contents += encode(*stored).view();
      }
      range = scan.remainder;
    }
  }
  const size_t hash = std::hash<std::string>()(contents);
  EXPECT_EQ(hash, progress_.other_objects_hash.value_or(hash));
  progress_.other_objects_hash = hash;
}

}  // namespace reckon
