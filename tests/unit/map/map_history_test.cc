#include "map/map_history.h"

#include "unit/map/map_generators.h"

namespace reckon {
namespace {

MapHistory start_history(const MapPointer& first_map, MapHistoryOptions options = {}) {
  MapHistory history(options);
  EXPECT_TRUE(history.append_delta(make_full_delta(*first_map)));
  return history;
}

// Returns the map of each epoch from the current one on.
std::vector<MapPointer> append_random_deltas(MapHistory& history, uint32_t count) {
  std::vector<MapPointer> maps{history.get_map()};
  for (; count > 0; --count) {
    RC_ASSERT(history.append_delta(generate_delta(history.get_map())).has_value());
    maps.push_back(history.get_map());
  }
  return maps;
}

void flap_rack(MapHistory& history, int epoch_count) {
  for (; epoch_count > 0; --epoch_count) {
    ASSERT_TRUE(history.append_delta(make_flap_delta(history.get_map(), "rack3")));
  }
}

RC_GTEST_PROP(MapHistory, MergedDeltaUpdatesItsBaseAndEveryLaterEpoch, (bool is_restarted)) {
  MapHistory history = start_history(generate_map(20), {.max_delta_count = 4});
  const std::vector<MapPointer> maps = append_random_deltas(history, 1 + generate_index(40));
  if (is_restarted) {
    const MapUpdate snapshot = std::exchange(history, MapHistory()).make_snapshot();
    RC_ASSERT(history.apply_update(snapshot).has_value());
  }
  const size_t base_index = generate_index(maps.size());
  const MapUpdate update = history.make_client_update(maps[base_index]->get_epoch());
  RC_ASSERT(update.encoded.size() <= encode_full_map(*maps.back()).encoded.size());
  for (size_t index = base_index; index < maps.size(); ++index) {
    RC_ASSERT(are_maps_equal(*apply_map_update(maps[index], update).value(), *maps.back()));
    RC_ASSERT(are_maps_equal(*apply_map_update(maps[index], history.make_client_update({})).value(),
                             *maps.back()));
  }
}

RC_GTEST_PROP(MapHistory, NodeReceivesEveryEpochWithinTheWindow, ()) {
  constexpr size_t kWindowSize = 5;
  MapHistory monitor = start_history(generate_map(20), {.max_delta_count = kWindowSize});
  MapHistory node;
  RC_ASSERT(node.apply_update(monitor.make_node_update({})).has_value());
  for (int step = 0; step < 5; ++step) {
    const uint32_t epoch_count = generate_index(kWindowSize + 3);
    const std::vector<MapPointer> expected = append_random_deltas(monitor, epoch_count);
    const MapUpdate update = monitor.make_node_update(node.get_stamp().epoch);
    const std::vector<MapPointer> maps = node.apply_update(update).value();
    RC_ASSERT(is_full_map(update) == (epoch_count > kWindowSize));
    RC_ASSERT(maps.size() == (is_full_map(update) ? 1 : epoch_count));
    for (size_t index = 0; index < maps.size(); ++index) {
      RC_ASSERT(are_maps_equal(*maps[index], *expected[expected.size() - maps.size() + index]));
    }
    RC_ASSERT(node.apply_update(update).value().empty());
  }
}

RC_GTEST_PROP(MapHistory, CorruptUpdateFailsWithoutEffectOrGivesAUsableMap, (bool is_snapshot)) {
  MapHistory monitor = start_history(generate_map(8));
  const MapHistory original = monitor;
  append_random_deltas(monitor, 3);
  const MapUpdate update = monitor.make_node_update({is_snapshot ? 0U : 1U});
  for (size_t index = 0; index < update.encoded.size(); ++index) {
    std::string corrupt(update.encoded.view());
    corrupt[index] = static_cast<char>(generate_index(256));
    MapHistory node = original;
    if (node.apply_update({Bytes::from_string(corrupt)})) {
      RC_ASSERT(MapHistory().apply_update(node.make_snapshot()).has_value());
    } else {
      RC_ASSERT(node.make_snapshot().encoded == MapHistory(original).make_snapshot().encoded);
    }
  }
}

RC_GTEST_PROP(MapHistory, EpochJumpReplacesAnAbandonedMap, ()) {
  MapHistory monitor = start_history(generate_map(20));
  MapHistory abandoned = monitor;
  const MapPointer abandoned_map = append_random_deltas(abandoned, generate_index(20)).back();
  RC_ASSERT(monitor.append_delta(MapEditor(monitor.get_map()).build_epoch_jump(1000)).has_value());
  RC_ASSERT(monitor.get_stamp().epoch == Epoch{1001});
  const MapPointer expected = append_random_deltas(monitor, generate_index(20)).back();

  const Epoch epoch = abandoned_map->get_epoch();
  RC_ASSERT(monitor.check_stamp(abandoned_map->get_stamp()).has_value());
  RC_ASSERT(are_maps_equal(
      *apply_map_update(abandoned_map, monitor.make_client_update(epoch)).value(), *expected));
  RC_ASSERT(are_maps_equal(*abandoned.apply_update(monitor.make_node_update(epoch)).value().back(),
                           *expected));
}

TEST(MapHistory, UpdatesOf600NodesMeetTheSizeTargets) {
  MapHistory history = start_history(make_synthetic_map({.max_weight = 4}).value());
  flap_rack(history, 1000);
  EXPECT_LE(history.make_client_update({}).encoded.size(), 24'000U);
  // 1 kB/s at 7 epochs a second.
  EXPECT_LE(history.make_client_update({1000}).encoded.size(), 1000U / 7);

  MapEditor editor(history.get_map());
  ASSERT_TRUE(editor.set_liveness({599}, {.boot_id = {100'000}, .is_in = true}));
  ASSERT_TRUE(history.append_delta(editor.build_delta()));
  EXPECT_LE(history.make_client_update({1001}).encoded.size(), 64U);
  EXPECT_LE(history.make_node_update({1001}).encoded.size(), 64U);
}

TEST(MapHistory, ChangeOfOnePoolOmitsTheOthersUnlessAClientMayNeedThem) {
  MapEditor creation(ClusterId{1});
  ASSERT_TRUE(creation.set_initial_feature_level(kRelease05FeatureLevel));
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(creation.create_pool({.name = fmt::format("pool{}", index), .pg_count = 4}));
  }
  MapHistory history;
  ASSERT_TRUE(history.append_delta(creation.build_delta()));
  const auto count_pools = [](const MapUpdate& update) {
    return decode_map_update(update).value().deltas.at(0).settings.value().pools.size();
  };
  for (const bool excludes_release04 : {false, true}) {
    const MapPointer base = history.get_map();
    MapEditor editor(base);
    PoolInfo pool = base->get_pools()[50];
    ++pool.quota_bytes;
    ASSERT_TRUE(editor.update_pool(pool));
    ASSERT_TRUE(editor.raise_min_client_level(excludes_release04 ? kRelease05FeatureLevel : 0));
    ASSERT_TRUE(history.append_delta(editor.build_delta()));
    const MapUpdate client_update = history.make_client_update(base->get_epoch());
    EXPECT_EQ(count_pools(history.make_node_update(base->get_epoch())), 1);
    EXPECT_EQ(count_pools(client_update), excludes_release04 ? 1 : 100);
    EXPECT_EQ(apply_map_update(base, client_update).value()->get_settings(), editor.get_settings());
  }
}

TEST(MapHistory, RestartedNodeServesDeltasToIdleClientsAndRecentPeers) {
  const MapPointer client_map = make_synthetic_map({}).value();
  MapHistory monitor = start_history(client_map);
  flap_rack(monitor, 4990);
  MapHistory peer = monitor;
  flap_rack(monitor, 11);
  MapHistory restarted;
  ASSERT_TRUE(restarted.apply_update(monitor.make_node_update({})));

  const MapUpdate update = restarted.make_client_update(client_map->get_epoch());
  EXPECT_LT(update.encoded.size(), 150U);
  EXPECT_TRUE(are_maps_equal(*apply_map_update(client_map, update).value(), *monitor.get_map()));
  EXPECT_EQ(peer.apply_update(restarted.make_node_update(peer.get_stamp().epoch))->size(), 11U);
}

TEST(MapHistory, RepeatedRequestsShareOneEncodedUpdate) {
  MapHistory history = start_history(make_synthetic_map({}).value());
  flap_rack(history, 2);
  const MapUpdate update = history.make_client_update({1});
  EXPECT_TRUE(history.make_client_update({1}).encoded.data() == update.encoded.data());
  EXPECT_TRUE(history.make_client_update({3}).encoded.empty());
  EXPECT_TRUE(history.make_node_update({UINT64_MAX}).encoded.empty());
}

TEST(MapHistory, WindowIsBoundedInBytes) {
  MapHistory history = start_history(make_synthetic_map({}).value(), {.max_window_bytes = 1000});
  flap_rack(history, 20);
  EXPECT_FALSE(is_full_map(history.make_node_update({19})));
  EXPECT_TRUE(is_full_map(history.make_node_update({10})));
}

TEST(MapHistory, DetectsTwoMapsWithOneEpoch) {
  MapHistory history = start_history(make_synthetic_map({}).value());
  MapHistory fork = history;
  ASSERT_TRUE(fork.append_delta(make_flap_delta(fork.get_map(), "rack0")));
  flap_rack(history, 3);

  EXPECT_TRUE(history.check_stamp(history.get_stamp()));
  EXPECT_TRUE(has_error_code(history.check_stamp(fork.get_stamp()), ErrorCode::MapConflict));
  EXPECT_TRUE(
      has_error_code(history.apply_update(fork.make_node_update({1})), ErrorCode::MapConflict));
  EXPECT_TRUE(
      has_error_code(fork.apply_update(history.make_node_update({2})), ErrorCode::MapConflict));
  EXPECT_TRUE(has_error_code(fork.apply_update(history.make_snapshot()), ErrorCode::MapConflict));
}

}  // namespace
}  // namespace reckon
