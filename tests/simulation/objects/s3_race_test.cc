#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/s3/s3_workload.h"

namespace reckon::simulation {
namespace {

using enum S3Action;

// The random simulation runs the same workload under all faults.
void run_s3_races(double bucket_probability) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    ClusterOptions options;
    options.client.chunk_size = 100;
    CheckedCluster cluster(seed, options, /*durability_check_fraction=*/0);
    const uint64_t initial_count = get_event_counts()["simulator_s3_upload_completed"];
    const S3Workload workload(cluster, 60s, bucket_probability);
    ASSERT_TRUE(cluster.run_until([&] { return workload.is_finished(); }, 2min));
    EXPECT_GT(get_event_counts()["simulator_s3_upload_completed"], initial_count);
  }
}

TEST(S3Races, UploadsAreLinearizable) { run_s3_races(/*bucket_probability=*/0); }

TEST(S3Races, BucketsAreLinearizable) { run_s3_races(/*bucket_probability=*/1); }

// The operations follow an upload with one part, and do not overlap.
bool is_legal_sequence(std::vector<S3Operation> history) {
  history.insert(history.begin(),
                 {{CreateUpload, "id", 0, "", "", ""}, {UploadPart, "id", 1, "aa", "", ""}});
  for (size_t index = 0; index < history.size(); ++index) {
    history[index].start_time = history[index].end_time = index * 1s;
  }
  return check_bucket_history(history, /*exists_initially=*/true).has_value();
}

TEST(BucketModel, RejectsASecondClosingAndARestoredObject) {
  const S3Operation complete{CompleteUpload, "id", 1, "aa", "", ""};
  const S3Operation unknown_complete{CompleteUpload, "id", 1, "aa"};
  const S3Operation abort{AbortUpload, "id", 0, "", "", ""};
  const S3Operation remove{.action = DeleteObject, .error_code = ""};
  const S3Operation get{.error_code = "", .output = make_multipart_etag("aa")};
  EXPECT_TRUE(is_legal_sequence({complete, complete, get}));
  EXPECT_TRUE(is_legal_sequence({unknown_complete, get}));
  EXPECT_TRUE(is_legal_sequence({unknown_complete, abort}));
  EXPECT_FALSE(is_legal_sequence({complete, abort}));
  EXPECT_FALSE(is_legal_sequence({unknown_complete, abort, get}));
  EXPECT_FALSE(is_legal_sequence({complete, remove, complete, get}));
  EXPECT_FALSE(is_legal_sequence({complete, {.action = DeleteBucket, .error_code = ""}}));
}

}  // namespace
}  // namespace reckon::simulation
