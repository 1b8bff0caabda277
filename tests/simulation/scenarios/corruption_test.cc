#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class Corruption : public Scenario {
 protected:
  // The segments are large enough that compaction moves no record.
  Corruption()
      : Scenario([](ClusterOptions& options) { options.store.min_segment_bytes = 32 * kKiB; }) {}

  // Stops a, b and c after three acknowledged puts.
  void SetUp() override {
    for (const std::string key : {"first", "second", "third"}) put_value(a, key, "value");
    cluster.run_for(3s);
    crash_nodes({a, b, c}, CrashMode::PowerLoss);
  }

  // The first call corrupts the header of the record of `key`, and the second one its summary.
  static void corrupt_key(const Nodes& nodes, const std::string& key) {
    for (SimulatedNode& node : nodes) {
      const DiskSnapshot files = node.get_disk().take_snapshot();
      const auto file = std::ranges::find_if(files, [&](const auto& candidate) {
        return candidate.first.starts_with("segment-") &&
               candidate.second.find(key) != std::string::npos;
      });
      ASSERT_TRUE(file != files.end());
      node.corrupt_disk(file->first, file->second.find(key));
    }
  }
};

TEST_F(Corruption, S13HeaderThatIsCorruptOnEveryMemberLosesNoOtherWrite) {
  corrupt_key({a, b, c}, "second");
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "second"), "corrupt");
  EXPECT_EQ(read_value(a, "third"), "value");
  put_value(a, "second", "replacement");
}

TEST_F(Corruption, S13MembersWithDifferentCorruptHeadersRepairEachOther) {
  corrupt_key({a}, "first");
  corrupt_key({b}, "second");
  corrupt_key({c}, "third");
  start_nodes({a, b, c});
  wait_until([&] { return count_events("pg_object_repaired") == 3; });
  for (const std::string key : {"first", "second", "third"}) EXPECT_EQ(read_value(a, key), "value");
}

TEST_F(Corruption, S13TruncatedMembersDoNotDecideTheEndOfTheLog) {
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

TEST_F(Corruption, MemberWithAGapServesItsCopyIfTheHoldersOfTheGapHaveACorruptOne) {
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

TEST_F(Corruption, MemberWithAGapDoesNotServeThePredecessorOfACorruptVersion) {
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

}  // namespace
}  // namespace reckon::simulation
