// The marker of a multipart upload that release 0.1 may have completed.

#include "protocol/large_object.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// A purge is due long before the collector's next scan.
class Release01Upload : public Scenario {
 protected:
  Release01Upload()
      : Scenario([](ClusterOptions& options) {
          options.node.pg.purge_interval = 1s;
          options.node.pg.upload_scan_interval = 40s;
        }) {}

  void SetUp() override {
    put_value(a, "key", "older than the marker");
    Mutation mutation = make_put("key", "");
    mutation.object = {marker_key,
                       {.kind = ObjectKind::Manifest, .tag = std::string(kMultipartTag)},
                       {},
                       encode(std::pair(std::pair(kLargeObjectFormatVersion, std::string("key")),
                                        std::pair(WallTime(), ClusterTime::max())))};
    ASSERT_EQ(run_mutation(a, mutation), "applied");
  }

  void delete_and_purge_key(const std::string& key) {
    ASSERT_EQ(run_mutation(a, make_delete(key)), "applied");
    wait_until([&] { return get_stored_version(a, key) == 0; });
  }

  bool has_marker() const { return a.get_store()->find_object(pg, marker_key).exists(); }

  const std::string marker_key =
      UploadKeys{get_key_hash(make_object_key("key")), UploadId{1}}.make_marker_key();
};

TEST_F(Release01Upload, IsClosedBeforeTheTombstoneOfItsKeyIsPurged) {
  delete_and_purge_key("key");
  EXPECT_FALSE(has_marker());
}

TEST_F(Release01Upload, StaysOpenWhileItsKeyIsUnchanged) {
  put_value(a, "other", "value");
  delete_and_purge_key("other");
  cluster.run_for(1min);
  EXPECT_TRUE(has_marker());
  delete_and_purge_key("key");
}

}  // namespace
}  // namespace reckon::simulation
