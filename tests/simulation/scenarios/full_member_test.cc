// A member that is full, or becomes full, while it lacks a part of the history.

#include "simulation/scenarios/scenario.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

class FullMember : public Scenario {
 protected:
  static constexpr size_t kValueSize = 16 * kKiB;

  explicit FullMember(void (*change_options)(ClusterOptions&) = set_small_sizes)
      : Scenario(change_options) {}

  static void set_small_sizes(ClusterOptions& options) {
    options.store.max_segment_bytes = 128 * kKiB;
    options.client.chunk_size = kValueSize;
    options.node.pg.chunk_grace_period = 1s;
    options.node.pg.upload_scan_interval = 3s;
    options.node.pg.idle_copy_page_bytes = 32 * kKiB;
  }

  void SetUp() override {
    c.crash();
    c.get_disk().get_options().capacity_bytes = 4 * kMiB;
    start_member();
  }

  void stop_member() {
    c.crash();
    wait_for_activation({a, b, d});
  }

  void start_member() {
    c.start();
    wait_for_activation({a, b, c});
  }

  bool is_member_full() const { return c.get_store()->get_usage().is_full; }

  // Returns the number of objects.
  int fill_member() {
    int object_count = 0;
    // Compaction frees a little space after the first refusals.
    for (; !is_member_full(); cluster.run_for(5s)) {
      while (run_mutation(a, make_put(fmt::format("old{}", object_count), value)) == "applied") {
        ++object_count;
      }
    }
    return object_count;
  }

  // A restart frees the preallocated end of the log, after which the member must still be full.
  void start_full_member() {
    c.get_store_options().capacity_bytes = 3 * kMiB;
    c.start();
    ASSERT_TRUE(is_member_full());
    wait_for_activation({a, b, c});
  }

  void lift_member_capacity() {
    c.crash();
    c.get_store_options().capacity_bytes = 0;
  }

  // Leaves 1 / `divisor` of the member's disk use free, with nothing to compact.
  void limit_free_space(uint64_t divisor) {
    c.crash();
    start_full_member();
    cluster.run_for(10s);
    const uint64_t used_bytes = c.get_store()->get_usage().used_bytes;
    c.crash();
    c.get_store_options().capacity_bytes = used_bytes + used_bytes / divisor;
    start_member();
    cluster.run_for(2s);
    ASSERT_TRUE(is_member_full());
  }

  // A second call restores the byte.
  void corrupt_byte_after(const std::string& pattern) {
    for (const auto& [name, contents] : c.get_disk().take_snapshot()) {
      const size_t offset = contents.find(pattern);
      if (name.starts_with("segment-") && offset != std::string::npos) {
        c.corrupt_disk(name, offset + pattern.size());
      }
    }
  }

  void put_objects(std::string_view prefix, int object_count, const std::string& contents) {
    for (int index = 0; index < object_count; ++index) {
      put_value(a, fmt::format("{}{}", prefix, index), contents);
    }
  }

  void delete_objects(std::string_view prefix, int object_count) {
    for (int index = 0; index < object_count; ++index) {
      ASSERT_EQ(run_mutation(a, make_delete(fmt::format("{}{}", prefix, index))), "applied");
    }
  }

  void put_large_object(SimulatedClient& client) {
    ASSERT_TRUE(
        cluster.wait_for(cluster.get_history().put_object(client, {"large"}, 150 * kValueSize)));
  }

  void expect_recovery() {
    wait_for_convergence();
    wait_until([&] { return !is_member_full(); });
    cluster.run_for(5s);
    put_value(a, "key", "value");
    EXPECT_EQ(count_events("store_corrupt_object_found"), 0);
  }

  const std::string value = std::string(kValueSize, 'x');
};

TEST_F(FullMember, AppliesMissedDeletions) {
  const int object_count = fill_member();
  stop_member();
  delete_objects("old", object_count);
  start_full_member();
  expect_recovery();
}

TEST_F(FullMember, ReachesDeletionsBelowObjectsThatFillIt) {
  put_objects("old", 150, value);
  stop_member();
  delete_objects("old", 150);
  put_objects("new", 150, value);
  start_member();
  expect_recovery();
}

TEST_F(FullMember, AppliesMissedOverwrites) {
  const int object_count = fill_member();
  stop_member();
  put_objects("old", object_count, value.substr(kValueSize / 2));
  start_full_member();
  expect_recovery();
}

