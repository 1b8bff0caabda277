#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// The parameter is StoreOptions::min_segment_bytes. With the smaller one, compaction moves records.
class Corruption : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  Corruption()
      : Scenario([](ClusterOptions& options) { options.store.min_segment_bytes = GetParam(); }) {}

  // Stops a, b and c after three acknowledged puts.
  void SetUp() override {
    for (const std::string key : {"first", "second", "third"}) put_value(a, key, "value");
    cluster.run_for(3s);
    crash_nodes({a, b, c}, CrashMode::PowerLoss);
  }

  // The first call corrupts the header of the record of `key`, and the second one its summary.
  // Compaction may have copied that record, without a summary, and the copy is then corrupted too.
  static void corrupt_key(const Nodes& nodes, const std::string& key) {
    for (SimulatedNode& node : nodes) {
      std::vector<Occurrence> headers;
      std::vector<Occurrence> summaries;
      for (const auto& [name, contents] : node.get_disk().take_snapshot()) {
        if (!name.starts_with("segment-")) continue;
        for (size_t offset = 0; (offset = contents.find(key, offset)) != std::string::npos;
             ++offset) {
          const bool has_data = contents.find("value", offset) - offset <= kMaxDataDistance;
          (has_data ? headers : summaries).push_back({name, offset});
        }
      }
      const std::vector<Occurrence>& occurrences = headers.empty() ? summaries : headers;
      ASSERT_FALSE(occurrences.empty());
      for (const auto& [name, offset] : occurrences) node.corrupt_disk(name, offset);
    }
  }

 private:
  // From the key of a record to its data. The data of the next record is further away.
  static constexpr size_t kMaxDataDistance = 48;

  struct Occurrence {
    std::string file_name;
    size_t offset = 0;
  };
};

TEST_P(Corruption, S13HeaderThatIsCorruptOnEveryMemberLosesNoOtherWrite) {
  corrupt_key({a, b, c}, "second");
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "second"), "corrupt");
  EXPECT_EQ(read_value(a, "third"), "value");
  put_value(a, "second", "replacement");
}

TEST_P(Corruption, S13MembersWithDifferentCorruptHeadersRepairEachOther) {
  corrupt_key({a}, "first");
  corrupt_key({b}, "second");
  corrupt_key({c}, "third");
  start_nodes({a, b, c});
  wait_until([&] { return count_events("pg_object_repaired") == 3; });
  for (const std::string key : {"first", "second", "third"}) EXPECT_EQ(read_value(a, key), "value");
}

TEST_P(Corruption, S13TruncatedMembersDoNotDecideTheEndOfTheLog) {
  const DiskSnapshot intact_disk = c.get_disk().take_snapshot();
  corrupt_key({a, b, c}, "second");
  corrupt_key({a, b, c}, "second");
  start_nodes({a, b, c});
  cluster.run_for(10s);
  EXPECT_EQ(read_value(a, "third"), "unavailable");

  c.restore_disk(intact_disk);
  c.start();
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "third"), "value");
}

TEST_P(Corruption, MemberWithAGapServesItsCopyIfTheHoldersOfTheGapHaveACorruptOne) {
  corrupt_key({b, c}, "second");
  holds.hold_messages<LookupRequest>({.destination = &a});
  holds.hold_messages<CopyRequest>();
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  a.crash();
  wait_for_activation({b, c, d});
  put_value(b, "missed", "value");
  d.crash();
  a.start();
  wait_for_activation({a, b, c});

  EXPECT_EQ(read_value(a, "second"), "value");
}

TEST_P(Corruption, MemberWithAGapDoesNotServeThePredecessorOfACorruptVersion) {
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  holds.hold_messages<CopyRequest>();
  a.crash();
  wait_for_activation({b, c, d});
  put_value(b, "missed", "value");
  cluster.run_for(3s);
  crash_nodes({b, c, d}, CrashMode::PowerLoss);
  corrupt_key({b, c, d}, "missed");
  start_nodes({a, b, c, d});
  wait_for_activation({a, b, c});

  EXPECT_EQ(read_value(a, "missed"), "corrupt");
  put_value(a, "missed", "replacement");
}

TEST_P(Corruption, ReadNamesTheDownNodeThatMayHaveAnIntactCopy) {
  corrupt_key({a, b}, "second");
  holds.hold_messages<LookupRequest>({.destination = &c});
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  c.crash();
  wait_for_activation({a, b, d});
  for (SimulatedNode& node : Nodes{a, b, d}) EXPECT_EQ(read_value(node, "second"), "unavailable");
}

INSTANTIATE_TEST_SUITE_P(Segments, Corruption, testing::Values(8 * kKiB, 32 * kKiB));

}  // namespace
}  // namespace reckon::simulation
