#pragma once

#include "simulation/s3/bucket_model.h"
#include "simulation/s3/simulated_gateway.h"

namespace reckon::simulation {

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
  const std::set<std::string>& get_upload_ids() const { return upload_ids_; }
  // Aborts the open uploads of the permanent bucket, none of which may be among `closed_ids`.
  static Result<void> abort_uploads(SimulatedCluster& cluster, SimulatedClient& client,
                                    const std::set<std::string>& closed_ids);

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
  // Of the uploads that were acknowledged, or were stored before the listing of the leftovers.
  std::set<std::string> upload_ids_;
  LifetimeGuard guard_;
  TaskScope tasks_;
};

}  // namespace reckon::simulation