TEST_F(FullMember, ReachesDeletionsBelowMoreKeysThanItsReserveHolds) {
  const int object_count = fill_member();
  stop_member();
  delete_objects("old", object_count);
  put_objects(std::string(500, 'k'), 500, "value");
  start_member();
  expect_recovery();
}

TEST_F(FullMember, ServesObjectsThatDoNotFitAndKeepsTheirHolder) {
  fill_member();
  stop_member();
  put_objects("new", 100, value);
  start_member();
  cluster.run_for(30s);
  EXPECT_EQ(read_value(c, "new0"), value);
  EXPECT_NE(get_record().find_holder(d.get_store()->get_store_id()), nullptr);
  EXPECT_EQ(c.get_store()->get_statistics().corrupt_object_count, 0);
  delete_objects("old", 150);
  expect_recovery();
}

TEST_F(FullMember, ConfirmsTheCollectionOfChunks) {
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(
      cluster.wait_for(cluster.get_history().put_object(client, {"large"}, 150 * kValueSize)));
  stop_member();
  ASSERT_EQ(run_mutation(a, make_delete("large")), "applied");
  put_objects("new", 150, value);
  start_member();
  expect_recovery();
}

TEST_F(FullMember, ConfirmsTheCollectionAfterMoreDeletionsThanItsReserveHolds) {
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(
      cluster.wait_for(cluster.get_history().put_object(client, {"large"}, 150 * kValueSize)));
  fill_member();
  stop_member();
  put_objects(std::string(500, 'k'), 500, "value");
  delete_objects(std::string(500, 'k'), 500);
  start_member();
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  cluster.run_for(1min);
  EXPECT_FALSE(is_member_full());
}

class FullMemberAfterPurge : public FullMember {
 protected:
  FullMemberAfterPurge()
      : FullMember([](ClusterOptions& options) {
          set_small_sizes(options);
          options.node.pg.purge_interval = 2s;
        }) {}

  // `e` gets chunks of "large", but lacks the start of the history and the purged marker.
  void fill_new_member() {
    c.crash();
    change_nodes(NodeAction::Drain, {c});
    wait_for_activation({a, b, d});
    put_objects(std::string(1000, 'k'), 100, "value");
    put_large_object(client);
    wait_until([&] { return get_record().purge_floor == get_replica(a).committed; });
    cluster.run_for(5s);
    e.crash();
    e.get_disk().get_options().capacity_bytes = 160 * kValueSize;
    e.start();
    change_nodes(NodeAction::Drain, {d});
    wait_for_activation({a, b, e});
    cluster.run_for(10s);
    ASSERT_TRUE(e.get_store()->get_usage().is_full);
    ASSERT_EQ(get_replica(e).claims.get_prefix_end(), 0);
  }

  void remove_large_object() {
    ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  }

  SimulatedClient& client = cluster.add_client();
};

TEST_F(FullMemberAfterPurge, ConfirmsTheCollectionDuringItsFirstCopy) {
  ASSERT_NO_FATAL_FAILURE(fill_new_member());
  remove_large_object();
  wait_until([&] { return get_replica(e).claims.get_prefix_end() > 0; });
}

// Only two indexes show that the upload has no marker.
TEST_F(FullMemberAfterPurge, ConfirmsTheCollectionDuringItsFirstCopyWithoutTheFormerHolder) {
  ASSERT_NO_FATAL_FAILURE(fill_new_member());
  d.crash();
  remove_large_object();
  cluster.run_for(15s);
  ASSERT_GT(count_events("pg_collection_postponed") + count_events("pg_chunk_collected"), 0);
  expect_known_bug("REC-3", [&] { EXPECT_EQ(a.get_store()->get_contents(pg).upload_bytes, 0); });
}

TEST_F(FullMemberAfterPurge, ConfirmsTheCollectionOfAnOldObjectWithoutTheFormerHolder) {
  put_large_object(client);
  wait_until([&] { return get_replica(c).purge_floor == get_replica(a).committed; });
  fill_member();
  stop_member();
  put_objects("new", 20, "value");
  d.crash();
  start_full_member();
  remove_large_object();
  wait_until([&] { return !is_member_full(); });
  lift_member_capacity();
}

// The member is too full to copy "large", which `a`, `b` and the former holder `d` have.
class FullMemberWithoutTheObject : public FullMember {
 protected:
  void SetUp() override {
    FullMember::SetUp();
    fill_member();
    stop_member();
    put_large_object(client);
    put_objects("new", 20, "value");
    start_full_member();
  }

