#include "unit/store/model_driver.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "map/placement.h"

namespace reckon {
namespace {

constexpr size_t kUnlimited = std::numeric_limits<size_t>::max();
constexpr uint32_t kSplitPoolPgCount = 2;
constexpr uint32_t kMaxModelSplitDepth = 3;

PoolInfo make_split_pool(uint32_t split_depth) {
  PoolInfo pool;
  pool.id = kTestPg.pool;
  pool.pg_count = kSplitPoolPgCount;
  pool.split_depth = split_depth;
  return pool;
}

// With splits, the client id of a request is its key hash.
bool is_sibling_request(PgId pg, const RequestRow& row) {
  return pg.get_split_depth() > 0 &&
         !get_hash_range(make_split_pool(0), pg).contains(row.request_id.client_id);
}

void remove_sibling_objects(PgId pg, ModelReplica& replica) {
  const HashRange range = get_hash_range(make_split_pool(0), pg);
  std::erase_if(replica.requests,
                [&](const auto& row) { return is_sibling_request(pg, row.second); });
  std::erase_if(replica.objects,
                [&](const auto& object) { return !range.contains(get_key_hash(object.first)); });
}

// Returns `earlier` without the pending entries and stages that `actual` lacks.
ModelReplica remove_lost_entries(ModelReplica earlier, const ReplicaState& actual) {
  for (auto& pending = earlier.state.pending; pending.size() > actual.pending.size();
       pending.pop_back()) {
    earlier.requests.erase(pending.back().get_sequence());
  }
  std::erase_if(earlier.state.stages,
                [&](const auto& stage) { return !actual.stages.contains(stage.first); });
  earlier.state.truncated_through = actual.truncated_through;
  return earlier;
}

}  // namespace

PgId ModelDriver::draw_pg() {
  if (!has_splits_) {
    return random_.draw_element({kTestPg, PgId{{1}, 1}, PgId{{1}, 2}, PgId{{255}, 0}});
  }
  while (true) {
    const uint32_t depth =
        random_.draw_integer(0, random_.draw_bool(0.9) ? 0 : kMaxModelSplitDepth);
    const PgId pg = get_pg(make_split_pool(depth), random_.draw_bits());
    if (!harness_.get_store().has_relative(pg)) return pg;
  }
}

std::string ModelDriver::draw_name(PgId pg) {
  if (!has_splits_) return fmt::format("{}/{}", random_.draw_integer(0, 11), pg.index);
  while (true) {
    std::string name = std::to_string(random_.draw_integer(0, 99));
    if (get_hash_range(make_split_pool(0), pg).contains(hash_object_name(name))) return name;
  }
}

void ModelDriver::split_pg(PgId pg) {
  harness_.get_store().split_pg(pg, kSplitPoolPgCount);
  for (const PgId child : {pg.get_lower_child(), pg.get_upper_child()}) {
    remove_sibling_objects(child, model_.replicas[child] = model_.replicas[pg]);
  }
  model_.replicas.erase(pg);
}

StoredObject ModelDriver::make_object(PgId pg, Sequence sequence) {
  const std::string name = draw_name(pg);
  if (random_.draw_bool(0.2)) return {make_object_key(name), {.sequence = sequence}};
  const size_t max_size = random_.draw_bool(0.03) ? 50'000 : 1500;
  StoredObject object = make_test_object(name, ++last_id_, random_.draw_integer(0, max_size));
  object.info.sequence = sequence;
  object.info.tag = std::to_string(last_id_);
  if (random_.draw_bool(0.1)) object.info.kind = ObjectKind::Manifest;
  if (random_.draw_bool()) object.metadata = Bytes::from_string("metadata " + object.info.tag);
  return object;
}

LogEntry ModelDriver::make_entry(PgId pg, Sequence sequence) {
  LogEntry entry{
      {random_.draw_integer(1, 3), ++last_id_, model_.request_floor + ClusterTime::duration(2)},
      random_.draw_bool(0.9) ? MutationOutcome::Applied : MutationOutcome::ConditionFailed,
      make_object(pg, sequence)};
  if (has_splits_) entry.request_id.client_id = get_key_hash(entry.object.key);
  return entry;
}

void ModelDriver::apply_random_change() {
  Store& store = harness_.get_store();
  const PgId pg = draw_pg();
  const uint64_t choice = random_.draw_integer(0, 199);
  if (has_splits_ && choice < 2 + 2 * pg.get_split_depth()) {
    if (pg.get_split_depth() < kMaxModelSplitDepth && random_.draw_bool(0.7)) {
      split_pg(pg);
    } else {
      store.drop_pg(pg);
      model_.replicas.erase(pg);
    }
  } else if (choice < 120) {
    change_entries(pg, model_.replicas[pg]);
  } else if (choice < 145) {
    change_stages(pg, model_.replicas[pg]);
  } else if (choice < 175) {
    change_history(pg, model_.replicas[pg]);
  } else if (choice < 180) {
    model_.request_floor += ClusterTime::duration(1);
    store.raise_request_floor(model_.request_floor);
  } else if (choice < 181) {
    store.drop_pg(pg);
    model_.replicas.erase(pg);
  } else {
    return store.sync_changes([this, index = history_.size() - 1] {
      EXPECT_GE(index, durable_index_);
      durable_index_ = index;
    });
  }
  if (has_splits_ && model_.replicas.contains(pg)) remove_sibling_objects(pg, model_.replicas[pg]);
  history_.push_back(model_);
}

void ModelDriver::change_entries(PgId pg, ModelReplica& replica) {
  Store& store = harness_.get_store();
  ReplicaState& state = replica.state;
  if (random_.draw_bool(0.03)) {
    store.discard_pending(pg);
    replica.discard_pending();
  } else if (!state.stages.empty()) {
    change_stages(pg, replica);
  } else if (random_.draw_bool(0.6)) {
    const LogEntry entry = make_entry(pg, state.get_end() + 1);
    store.append_entry(pg, entry);
    replica.add_request(entry);
    state.pending.push_back(entry);
  } else {
    const Sequence through = random_.draw_integer(state.committed, state.get_end() + 1);
    store.commit_entries(pg, through);
    replica.commit_entries(through);
  }
}

void ModelDriver::change_stages(PgId pg, ModelReplica& replica) {
  Store& store = harness_.get_store();
  if (replica.state.stages.empty() || random_.draw_bool(0.2)) return add_stage(pg, replica);
  const auto [activation, stage] = random_.draw_element(replica.state.stages);
  if (stage.get_end() < replica.state.committed || random_.draw_bool(0.2)) {
    store.remove_stages(pg, activation);
    return replica.remove_stages(activation);
  }
  if (replica.state.pending.empty() && stage.committed > 0) {
    const LogEntry entry = make_entry(pg, stage.committed);
    store.add_requests(pg, {{entry.request_id, stage.committed, entry.outcome}});
    replica.add_request(entry);
    history_.push_back(model_);
  }
  store.install_stage(pg, activation);
  replica.install_stage(activation);
}

void ModelDriver::add_stage(PgId pg, ModelReplica& replica) {
  const Sequence committed = replica.state.committed;
  Stage stage{{Epoch{1}, ++last_id_},
              random_.draw_integer(committed - std::min<Sequence>(committed, 1), committed + 6)};
  for (uint64_t count = random_.draw_integer(0, 4); count > 0; --count) {
    // The tail of a child may have been logged by its parent.
    const PgId writer = pg.get_split_depth() > 0 && random_.draw_bool() ? pg.get_parent() : pg;
    stage.tail.push_back(make_entry(writer, stage.get_end() + 1));
  }
  replica.state.stages[stage.activation] = stage;
  stage.pool_pg_count = kSplitPoolPgCount;
  harness_.get_store().add_stage(pg, stage);
}

void ModelDriver::change_history(PgId pg, ModelReplica& replica) {
  Store& store = harness_.get_store();
  ReplicaState& state = replica.state;
  if (state.purge_floor == state.committed) return;
  const Sequence sequence = random_.draw_integer(state.purge_floor + 1, state.committed);
  const auto has_sequence = [&](const auto& object) {
    return object.second.info.sequence == sequence;
  };
  if (random_.draw_bool(0.15)) {
    store.raise_purge_floor(pg, sequence);
    state.purge_floor = sequence;
  } else if (std::ranges::any_of(replica.objects, has_sequence)) {
    store.add_claim(pg, {sequence / 2, sequence});
    state.claims.add({sequence / 2, sequence});
  } else {
    const StoredObject object = make_object(pg, sequence);
    store.insert_copy(pg, object);
    replica.insert_version(object);
  }
}

StoreModel ModelDriver::read_model() {
  Store& store = harness_.get_store();
  StoreModel model{.request_floor = store.get_request_floor()};
  for (const PgId pg : store.list_pgs()) {
    model.replicas[pg].state = store.get_replica(pg);
    for (const RequestRow& row : store.list_requests(pg, kAllSequences, kUnlimited)) {
      // Whether a child has these depends on when its parent was last loaded from a checkpoint.
      if (is_sibling_request(pg, row)) continue;
      model.replicas[pg].requests[row.sequence] = {row.request_id, row.sequence, row.outcome};
    }
  }
  for (const PoolId pool : {PoolId{1}, PoolId{255}}) {
    std::string previous_key;
    std::vector<std::string> existing_keys;
    for (const auto& [pg, key, info] :
         harness_.list_keys({.pool = pool, .includes_tombstones = true})) {
      EXPECT_LT(std::exchange(previous_key, key), key);
      model.replicas[pg].objects[key] = {key, info};
      if (info.exists()) existing_keys.push_back(key);
    }
    EXPECT_TRUE(
        std::ranges::equal(harness_.list_keys({pool}), existing_keys, {}, &IndexedObject::key));
  }
  return model;
}

void ModelDriver::check_state() {
  const StoreModel actual = read_model();
  ASSERT_TRUE(actual.encode_retained_state() == model_.encode_retained_state());
  uint64_t object_count = 0;
  for (const auto& [pg, replica] : actual.replicas) {
    // A sequence scan completes the migration, which later changes and crashes should meet.
    if (!has_splits_ || random_.draw_bool(0.2)) check_replica(pg, replica);
    check_totals(pg, replica);
    for (const auto& [key, object] : replica.objects) object_count += object.info.exists() ? 1 : 0;
  }
  // The rows of a dropped child count until the migration erases them.
  EXPECT_GE(harness_.get_store().get_usage().object_count, object_count);
  if (!has_splits_) {
    EXPECT_EQ(harness_.get_store().get_usage().object_count, object_count);
  }
}

void ModelDriver::check_totals(PgId pg, const ModelReplica& replica) {
  Store& store = harness_.get_store();
  VersionDigest digest;
  ObjectUsage usage;
  for (const auto& [key, object] : replica.objects) {
    if (!object.info.exists()) continue;
    EXPECT_TRUE(store.find_object(pg, key) == object.info) << key;
    digest += VersionDigest::from_version(key, object.info.sequence);
    usage += {1, object.info.size_bytes};
  }
  const PgContents contents = store.get_contents(pg);
  EXPECT_EQ(contents.is_estimate, store.is_migrating(pg));
  EXPECT_TRUE(contents.is_estimate || (contents.digest == digest && contents.usage == usage));
}

void ModelDriver::check_replica(PgId pg, const ModelReplica& replica) {
  Store& store = harness_.get_store();
  for (const auto& [sequence, row] : replica.requests) {
    EXPECT_EQ(store.find_request(pg, row.request_id), row);
  }
  const SequenceRange range{random_.draw_integer(0, replica.state.committed / 2),
                            random_.draw_integer(0, replica.state.committed + 5)};
  const size_t max_count = random_.draw_integer(1, 12);
  const auto listed = harness_.list_by_sequence(pg, range, max_count);
  std::map<Sequence, std::string, std::greater<>> expected_keys;
  for (const auto& [key, object] : replica.objects) {
    const Sequence sequence = object.info.sequence;
    // A read through the location table may fail, but must not give another version.
    const Result<StoredObject> located = harness_.try_read_object(pg, key, {.length = 0});
    if (located && (located->info.exists() || object.info.exists())) {
      EXPECT_TRUE(located->info == object.info) << key;
    }
    const ObjectInfo stored = store.find_object(pg, key);
    // The store may have purged a tombstone while a scan waited for the disk.
    const bool is_purged =
        !object.info.exists() && sequence <= replica.state.purge_floor && stored == ObjectInfo();
    EXPECT_TRUE(is_purged || stored == object.info) << key;
    if (is_purged && std::ranges::count(listed, key, &IndexedObject::key) == 0) continue;
    if (sequence > range.after && sequence <= range.through) expected_keys[sequence] = key;
  }
  ASSERT_EQ(listed.size(), std::min(max_count, expected_keys.size()));
  auto expected = expected_keys.begin();
  for (const IndexedObject& object : listed) EXPECT_EQ(object.key, (expected++)->second);
}

void ModelDriver::check_contents(bool may_be_corrupt) {
  for (const auto& [pg, replica] : model_.replicas) {
    for (auto [key, expected] : replica.objects) {
      if (!expected.info.exists()) continue;
      ByteRange range;
      if (random_.draw_bool()) {
        range = {random_.draw_integer(0, expected.data.size() + 1),
                 random_.draw_integer(0, expected.data.size())};
      }
      if (expected.info.kind == ObjectKind::Inline) {
        expected.data = expected.data.slice(range.offset, range.length);
      }
      auto actual = harness_.try_read_object(pg, key, range);
      if (has_error_code(actual, ErrorCode::Unavailable) || random_.draw_bool()) {
        actual = harness_.read_object(pg, key, range);
      }
      if (may_be_corrupt && has_error_code(actual, ErrorCode::Corrupt)) continue;
      ASSERT_TRUE(actual) << actual.error().message;
      ASSERT_TRUE(*actual == expected) << key;
    }
  }
}

void ModelDriver::adopt_recovered_state() {
  const std::string actual = read_model().encode_retained_state();
  while (history_.back().encode_retained_state() != actual) {
    ASSERT_GT(history_.size() - 1, durable_index_) << "the state is not a synced prefix";
    history_.pop_back();
  }
  model_ = history_.back();
  durable_index_ = history_.size() - 1;
  drop_interrupted_pgs();
}

void ModelDriver::adopt_rolled_back_state(bool was_idle) {
  model_ = read_model();
  for (auto& [pg, replica] : model_.replicas) {
    const auto encode_replica = [&](const ModelReplica& value) {
      return StoreModel{{{pg, value}}, model_.request_floor}.encode_retained_state();
    };
    const std::string actual = encode_replica(replica);
    const auto match = std::find_if(history_.rbegin(), history_.rend(), [&](StoreModel& earlier) {
      return encode_replica(remove_lost_entries(earlier.replicas[pg], replica.state)) == actual;
    });
    ASSERT_TRUE(match != history_.rend()) << "the pg never had this state";
    if (was_idle) {
      ASSERT_TRUE(match == history_.rbegin()) << "the pg was rolled back";
      ASSERT_TRUE(replica.state.is_truncated() ||
                  replica.state.get_end() == match->replicas[pg].state.get_end());
    }
    replica = remove_lost_entries(match->replicas[pg], replica.state);
  }
  history_.push_back(model_);
  durable_index_ = history_.size() - 1;
  drop_interrupted_pgs();
}

// A crash between add_requests() and install_stage() leaves rows for entries that are committed
// elsewhere. Random changes would reuse their sequence numbers, which the protocol never does.
void ModelDriver::drop_interrupted_pgs() {
  for (const auto& [pg, replica] : StoreModel(model_).replicas) {
    if (replica.requests.upper_bound(replica.state.get_end()) == replica.requests.end()) continue;
    harness_.get_store().drop_pg(pg);
    model_.replicas.erase(pg);
    history_.push_back(model_);
  }
}

}  // namespace reckon
