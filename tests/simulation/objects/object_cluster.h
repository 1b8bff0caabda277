#pragma once

#include <gtest/gtest.h>

#include "client/stream_writer.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/runtime/outcome_name.h"

namespace reckon::simulation {

// A cluster and one client, with tiny chunks and short upload lifetimes.
class ObjectClusterTest : public testing::Test {
 protected:
  static constexpr const char* kPool = "default";
  static constexpr const char* kKey = "film";
  static constexpr size_t kChunkSize = 100;
  static constexpr Duration kGracePeriod = 2s;
  static constexpr Duration kScanInterval = 20s;
  static constexpr ClusterTime::duration kStreamLifetime{10};
  static constexpr ClusterTime::duration kMultipartLifetime{120};

  explicit ObjectClusterTest(uint64_t seed = 1, uint32_t node_count = ClusterOptions().node_count,
                             std::optional<CodingChange> coding = std::nullopt);

  std::string generate_data(size_t size);

  Future<Result<Version>> start_put(const std::string& key, const std::string& data,
                                    const PutOptions& options = {});
  Result<Version> put_data(const std::string& key, const std::string& data,
                           const PutOptions& options = {});
  Result<Version> remove_key(const std::string& key);
  Result<Object> get_object(const std::string& key, const GetOptions& options = {});
  // Returns the content, or the name of the error.
  std::string get_data(const std::string& key, const GetOptions& options = {});
  Result<void> write_data(StreamWriter& writer, const std::string& data);

  SimulatedNode& get_primary() {
    return cluster.get_node(cluster.get_replica_set(cluster.locate_key(kKey)).front());
  }
  // Counts the chunks and part records of kKey's pg on its primary.
  size_t count_chunks();

  CheckedCluster cluster;
  ClientCore& client = cluster.add_client().get_core();
  RequestRouter& router = client.get_router();
};

}  // namespace reckon::simulation
