#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {

std::vector<IndexedObject> list_all_objects(Store& store, PgId pg) {
  std::vector<IndexedObject> objects;
  for (SequenceRange range{0, kUnlimitedCount}; !range.is_empty();) {
    TaskScope scope;
    scope.spawn(
        forward_result(store.scan_sequences(pg, range, kUnlimitedCount), [&](SequenceScan scan) {
          std::ranges::move(scan.objects, std::back_inserter(objects));
          range = scan.remainder;
        }));
    RECKON_ASSERT(scope.get_task_count() == 0, "a scan of the in-memory index was suspended");
  }
  return objects;
}

StoreCopy::StoreCopy(DiskSnapshot snapshot, const StoreOptions& options) {
  SimulatedMachine& machine = simulation_.add_machine("copy");
  machine.get_disk().restore_snapshot(std::move(snapshot));
  machine.get_disk().get_options().cached_read_probability = 1;
  SimulatedProcess& process = machine.start_process();
  auto store = open_store(process, process.get_file_system(), options);
  if (store) store_ = &process.adopt_object(std::move(*store));
}

Result<StoredObject> StoreCopy::read_object(PgId pg, std::string_view key) {
  const Future<Result<StoredObject>> object;
  store_->read_object(pg, key, {}, object.get_callback());
  return simulation_.wait_for(object);
}

Result<void> check_disk_integrity(SimulatedNode& node) {
  StoreCopy copy(node.get_disk().take_snapshot(), node.get_store_options());
  if (!copy.get_store()) {
    return make_error(ErrorCode::Corrupt, "the store of {} cannot be opened", node.get_name());
  }
  for (const PgId pg : node.get_store()->list_pgs()) {
    const ReplicaState& live = node.get_store()->get_replica(pg);
    const ReplicaState& recovered = copy.get_store()->get_replica(pg);
    RangeSet ranges = recovered.claims;
    ranges.add(SequenceRange{recovered.committed, recovered.get_end()});
    if (recovered.activation != live.activation || !ranges.contains(live.claims)) {
      return make_error(ErrorCode::Corrupt, "a restart of {} would lose part of pg {}",
                        node.get_name(), pg);
    }
    for (const IndexedObject& object : list_all_objects(*copy.get_store(), pg)) {
      if (!copy.read_object(pg, object.key)) {
        return make_error(ErrorCode::Corrupt, "sequence {} of pg {} is corrupt on {}",
                          object.info.sequence, pg, node.get_name());
      }
    }
  }
  return {};
}

}  // namespace reckon::simulation
