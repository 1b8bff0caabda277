#include "pg/coding/slot_repairer.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/coding/shard_rebuilder.h"
#include "pg/holders/version_scan.h"
#include "pg/scrub/object_repairer.h"
#include "runtime/task_window.h"

namespace reckon {
namespace {

constexpr size_t kMaxRepairFailureCount = 64;

}  // namespace

Task<IrreparableShards> SlotRepairer::repair_slots() {
  RECKON_COUNT_EVENT("pg_slots_listed");
  for (const SlotIndex slot : list_slot_indexes(slots_)) {
    const bool is_listed = co_await list_shards(slot);
    slots_[slot] = is_listed;
  }
  if (slots_.none()) co_return IrreparableShards();
  co_await compare_locators();
  co_await record_gaps();

  // A shard with other content under the same version would block the repair.
  SlotsByShard extra_shards;
  for (const auto& [id, shard] : std::exchange(listed_shards_, {})) {
    if (!shard.has_locator) extra_shards[id] = shard.present_slots;
  }
  co_await collector_.collect_listed_shards(std::move(extra_shards));
  co_await repair_records();
  // A lost store may return with the last shards of a record, and would drop them if released.
  record_lost_holders();
  std::erase_if(irreparable_shards_,
                [&](const auto& entry) { return lost_holder_slots_[entry.first]; });
  co_return std::move(irreparable_shards_);
}

Task<bool> SlotRepairer::list_shards(SlotIndex slot) {
  for (std::optional<Sequence> version = 0; version;) {
    const RecoveryThrottle::Permit permit(context_.node.recovery_throttle, priority_);
    co_await permit.wait_for_grant();
    const ListShardsRequest request{.first_version = *version};
    const Result<ShardScan> scan = co_await context_.call_holder(slot, request);
    if (!scan) co_return false;
    for (const IndexedShard& shard : scan->shards) {
      ListedShard& listed = listed_shards_[shard.id];
      listed.present_slots.set(slot);
      listed.intact_slots[slot] = !shard.is_corrupt;
    }
    version = scan->next_version;
  }
  co_return true;
}

Task<void> SlotRepairer::compare_locators() {
  VersionScan scan(context_.node.store, context_.pg);
  while (!scan.is_finished()) {
    const RecoveryThrottle::Permit permit(context_.node.recovery_throttle, priority_);
    co_await permit.wait_for_grant();
    std::vector<IndexedObject> rows = co_await scan.read_page();
    for (IndexedObject& row : rows) compare_row(std::move(row));
  }
  std::erase_if(context_.node.undecodable_records[context_.pg], [&](const auto& entry) {
    const auto listed = listed_shards_.find(entry.first);
    return listed == listed_shards_.end() || !listed->second.has_locator ||
           (slots_ & ~listed->second.intact_slots).none();
  });
}

void SlotRepairer::compare_row(IndexedObject row) {
  if (!row.info.is_coded()) {
    // An interrupted encoding left these. The collector waits for the version's replacement.
    const Sequence version = get_write_sequence(row.info.get_version());
    for (auto shard = listed_shards_.lower_bound({version});
         shard != listed_shards_.end() && shard->first.version == version;) {
      collector_.add_candidate(shard->first, row.key, context_.node.options.chunk_grace_period);
      shard = listed_shards_.erase(shard);
    }
    return;
  }
  const ShardId id = ShardId::from_locator(row.info);
  collector_.remove_candidate(id);
  ListedShard& listed = listed_shards_[id];
  if (std::exchange(listed.has_locator, true)) return;
  lacking_slots_ |= slots_ & ~listed.present_slots;
  const SlotSet slots = slots_ & ~listed.intact_slots;
  if (slots.any()) damaged_records_.push_back({std::move(row.key), id, slots});
}

// The monitors then stop counting a holder that has lost shards, as on an old disk.
Task<void> SlotRepairer::record_gaps() {
  const SlotSet slots = lacking_slots_ & context_.list_verified_slots();
  if (!context_.can_record_gaps(slots)) co_return;
  const SlotTablePointer listed_table = context_.table;
  co_await context_.update_table({}, slots);
  for (const SlotIndex slot : list_slot_indexes(slots_)) {
    slots_[slot] = context_.table->slots[slot].holders == listed_table->slots[slot].holders;
  }
}

void SlotRepairer::record_lost_holders() {
  for (size_t slot = 0; slot < context_.get_slot_count(); ++slot) {
    for (const auto& [node_id, store_id] : context_.table->slots[slot].holders) {
      if (is_store_lost(*context_.node.map, node_id, store_id)) lost_holder_slots_.set(slot);
    }
  }
}

bool SlotRepairer::should_stop() const {
  const SlotTablePointer latest_table = context_.node.slot_tables.find_table(context_.pg);
  return failure_count_ >= kMaxRepairFailureCount || (slots_ & context_.list_up_slots()).none() ||
         (latest_table && latest_table->version > context_.table->version);
}

Task<void> SlotRepairer::repair_records() {
  if (damaged_records_.empty()) co_return;
  // Those with the fewest shards go first. Among equals the order starts at a random record, so
  // that records which always fail do not end each pass at the same position.
  const uint64_t offset = context_.node.scheduler.generate_random() % damaged_records_.size();
  const Sequence first_version = damaged_records_[offset].id.version;
  std::ranges::sort(damaged_records_, {}, [&](const DamagedRecord& record) {
    return std::pair(kMaxSlotCount - record.slots.count(), record.id.version - first_version);
  });
  // Each holder takes the next record when it has finished one, so a slow holder takes few.
  const NodeId self = context_.node.self.node_id;
  TaskWindow workers(kMaxSlotCount + 1);
  co_await workers.start_task(run_worker(self));
  for (const SlotIndex slot : list_slot_indexes(context_.list_up_slots())) {
    const NodeId id = context_.table->slots[slot].holders.front().node_id;
    if (id == self || context_.node.map->get_liveness(id).is_slow) continue;
    co_await workers.start_task(run_worker(id));
  }
  co_await workers.wait_until_idle();
  // Busy holders may have returned records after this node's worker had ended.
  co_await run_worker(self);
}

Task<void> SlotRepairer::run_worker(NodeId node_id) {
  const bool is_local = node_id == context_.node.self.node_id;
  while (!damaged_records_.empty() && !should_stop()) {
    DamagedRecord damaged = std::move(damaged_records_.front());
    damaged_records_.pop_front();
    const SlotSet slots = damaged.slots & slots_ & context_.list_up_slots();
    if (slots.none()) continue;
    const Result<StoredObject> record = co_await context_.read_record(damaged.key);
    if (record && (!record->info.is_coded() || ShardId::from_locator(record->info) != damaged.id)) {
      continue;
    }
    const Result<Locator> locator = record.and_then(parse_locator);
    if (!locator) {
      ++failure_count_;
      continue;
    }
    const Result<RebuildShardsRequest::Reply> reply =
        co_await request_rebuild(node_id, make_shard_header(*record, *locator, 0), slots);
    if (reply && reply->is_busy) {
      RECKON_COUNT_EVENT("pg_shard_rebuilder_busy");
      damaged_records_.push_front(std::move(damaged));
      if (damaged_records_.size() <= context_.get_slot_count()) break;
    } else if (reply) {
      context_.erase_undecodable_record(damaged.id);
    } else {
      const Result<void> repair = co_await restore_shards(*record, *locator, slots);
      if (!repair) RECKON_COUNT_EVENT("pg_shard_repair_failed");
      failure_count_ += !repair;
      if (!is_local) break;
    }
  }
}

Task<Result<RebuildShardsRequest::Reply>> SlotRepairer::request_rebuild(NodeId node_id,
                                                                        ShardHeader header,
                                                                        SlotSet slots) {
  PgContext& node = context_.node;
  RebuildShardsRequest request{context_.pg, *context_.table, std::move(header),
                               list_slot_indexes(slots), priority_};
  if (node_id == node.self.node_id) {
    co_return co_await rebuild_shards(node, context_.holders, std::move(request), std::nullopt);
  }
  RECKON_COUNT_EVENT("pg_shard_rebuild_delegated");
  // The holder may wait for its permit, for the shards that it reads, and for one that it writes.
  co_return co_await node.call_peer(node_id, request,
                                    {3 * node.options.transfer_timeout, Channel::Bulk});
}

// Only this path may find a shard irreparable, since it notes the holders that it did not ask.
Task<Result<void>> SlotRepairer::restore_shards(const StoredObject& record, const Locator& locator,
                                                SlotSet slots) {
  const RecoveryThrottle::Permit permit(context_.node.recovery_throttle, priority_);
  co_await permit.wait_for_grant();
  const std::shared_ptr<SlotTable> sources = make_repair_sources(*context_.table, slots);
  for (const auto& [slot, holders] : context_.stray_holders) {
    for (const SlotHolder& holder : holders) {
      // An absent store would make every irreparable shard seem only unreachable.
      if (!is_store_up(*context_.node.map, holder.node_id, holder.store_id)) continue;
      sources->slots[slot].holders.push_back(holder);
      // A store that has served a request with a table version drops its set without a survey.
      sources->version = 0;
    }
  }
  const CodedRecord coded{context_.pg, sources, ShardId::from_locator(record.info), locator};
  Result<void> result;
  bool has_every_shard = true;
  // With fewer than k shards in all, a former holder may still have that of one slot.
  for (const SlotIndex slot : list_slot_indexes(slots)) {
    record_lost_holders();
    Result<Bytes> data = co_await context_.holders.restore_shard(coded, slot);
    has_every_shard &= data.has_value();
    if (has_error_code(data, ErrorCode::NotFound)) co_await report_undecodable_record(record);
    const Result<void> write = co_await write_shard(record, locator, slot, std::move(data));
    if (!write) result = write;
  }
  if (has_every_shard) context_.erase_undecodable_record(coded.id);
  co_return result;
}

Task<void> SlotRepairer::report_undecodable_record(const StoredObject& record) {
  PgContext& node = context_.node;
  DamagedObject object = co_await identify_object(node, context_.pg, record.key);
  // The shards of a replaced record may have been collected.
  const ObjectInfo info = co_await context_.find_record(record.key);
  if (info.sequence != record.info.sequence) co_return;
  std::map<ShardId, DamagedObject>& records = node.undecodable_records[context_.pg];
  if (records.empty()) {
    spdlog::error("pg {}: version {} of object {:?} has too few intact shards", context_.pg,
                  info.get_version(), object.name);
  }
  records[ShardId::from_locator(info)] = std::move(object);
}

Task<Result<void>> SlotRepairer::write_shard(const StoredObject& record, const Locator& locator,
                                             SlotIndex slot, Result<Bytes> data) {
  if (has_error_code(data, ErrorCode::NotFound)) {
    // Without a row for it, one lost record would keep the slot from ever being verified.
    const WritePlaceholderRequest request{.id = ShardId::from_locator(record.info),
                                          .key_hash = get_key_hash(record.key)};
    RECKON_CO_RETURN_IF_ERROR(co_await context_.call_holder(slot, request));
    RECKON_COUNT_EVENT("pg_shard_irreparable");
    irreparable_shards_[slot].insert(request.id);
    co_return {};
  }
  RECKON_CO_RETURN_IF_ERROR(data);
  Shard shard{make_shard_header(record, locator, slot), std::move(*data)};
  const Result<void> write =
      co_await context_.holders.write_shard(context_.pg, context_.table, std::move(shard));
  if (has_error_code(write, ErrorCode::NoSpace)) slots_.reset(slot);
  if (write) RECKON_COUNT_EVENT("pg_shard_repaired");
  co_return write;
}

}  // namespace reckon
