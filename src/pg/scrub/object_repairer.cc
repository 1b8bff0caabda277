#include "pg/scrub/object_repairer.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/holders/holder_client.h"
#include "store/space_policy.h"

namespace reckon {
namespace {

constexpr size_t kRepairBatchSize = 1024;
// The number of an object's chunks whose headers are tried for its name.
constexpr size_t kMaxNameSourceCount = 8;

bool has_room_for_replacement(const Store& store, const ObjectInfo& info) {
  return is_write_admitted(store.get_usage(), WriteClass::Replacement, get_max_data_size(info));
}

}  // namespace

Task<DamagedObject> identify_object(PgContext& context, PgId pg, std::string key) {
  const uint64_t key_hash = get_key_hash(key);
  if (get_key_space(key) == KeySpace::Object) co_return DamagedObject{pg, key.substr(1), key_hash};

  // The metadata of each chunk is the name, and has a checksum apart from the data.
  const std::string prefix = make_internal_prefix(KeySpace::Chunk, key_hash);
  const KeyScan chunks =
      co_await context.store.scan_keys({pg.pool, {prefix, prefix}, kMaxNameSourceCount});
  for (const IndexedObject& chunk : chunks.objects) {
    co_await context.prefetch_object(pg, chunk.key);
    const Future<Result<StoredObject>> read;
    context.store.read_object(pg, chunk.key, {.length = 0}, read.get_callback());
    const Result<StoredObject> header = co_await read;
    if (!header) continue;
    const std::string object_key = make_object_key(header->metadata.view());
    if (is_valid_key(object_key) && get_key_hash(object_key) == key_hash) {
      co_return DamagedObject{pg, object_key.substr(1), key_hash};
    }
  }
  co_return DamagedObject{.pg = pg, .key_hash = key_hash};
}

void ObjectRepairer::start_repairs() {
  for (DamagedObjects* const objects : {&irreparable_objects_, &disputed_objects_}) {
    std::erase_if(*objects, [&](const auto& entry) {
      return !context_.store.get_corrupt_keys().contains(entry.first);
    });
  }
  std::erase_if(postponed_keys_,
                [&](const auto& key) { return !context_.store.get_corrupt_keys().contains(key); });
  const uint64_t scrub_count = context_.store.get_statistics().completed_scrub_count;
  if (std::exchange(scrub_count_, scrub_count) != scrub_count) intact_disputed_keys_.clear();
  if (has_room_for_replacement(context_.store, {.size_bytes = kMaxInlineSize})) reserve_bytes_ = 0;
  if (task_.get_task_count() == 0) task_.spawn(repair_objects());
}

std::set<DamagedObject> ObjectRepairer::list_objects(const DamagedObjects& objects,
                                                     size_t max_count) {
  std::set<DamagedObject> listed;
  for (const auto& [key, object] : objects) {
    if (listed.size() == max_count) break;
    listed.insert(object);
  }
  return listed;
}

Task<void> ObjectRepairer::repair_objects() {
  for (IndexedObject& corrupt : context_.store.list_corrupt_objects(kRepairBatchSize)) {
    co_await repair_object(std::move(corrupt));
  }
}

Task<bool> ObjectRepairer::examine_disputed_object(PgId pg, std::string key) {
  if (intact_disputed_keys_.contains({pg, key}) && disputed_objects_.contains({pg, key})) {
    co_return true;
  }
  DamagedObject disputed = co_await identify_object(context_, pg, key);
  disputed_objects_.emplace(std::pair(pg, key), std::move(disputed));
  const Future<Result<StoredObject>> read;
  context_.store.read_object(pg, key, {}, read.get_callback());
  if (!co_await read) co_return false;
  intact_disputed_keys_.emplace(pg, std::move(key));
  co_return true;
}

bool ObjectRepairer::has_room_for_repair(const IndexedObject& corrupt) const {
  return has_room_for_replacement(context_.store, corrupt.info) ||
         context_.store.does_repair_free_space(corrupt.pg, corrupt.key) ||
         is_write_admitted(context_.store.get_usage(), WriteClass::Repairs,
                           reserve_bytes_ + estimate_repair_bytes(corrupt.info));
}

Task<void> ObjectRepairer::repair_object(IndexedObject corrupt) {
  if (corrupt.info.is_disputed) {
    if (co_await examine_disputed_object(corrupt.pg, corrupt.key)) co_return;
  }
  co_await context_.prefetch_object(corrupt.pg, corrupt.key);
  Pg* const pg = pgs_.find_pg(corrupt.pg);
  if (pg == nullptr || !pg->is_active()) co_return;
  const Sequence version = corrupt.info.sequence;
  const std::pair key(corrupt.pg, corrupt.key);
  if (postponed_keys_.contains(key) && !has_room_for_repair(corrupt)) co_return;
  const PgView view{corrupt.pg, pg->get_membership().get_replica().get_record()};
  Result<StoredObject> object = co_await read_through_holders(context_, view, corrupt.key, {});
  if (has_error_code(object, ErrorCode::Corrupt) && !irreparable_objects_.contains(key)) {
    DamagedObject damaged = co_await identify_object(context_, corrupt.pg, corrupt.key);
    irreparable_objects_.emplace(key, std::move(damaged));
  }
  // Any other version arrives by replication or recovery, which also claim its range.
  if (!object || object->info.sequence != version) co_return;
  co_await context_.prefetch_object(corrupt.pg, corrupt.key);
  if (context_.store.find_object(corrupt.pg, corrupt.key).sequence != version) co_return;
  if (!has_room_for_repair(corrupt)) {
    // The record stays, because its error may be transient and it may become the last copy.
    postponed_keys_.insert(key);
    co_return;
  }
  if (!has_room_for_replacement(context_.store, corrupt.info)) {
    reserve_bytes_ += estimate_repair_bytes(corrupt.info);
  }
  RECKON_COUNT_EVENT("pg_object_repaired");
  spdlog::warn("pg {}: repaired corrupt version {} from another holder", corrupt.pg, version);
  context_.store.insert_copy(corrupt.pg, std::move(*object));
}

}  // namespace reckon