  void TearDown() override {
    lift_member_capacity();
    FullMember::TearDown();
  }

  void expect_object_despite_wrong_rows(const StoredObject& row) {
    for (SimulatedNode& node : Nodes{a, b}) {
      node.get_faulty_store()->set_wrong_row(pg, row, IndexFaultScope::WholeIndex);
    }
    cluster.run_for(15s);
    EXPECT_GT(count_events("pg_collection_postponed"), 0);
    for (SimulatedNode& node : Nodes{a, b}) node.get_faulty_store()->clear_wrong_row(pg, row.key);
    EXPECT_TRUE(cluster.wait_for(cluster.get_history().get_object(client, {"large"})));
  }

  SimulatedClient& client = cluster.add_client();
};

TEST_F(FullMemberWithoutTheObject, ConfirmsNoCollectionThatAFormerHolderContradicts) {
  expect_object_despite_wrong_rows({make_object_key("large")});
}

TEST_F(FullMemberWithoutTheObject, ConfirmsNoCollectionFromTwoMissingRows) {
  d.crash();
  cluster.run_for(2s);
  expect_object_despite_wrong_rows({make_object_key("large")});
}

TEST_F(FullMemberWithoutTheObject, ConfirmsNoCollectionFromTwoOutdatedRows) {
  d.crash();
  cluster.run_for(2s);
  // A deletion that came after the last chunk, and before the manifest.
  const Sequence sequence = get_stored_version(a, "large") - 1;
  expect_object_despite_wrong_rows({make_object_key("large"), {.sequence = sequence}});
}

TEST_F(FullMemberWithoutTheObject, ConfirmsTheCollectionWithoutTheFormerHolder) {
  d.crash();
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  wait_until([&] { return a.get_store()->get_contents(pg).upload_bytes == 0; });
}

TEST_F(FullMember, ChunksThatAFullPrimaryLacksAreCollected) {
  a.crash();
  wait_for_activation({b, c, d});
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(
      cluster.wait_for(cluster.get_history().put_object(client, {"large"}, 4 * kValueSize)));
  for (int index = 0; index < 20; ++index) put_value(b, std::to_string(index), "value");
  a.get_store_options().capacity_bytes = 1;
  a.start();
  wait_for_activation({a, b, c});
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"large"})));
  cluster.run_for(10s);
  ASSERT_EQ(a.get_store()->get_contents(pg).upload_bytes, 0);
  EXPECT_EQ(b.get_store()->get_contents(pg).upload_bytes, 0);
  a.crash();
  a.get_store_options().capacity_bytes = 0;
}

TEST_F(FullMember, RepairsASmallObjectWithLittleFreeSpace) {
  put_value(a, "small", "pattern and value");
  fill_member();
  limit_free_space(40);
  corrupt_byte_after("pattern");
  c.get_store()->start_scrub();
  wait_until([&] { return count_events("pg_object_repaired") > 0; });
}

TEST_F(FullMember, KeepsARecordWithATransientErrorThatItCannotRepair) {
  put_value(a, "small", "pattern and value");
  fill_member();
  c.crash();
  start_full_member();
  cluster.run_for(10s);
  corrupt_byte_after("pattern");
  c.get_store()->start_scrub();
  wait_until([&] { return !c.get_store()->get_corrupt_keys().empty(); });
  cluster.run_for(5s);
  corrupt_byte_after("pattern");
  const Future<Result<StoredObject>> read;
  c.get_process().defer(
      [&] { c.get_store()->read_object(pg, make_object_key("small"), {}, read.get_callback()); });
  EXPECT_TRUE(cluster.wait_for(read));
  lift_member_capacity();
}

// Compaction keeps each segment until its corrupt record is repaired.
class DamagedFullMember : public FullMember {
 protected:
  static constexpr int kObjectCount = 200;

  // Corrupts every fourth object on `damaged_nodes`, fills c, and deletes half of the objects.
  void delete_beside_corrupt_objects(std::initializer_list<SimulatedNode*> damaged_nodes) {
    corrupt_and_fill_member(damaged_nodes);
    delete_odd_objects(0, kObjectCount);
  }

