#include "client/multipart.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

using UploadCreationTest = ObjectClusterTest;

TEST_F(UploadCreationTest, LostReplyLeavesTheOutcomeUnknown) {
  auto& creator = cluster.add_client();
  RequestRouter& creator_router = creator.get_core().get_router();
  ASSERT_TRUE(cluster.wait_for(create_upload(creator_router, {kPool, kKey}, {})));
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    return sent.destination == &creator.get_machine() ? FrameAction::Drop : FrameAction::Deliver;
  });
  EXPECT_EQ(get_outcome(cluster.wait_for(create_upload(creator_router, {kPool, kKey}, {}))),
            "outcome_unknown");
  cluster.get_network().set_frame_filter(nullptr);
  EXPECT_EQ(cluster.wait_for(list_uploads(router, kPool, "", 10s)).value().size(), 2);
}

}  // namespace
}  // namespace reckon::simulation
