#include "pg/collection/chunk_balance.h"

#include "pg/peering/member_selection.h"

namespace reckon {
namespace {

struct ChunkBalance {
  uint64_t key_hash = 0;
  // The size of the chunks less the size of the object, modulo 2^64.
  uint64_t excess_bytes = 0;
};

Task<void> visit_rows(PgHost& host, PoolId pool, KeySpace space,
                      Callback<const IndexedObject&> visit_row) {
  PgContext& context = host.get_context();
  const std::string prefix(1, static_cast<char>(space));
  KeyScanRequest request{pool, {prefix, prefix}};
  while (true) {
    KeyScan scan = co_await context.store.scan_keys(request);
    for (const IndexedObject& row : scan.objects) visit_row(row);
    if (!scan.next_key) co_return;
    request.range.start_key = std::move(*scan.next_key);
    co_await sleep_for(context.scheduler, context.options.upload_scan_step_delay);
  }
}

}  // namespace

bool is_chunk_collector(const PgHost& host, PgId pg) {
  return is_selected_member(host.find_pg(pg), host.get_context().self,
                            MemberSelection::PrimaryAndFirstComplete);
}

Task<std::vector<uint64_t>> find_unbalanced_objects(PgHost& host, PoolId pool) {
  // Sorted by `key_hash`, as chunk keys are.
  std::deque<ChunkBalance> balances;
  const auto add_chunk = [&balances, &host](const IndexedObject& row) {
    if (!is_chunk_collector(host, row.pg)) return;
    const uint64_t key_hash = get_key_hash(row.key);
    if (balances.empty() || balances.back().key_hash != key_hash) balances.push_back({key_hash});
    // The record of an empty part has `size_bytes` 0, and must be collected too.
    balances.back().excess_bytes += std::max<uint64_t>(row.info.size_bytes, 1);
  };
  const auto subtract_object = [&balances](const IndexedObject& row) {
    if (row.info.kind != ObjectKind::Manifest) return;
    const uint64_t key_hash = get_key_hash(row.key);
    const auto balance = std::ranges::lower_bound(balances, key_hash, {}, &ChunkBalance::key_hash);
    if (balance != balances.end() && balance->key_hash == key_hash) {
      balance->excess_bytes -= row.info.size_bytes;
    }
  };
  co_await visit_rows(host, pool, KeySpace::Chunk, add_chunk);
  if (!balances.empty()) co_await visit_rows(host, pool, KeySpace::Object, subtract_object);

  std::vector<uint64_t> key_hashes;
  for (const ChunkBalance& balance : balances) {
    if (balance.excess_bytes != 0) key_hashes.push_back(balance.key_hash);
  }
  co_return key_hashes;
}

Task<std::vector<std::string>> list_manifest_keys(PgHost& host, PoolId pool, uint64_t key_hash) {
  std::vector<std::string> keys;
  co_await visit_rows(host, pool, KeySpace::Object, [&keys, key_hash](const IndexedObject& row) {
    if (row.info.kind == ObjectKind::Manifest && get_key_hash(row.key) == key_hash) {
      keys.push_back(row.key);
    }
  });
  co_return keys;
}

}  // namespace reckon
