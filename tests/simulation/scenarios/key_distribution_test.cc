// The bytes that the monitors send to the storage nodes for a large set of access keys.

#include <gtest/gtest.h>

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

class KeyDistribution : public testing::Test {
 protected:
  KeyDistribution() {
    for (int index = 0; index < 200; ++index) key_set_bytes_ += get_encoded_size(create_key(index));
    cluster_.get_network().add_frame_observer([this](const SentFrame& sent) {
      if (sent.frame.type == HeartbeatRequest::kType && sent.frame.kind == FrameKind::Reply) {
        reply_bytes_ += sent.frame.body.size();
      }
    });
  }

  AccessKey create_key(int index) {
    AccessKey key = make_test_key(Role::Client);
    key.name = fmt::format("key{}", index);
    for (int pool = 0; pool < 60; ++pool)
      key.pool_rights.push_back({fmt::format("pool{:050}", pool), true});
    EXPECT_TRUE(cluster_.wait_for(cluster_.call_admin(CreateKeyRequest{key})));
    return key;
  }

  size_t count_accepting_nodes(const AccessKey& key) {
    Messenger& messenger = cluster_.add_machine("caller").start_process(key).get_messenger();
    return std::ranges::count_if(cluster_.get_nodes(), [&](const SimulatedNode& node) {
      return cluster_.wait_for(messenger.call(node.get_destination(), GetMapRequest{}, {}))
          .has_value();
    });
  }

  size_t key_set_bytes_ = 0;
  size_t reply_bytes_ = 0;
  CheckedCluster cluster_{1, {.node_count = 90}};
};

TEST_F(KeyDistribution, ChangeSendsOnlyTheChangedKey) {
  const AccessKey key = create_key(200);
  EXPECT_EQ(count_accepting_nodes(key), 90);
  ASSERT_TRUE(cluster_.wait_for(cluster_.call_admin(RevokeKeyRequest{key.name})));
  EXPECT_EQ(count_accepting_nodes(key), 0);
  EXPECT_LT(reply_bytes_, key_set_bytes_);
}

TEST_F(KeyDistribution, StartingNodesGetTheKeysAtALimitedRate) {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash();
    node.start();
  }
  cluster_.run_for(200ms);
  EXPECT_LT(reply_bytes_, 60 * key_set_bytes_);
  cluster_.run_for(3s);
  EXPECT_EQ(count_accepting_nodes(make_test_key(Role::Client)), 90);
}

}  // namespace
}  // namespace reckon::simulation
