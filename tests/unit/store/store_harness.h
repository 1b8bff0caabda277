#pragma once

#include <functional>

#include "map/feature_level.h"
#include "runtime/task.h"
#include "simulation/runtime/simulation.h"
#include "store/open_store.h"

namespace reckon {

constexpr SequenceRange kAllSequences{0, std::numeric_limits<Sequence>::max()};

inline constexpr PgId kTestPg{PoolId{1}, 0};

// Returns an inline object whose contents depend on `sequence`.
StoredObject make_test_object(std::string_view name, Sequence sequence, size_t size);
LogEntry make_test_entry(StoredObject object);

// Owns a store with small segments and drives its scheduler.
class StoreHarness {
 public:
  virtual ~StoreHarness() = default;

  // Kills the running store, if any, and opens it with `options`.
  virtual Result<void> restart_store() = 0;
  // Returns false if `timeout` passes first.
  virtual bool run_until(const std::function<bool()>& predicate, Duration timeout) = 0;

  Store& get_store() const { return *store_; }
  void run_for(Duration duration);
  void sync_changes();
  Result<StoredObject> read_object(PgId pg, std::string_view key, ByteRange range = {});
  // Without a prefetch. Throws std::bad_optional_access if the read does not complete.
  Result<StoredObject> try_read_object(PgId pg, std::string_view key, ByteRange range = {});
  // These two repeat a scan until it is complete.
  std::vector<IndexedObject> list_keys(KeyScanRequest request);
  std::vector<IndexedObject> list_by_sequence(PgId pg, SequenceRange range, size_t max_count);

  // Throws std::bad_optional_access if `task` does not complete, as when the process crashes.
  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> result;
    TaskScope scope;
    scope.spawn(
        forward_result(std::move(task), [&](T value) { result.emplace(std::move(value)); }));
    if (!result) run_until([&] { return result.has_value(); }, 1min);
    return std::move(result).value();
  }

  // These append and commit one entry in kTestPg.
  StoredObject put_object(std::string_view name, size_t size);
  void delete_object(std::string_view name);
  StoredObject commit_object(StoredObject object);

  StoreOptions options{.cluster_id = {7},
                       .node_id = {3},
                       .index_kind = IndexKind::Memory,
                       .locations = {.partition_bit_count = 2},
                       .min_segment_bytes = 8 * kKiB,
                       .max_segment_bytes = 64 * kKiB,
                       .checkpoint_interval_bytes = 32 * kKiB,
                       .deletion_sample_interval = 2};
  // The level of a new directory.
  FeatureLevel feature_level = kMaxFeatureLevel;

 protected:
  Result<void> initialize_if_empty(FileSystem& file_system) const;

  Store* store_ = nullptr;
};

class SimulatedStoreHarness : public StoreHarness {
 public:
  explicit SimulatedStoreHarness(uint64_t seed = 1) : simulation(seed) {}

  Result<void> restart_store() override;
  bool run_until(const std::function<bool()>& predicate, Duration timeout) override;

  // Corrupts the first intact occurrence of `text` in a segment file. A key occurs in its record
  // and then in the summary of its batch.
  void corrupt_text(std::string_view text);

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("node");
  SimulatedDisk& disk = machine.get_disk();
};

}  // namespace reckon
