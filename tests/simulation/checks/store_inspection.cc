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

std::vector<IndexedObject> StoreCopy::list_objects(PgId pg) {
  const bool has_migrated = simulation_.run_until([&] { return !store_->is_migrating(pg); }, 1h);
  RECKON_ASSERT(has_migrated, "liveness: the migration of pg {} did not end after a restart", pg);
  return list_all_objects(*store_, pg);
}

std::vector<std::pair<PgId, IndexedShard>> StoreCopy::list_shards() {
  std::vector<std::pair<PgId, IndexedShard>> shards;
  if (store_ == nullptr) return shards;
  for (const PgId set : store_->get_shards().list_sets()) {
    for (std::optional<Sequence> version = 0; version;) {
      const ShardScan scan =
          simulation_.wait_for(store_->get_shards().scan_shards(set, *version, kUnlimitedCount));
      for (const IndexedShard& shard : scan.shards) shards.emplace_back(set, shard);
      version = scan.next_version;
    }
  }
  return shards;
}

Result<Shard> StoreCopy::read_shard(PgId set, ShardId id) {
  return simulation_.wait_for(store_->get_shards().read_shard(set, id));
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
    for (const IndexedObject& object : copy.list_objects(pg)) {
      if (!copy.read_object(pg, object.key)) {
        return make_error(ErrorCode::Corrupt, "sequence {} of pg {} is corrupt on {}",
                          object.info.sequence, pg, node.get_name());
      }
    }
  }
  for (const auto& [set, shard] : copy.list_shards()) {
    if (!copy.read_shard(set, shard.id)) {
      return make_error(ErrorCode::Corrupt, "version {} of shard set {} is corrupt on {}",
                        shard.id.version, set, node.get_name());
    }
  }
  if (copy.get_store()->get_shards().list_contents() !=
      node.get_store()->get_shards().list_contents()) {
    return make_error(ErrorCode::Corrupt, "a restart of {} would change its shards",
                      node.get_name());
  }
  return {};
}

}  // namespace reckon::simulation
