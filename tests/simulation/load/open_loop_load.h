#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// With the tiny segments of other simulations, creating files would limit the write rate.
inline const StoreOptions kLoadStoreOptions{
    .index_kind = IndexKind::Memory, .min_segment_bytes = kMiB, .max_segment_bytes = kMiB};

// The operations that started in one interval. A failed or unfinished one has an infinite latency.
struct LoadSummary {
  size_t operation_count = 0;
  size_t failure_count = 0;
  // Counts the operations that succeeded in the interval, whenever they started.
  double successes_per_second = 0;
  Duration read_p99{};
  Duration write_p99{};
  Duration p999{};

  bool meets_steady_slo() const { return read_p99 <= 50ms && write_p99 <= 100ms && p999 <= 500ms; }
  bool meets_flap_slo() const { return read_p99 <= 100ms && write_p99 <= 500ms && p999 <= 2s; }
};

std::ostream& operator<<(std::ostream& stream, const LoadSummary& summary);

// Starts gets and puts of random keys on random clients, at times that do not depend on replies.
// All times are relative to the construction.
class OpenLoopLoad {
 public:
  // Adds `client_count` independent clients without a map or a connection.
  OpenLoopLoad(SimulatedCluster& cluster, size_t client_count, double write_fraction = 0.1,
               Role role = Role::Client);

  void start_operation();
  void run_at_rate(double operations_per_second, Duration duration);
  // Keeps `operation_count` operations in flight instead, and returns their rate.
  double measure_closed_loop_rate(size_t operation_count, Duration duration);
  // Runs until every operation has finished.
  void finish_operations();

  Duration get_time() const { return cluster_.get_time() - start_time_; }
  LoadSummary summarize_interval(Duration start_time, Duration end_time) const;
  // Returns the requests of any type that the clients have sent, for each successful operation.
  double get_sends_per_success() const;

 private:
  struct Record {
    bool is_write = false;
    Duration start_time{};
    Duration success_time = Duration::max();
  };

  SimulatedCluster& cluster_;
  const double write_fraction_;
  const Duration start_time_;
  std::vector<ClientCore*> clients_;
  std::deque<Record> records_;
  size_t finished_count_ = 0;
  size_t success_count_ = 0;
  // Shared with a frame observer, which outlives this object.
  std::shared_ptr<size_t> send_count_ = std::make_shared<size_t>();
};

// Runs until every node is up and every pg is active on its replica set with no stray copy.
// Returns how long that took, or nothing after `timeout`.
std::optional<Duration> measure_convergence_time(SimulatedCluster& cluster, Duration timeout);

}  // namespace reckon::simulation
