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
  Duration longest_success{};

  bool meets_steady_slo() const { return read_p99 <= 50ms && write_p99 <= 100ms && p999 <= 500ms; }
  bool meets_flap_slo() const { return read_p99 <= 100ms && write_p99 <= 500ms && p999 <= 2s; }
};

std::string format_latency(Duration latency);
std::ostream& operator<<(std::ostream& stream, const LoadSummary& summary);

// Starts gets and puts of random keys on random clients, at times that do not depend on replies.
// All times are relative to the construction, or to the end of the preload.
class OpenLoopLoad {
 public:
  // Adds `client_count` independent clients without a map or a connection.
  OpenLoopLoad(SimulatedCluster& cluster, size_t client_count, double write_fraction = 0.1,
               Role role = Role::Client);

  // Writes `key_count` objects. All later operations use these keys and this size.
  void preload_objects(uint64_t key_count, size_t object_size);
  // Later operations draw from `key_count` keys, which need not exist.
  void set_key_count(uint64_t key_count) { key_count_ = key_count; }
  // As in the workload `video`, later reads and a fifth of the writes draw their keys from a Zipf
  // distribution. `exponent` is below 1.
  void set_zipf_exponent(double exponent) { zipf_exponent_ = exponent; }
  // From now on, new clients replace random ones, which exit when their operations have finished.
  void start_replacing_clients(Duration mean_lifetime);

  void start_operation();
  void run_at_rate(double operations_per_second, Duration duration);
  // Keeps `operation_count` operations in flight instead, and returns their rate.
  double measure_closed_loop_rate(size_t operation_count, Duration duration);
  // Runs until every operation has finished.
  void finish_operations();

  Duration get_time() const { return cluster_.get_time() - start_time_; }
  LoadSummary summarize_interval(Duration start_time, Duration end_time) const;
  size_t get_success_count() const { return success_count_; }
  // Returns the requests of any type that the clients have sent, after the SeedRequest with which
  // each one starts.
  size_t get_send_count() const { return *send_count_; }
  double get_sends_per_success() const;

 private:
  struct Record {
    bool is_write = false;
    Duration start_time{};
    Duration success_time = Duration::max();
  };

  struct Client {
    SimulatedProcess& process;
    ClientCore& core;
    size_t pending_count = 0;
    bool is_replaced = false;
  };

  std::shared_ptr<Client> add_client();
  void exit_if_finished(const Client& client);
  uint64_t draw_key(bool is_write);

  SimulatedCluster& cluster_;
  const double write_fraction_;
  const Role role_;
  Duration start_time_;
  uint64_t key_count_ = 100'000;
  double zipf_exponent_ = 0;
  size_t object_size_ = 256;
  std::vector<std::shared_ptr<Client>> clients_;
  std::deque<Record> records_;
  size_t finished_count_ = 0;
  size_t success_count_ = 0;
  // Shared with a frame observer, which outlives this object.
  std::shared_ptr<size_t> send_count_ = std::make_shared<size_t>();
  LifetimeGuard guard_;
};

// Runs until every node is up and every pg is active on its replica set with no stray copy.
// Returns how long that took, or nothing after `timeout`.
std::optional<Duration> measure_convergence_time(SimulatedCluster& cluster, Duration timeout);

}  // namespace reckon::simulation
