#include "pg/object_repairer.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/holder_client.h"

namespace reckon {
namespace {

constexpr size_t kRepairBatchSize = 1024;
// The number of an object's chunks whose headers are tried for its name.
constexpr size_t kMaxNameSourceCount = 8;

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
  std::erase_if(irreparable_objects_, [&](const auto& entry) {
    return !context_.store.get_corrupt_keys().contains(entry.first);
  });
  if (task_.get_task_count() == 0) task_.spawn(repair_objects());
}

std::set<DamagedObject> ObjectRepairer::list_irreparable_objects(size_t max_count) const {
  std::set<DamagedObject> objects;
  for (const auto& [key, object] : irreparable_objects_) {
    if (objects.size() == max_count) break;
    objects.insert(object);
  }
  return objects;
}

Task<void> ObjectRepairer::repair_objects() {
  for (IndexedObject& corrupt : context_.store.list_corrupt_objects(kRepairBatchSize)) {
    co_await repair_object(std::move(corrupt));
  }
}

Task<void> ObjectRepairer::repair_object(IndexedObject corrupt) {
  Pg* const pg = pgs_.find_pg(corrupt.pg);
  if (pg == nullptr || !pg->is_active()) co_return;
  const Sequence version = corrupt.info.sequence;
  const PgView view{corrupt.pg, pg->get_membership().get_replica().get_record()};
  Result<StoredObject> object = co_await read_through_holders(context_, view, corrupt.key, {});
  const std::pair key(corrupt.pg, corrupt.key);
  if (has_error_code(object, ErrorCode::Corrupt) && !irreparable_objects_.contains(key)) {
    DamagedObject damaged = co_await identify_object(context_, corrupt.pg, corrupt.key);
    irreparable_objects_.emplace(key, std::move(damaged));
  }
  // Any other version arrives by replication or recovery, which also claim its range.
  if (!object || object->info.sequence != version) co_return;
  co_await context_.prefetch_object(corrupt.pg, corrupt.key);
  if (context_.store.find_object(corrupt.pg, corrupt.key).sequence != version) co_return;
  RECKON_COUNT_EVENT("pg_object_repaired");
  spdlog::warn("pg {}: repaired corrupt version {} from another holder", corrupt.pg, version);
  context_.store.insert_copy(corrupt.pg, std::move(*object));
}

}  // namespace reckon
