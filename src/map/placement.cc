#include "map/placement.h"

#include <xxhash.h>

namespace reckon {

uint64_t hash_object_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

PgId get_pg(const PoolInfo& pool, uint64_t key_hash) {
  return {pool.id, static_cast<uint32_t>(((key_hash >> 32) * pool.pg_count) >> 32)};
}

}  // namespace reckon
