#include "map/pg_layout.h"

#include "map/straw_hash.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

TEST(PgId, OfAnUnsplitPgIsItsHashPrefix) {
  const PgId pg = PgId::make({7}, kMaxPgCount - 1);
  EXPECT_EQ(pg, (PgId{{7}, kMaxPgCount - 1}));
  EXPECT_EQ(pg.get_split_depth(), 0);
  EXPECT_FALSE(pg.is_shard_set());
  EXPECT_EQ(fmt::format("{}", pg), "7.1048575");
}

TEST(PgId, HasAFixedLayout) {
  const PgId pg = PgId::make({7}, 0xabcde, 3).get_shard_set(0);
  EXPECT_EQ(pg.index, 0xabcde | 3U << 20 | 1U << 25);
  EXPECT_EQ(fmt::format("{}", pg), "7.703710d3s0");
}

RC_GTEST_PROP(PgId, KeepsItsFieldsApart, ()) {
  const uint32_t prefix = generate_index(kMaxPgCount);
  const uint32_t depth = generate_index(21);
  const uint32_t slot = generate_index(PgId::kMaxSlotCount);
  const PgId pg = PgId::make({1}, prefix, depth);
  const PgId shard_set = pg.get_shard_set(slot);
  RC_ASSERT(shard_set.is_shard_set());
  RC_ASSERT(shard_set.get_hash_prefix() == prefix);
  RC_ASSERT(shard_set.get_split_depth() == depth);
  RC_ASSERT(shard_set.get_shard_slot() == slot);
  RC_ASSERT(shard_set.get_replica_pg() == pg);
  RC_ASSERT(shard_set.get_shard_set(0) == pg.get_shard_set(0));
}

PoolInfo generate_split_pool() {
  PoolInfo pool{.id = {3}, .pg_count = 1U << generate_index(8), .split_depth = generate_index(4)};
  pool.split_cursor = generate_index(get_completed_pg_count(pool));
  return pool;
}

RC_GTEST_PROP(PgId, KnowsItsRelatives, ()) {
  PgId pg = PgId::make({1}, generate_index(1024), generate_index(9));
  if (generate_index(2) == 0) pg = pg.get_shard_set(generate_index(PgId::kMaxSlotCount));
  const PgId lower = pg.get_lower_child();
  const PgId upper = pg.get_upper_child();
  RC_ASSERT(lower.get_parent() == pg && upper.get_parent() == pg);
  RC_ASSERT(lower.is_shard_set() == pg.is_shard_set());
  RC_ASSERT(pg.is_ancestor_of(upper.get_lower_child()));
  RC_ASSERT(!pg.is_ancestor_of(pg) && !upper.is_ancestor_of(pg));
  RC_ASSERT(upper.overlaps(pg) && pg.overlaps(pg) && !lower.overlaps(upper.get_lower_child()));
  RC_ASSERT(!pg.overlaps(PgId{{2}, lower.index}));
}

RC_GTEST_PROP(PgLayout, ListsThePgsThatOverlapAnyId, ()) {
  const PoolInfo pool = generate_split_pool();
  const uint32_t depth = generate_index(7);
  const PgId pg = PgId::make(pool.id, generate_index((pool.pg_count << depth) + 1), depth);
  std::vector<PgId> expected_pgs;
  std::ranges::copy_if(list_pg_ids(pool), std::back_inserter(expected_pgs),
                       [&](PgId current) { return current.overlaps(pg); });
  RC_ASSERT(list_overlapping_pgs(pool, pg) == expected_pgs);
  RC_ASSERT(has_split(pool, pg) == (expected_pgs.size() > 1));
  for (PgId& expected_pg : expected_pgs) expected_pg = expected_pg.get_shard_set(4);
  RC_ASSERT(list_overlapping_pgs(pool, pg.get_shard_set(4)) == expected_pgs);
}

TEST(PgLayout, CompletesADoublingWithItsLastBatch) {
  PoolInfo pool{.id = {3}, .pg_count = 4, .split_limit = 3};
  advance_split_cursor(pool);
  EXPECT_EQ(get_pg_count(pool), 7);
  EXPECT_EQ(get_completed_pg_count(pool), 4);
  pool.split_limit = 4;
  advance_split_cursor(pool);
  EXPECT_EQ(pool, (PoolInfo{.id = {3}, .pg_count = 4, .split_depth = 1}));
}

RC_GTEST_PROP(PgLayout, GivesOnlyTheLowerChildTheSeedOfItsParent, ()) {
  PgId pg = PgId::make({1}, generate_index(1024), generate_index(9));
  if (generate_index(2) == 0) pg = pg.get_shard_set(0);
  RC_ASSERT(make_pg_seed(pg.get_lower_child()) == make_pg_seed(pg));
  RC_ASSERT(make_pg_seed(pg.get_upper_child()) != make_pg_seed(pg));
}

RC_GTEST_PROP(PgLayout, GivesEveryHashToExactlyOnePg, ()) {
  const PoolInfo pool = generate_split_pool();
  uint64_t next_hash = 0;
  uint32_t ordinal = 0;
  for (const PgId pg : list_pg_ids(pool)) {
    const HashRange range = get_hash_range(pool, pg);
    RC_ASSERT(range.first == next_hash);
    RC_ASSERT(get_pg(pool, range.first) == pg);
    RC_ASSERT(get_pg(pool, range.last) == pg);
    RC_ASSERT(find_pg_ordinal(pool, pg) == ordinal++);
    RC_ASSERT(get_hash_range(pool, pg.get_shard_set(2)) == range);
    RC_ASSERT(!has_pg(pool, pg.get_shard_set(2)));
    next_hash = range.last + 1;
  }
  RC_ASSERT(next_hash == 0U);
  RC_ASSERT(ordinal == get_pg_count(pool));
}

RC_GTEST_PROP(PgLayout, HalvesAHashRangeAtEachSplitDepth, ()) {
  const PoolInfo pool{.id = {3}, .pg_count = 1U << generate_index(11)};
  const uint32_t depth = generate_index(9);
  const uint32_t prefix = generate_index(pool.pg_count << depth);
  const HashRange parent = get_hash_range(pool, PgId::make(pool.id, prefix, depth));
  const uint64_t middle = parent.first + (parent.last - parent.first) / 2;
  const PgId lower_child = PgId::make(pool.id, 2 * prefix, depth + 1);
  const PgId upper_child = PgId::make(pool.id, 2 * prefix + 1, depth + 1);
  RC_ASSERT((get_hash_range(pool, lower_child) == HashRange{parent.first, middle}));
  RC_ASSERT((get_hash_range(pool, upper_child) == HashRange{middle + 1, parent.last}));
  RC_ASSERT(!has_pg(pool, lower_child));
}

}  // namespace
}  // namespace reckon
