#pragma once

#include <map>

#include "unit/store/store_harness.h"

namespace reckon {

inline constexpr PgId kTestSet = kTestPg.get_shard_set(1);

// The data depends on `id`.
inline Shard make_test_shard(PgId set, ShardId id, size_t size) {
  StoredObject record = make_test_object(fmt::format("record-{}-", id.version),
                                         id.version * 1000 + id.content_hash, size);
  record.info.sequence = id.version;
  record.metadata = Bytes::from_string("metadata");
  Locator locator{.profile = {2, 2},
                  .size_bytes = size,
                  .content_hash = id.content_hash,
                  .shard_hashes = {1, 2, 3, 4}};
  return {make_shard_header(record, std::move(locator), set.get_shard_slot()), record.data};
}

inline IndexedShard describe_shard(const Shard& shard) {
  return {shard.header.get_id(), get_key_hash(shard.header.key)};
}

// Lets StoreHarness::run_task() wait for `task`.
inline Task<bool> report_completion(Task<void> task) {
  co_await task;
  co_return true;
}

inline std::vector<IndexedShard> list_shards(StoreHarness& harness, PgId set) {
  std::vector<IndexedShard> shards;
  for (std::optional<Sequence> version = 0; version;) {
    const ShardScan scan =
        harness.run_task(harness.get_store().get_shards().scan_shards(set, *version, 7));
    shards.insert(shards.end(), scan.shards.begin(), scan.shards.end());
    version = scan.next_version;
  }
  return shards;
}

}  // namespace reckon
