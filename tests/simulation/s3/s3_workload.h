#pragma once

#include "simulation/s3/bucket_model.h"
#include "simulation/s3/simulated_gateway.h"

namespace reckon::simulation {

// Determines which uploads a listing of the permanent bucket may have.
struct UploadRecord {
  // Acknowledged, or attributed to a creation with an unknown outcome.
  std::set<std::string> created_ids;
  // One key for each creation with an unknown outcome that no upload is attributed to.
  std::multiset<std::string> unknown_creation_keys;
  // Acknowledged or stored before a listing whose uploads were then aborted.
  std::set<std::string> closed_ids;
};

// Races the life cycles of buckets, uploads and objects through two gateways that sometimes crash.
// It runs in short rounds, each on a new key, and aborts unless a round is linearizable.
class S3Workload {
 public:
  // A round creates and deletes its own bucket with `bucket_probability`, and otherwise uses a
  // permanent one.
  S3Workload(SimulatedCluster& cluster, Duration duration, double bucket_probability);

  bool is_finished() const { return tasks_.get_task_count() == 0; }
  // Deletes the buckets and aborts the uploads that the finished workload has left.
  Result<void> remove_leftovers();
  const UploadRecord& get_upload_record() const { return uploads_; }
  // Aborts the open uploads of the permanent bucket, each of which `record` must explain.
  static Result<void> abort_uploads(SimulatedCluster& cluster, SimulatedClient& client,
                                    UploadRecord& record);

 private:
  struct Round {
    std::string bucket;
    std::string key;
    std::vector<S3Action> actions;
    std::vector<S3Operation> history;
  };

  Task<void> run_rounds(double bucket_probability);
  Task<std::monostate> run_session(Round* round);
  Task<void> run_operation(Round& round, S3Action action);
  // Completes `operation` with arguments from recent ones, so that they conflict.
  void draw_arguments(const Round& round, S3Operation& operation);

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  SimulatedClient& cleanup_client_;
  const double crash_probability_;
  Duration end_time_{};
  std::deque<SimulatedGateway> gateways_;
  UploadRecord uploads_;
  // Those that a store had before any listing of the leftovers.
  std::set<std::string> stored_upload_ids_;
  LifetimeGuard guard_;
  TaskScope tasks_;
};

}  // namespace reckon::simulation