  void corrupt_and_fill_member(std::initializer_list<SimulatedNode*> damaged_nodes) {
    c.crash();
    c.get_disk().get_options().capacity_bytes = 16 * kMiB;
    start_member();
    for (int index = 0; index < kObjectCount; ++index) {
      put_value(a, std::to_string(index), (index % 4 == 0 ? "pattern" : "") + value + value);
    }
    cluster.run_for(5s);
    const uint64_t used_bytes = c.get_store()->get_usage().used_bytes;
    c.crash();
    for (SimulatedNode* node : damaged_nodes) {
      for (const auto& [name, contents] : node->get_disk().take_snapshot()) {
        for (size_t offset = 0; (offset = contents.find("pattern", offset)) != std::string::npos;) {
          node->corrupt_disk(name, offset++);
        }
      }
    }
    c.get_disk().get_options().capacity_bytes = used_bytes + used_bytes / 24;
    start_member();
    ASSERT_TRUE(is_member_full());
  }

  void delete_odd_objects(int start_index, int end_index) {
    std::vector<MutateFuture> deletions;
    for (int index = start_index + 1; index < end_index; index += 2) {
      deletions.push_back(start_mutation(a, make_delete(std::to_string(index))));
    }
    for (const MutateFuture& deletion : deletions) ASSERT_EQ(wait_for_outcome(deletion), "applied");
  }

  void delete_corrupt_objects() {
    for (int index = 0; index < kObjectCount; index += 4) {
      ASSERT_EQ(run_mutation(a, make_delete(std::to_string(index))), "applied");
    }
  }

  // Each segment from this object on has four objects, and so a corrupt one.
  static constexpr int kLargeSegmentStartIndex = 140;
};

TEST_F(DamagedFullMember, CompactsBesideIrreparableObjectsWithLittleFreeSpace) {
  delete_beside_corrupt_objects({&a, &b, &c});
  cluster.run_for(60s);
  ASSERT_GT(count_events("store_damaged_segment_kept"), 0);
  EXPECT_FALSE(is_member_full());
  delete_corrupt_objects();
}

TEST_F(DamagedFullMember, CopiesNothingFromIrreparableSegmentsUntilTheirObjectsAreDeleted) {
  corrupt_and_fill_member({&a, &b, &c});
  cluster.run_for(10s);
  const uint64_t relocated_bytes = c.get_store()->get_statistics().relocated_bytes;
  delete_odd_objects(kLargeSegmentStartIndex, kObjectCount - 10);
  cluster.run_for(30s);
  ASSERT_GT(count_events("store_damaged_segment_kept"), 0);
  EXPECT_EQ(c.get_store()->get_statistics().relocated_bytes, relocated_bytes);
  expect_known_bug("STORE-40", [&] { EXPECT_FALSE(is_member_full()); });
  delete_corrupt_objects();
  wait_until([&] { return !is_member_full(); });
}

// Only repairs can free space, because every segment with garbage is damaged.
TEST_F(DamagedFullMember, RepairsSegmentsBeforeItCompactsThem) {
  corrupt_and_fill_member({&c});
  delete_odd_objects(kLargeSegmentStartIndex, kObjectCount - 10);
  wait_until([&] { return !is_member_full(); });
  c.get_store()->start_scrub();
  cluster.run_for(5s);
  wait_until([&] { return c.get_store()->get_statistics().corrupt_object_count == 0; });
}

TEST_F(DamagedFullMember, CompactsDamagedSegmentsWithLittleFreeSpace) {
  delete_beside_corrupt_objects({&c});
  wait_until([&] { return !is_member_full(); });
  c.get_store()->start_scrub();
  cluster.run_for(5s);
  wait_until([&] { return c.get_store()->get_statistics().corrupt_object_count == 0; });
}

TEST_F(FullMember, RepairsMoreCorruptObjectsThanItsReserveHolds) {
  const int object_count = fill_member();
  for (const auto& [name, contents] : c.get_disk().take_snapshot()) {
    for (size_t offset = 0; (offset = contents.find(value, offset)) != std::string::npos;
         offset += 2 * kValueSize) {
      c.corrupt_disk(name, offset);
    }
  }
  c.get_store()->start_scrub();
  cluster.run_for(30s);
  ASSERT_FALSE(c.get_store()->get_usage().is_out_of_space);
  delete_objects("old", object_count / 2);
  wait_until([&] { return c.get_store()->get_statistics().corrupt_object_count == 0; });
}

}  // namespace
}  // namespace reckon::simulation
