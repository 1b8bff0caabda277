#include "simulation/load/open_loop_load.h"

#include <ostream>

#include "simulation/checks/convergence.h"

namespace reckon::simulation {
namespace {

Duration compute_quantile(std::vector<Duration> latencies, double fraction) {
  if (latencies.empty()) return 0s;
  std::ranges::sort(latencies);
  return latencies[static_cast<size_t>(fraction * static_cast<double>(latencies.size()))];
}

}  // namespace

std::string format_latency(Duration latency) {
  return latency > 1h ? "failed" : fmt::format("{}ms", latency / 1ms);
}

std::ostream& operator<<(std::ostream& stream, const LoadSummary& summary) {
  return stream << fmt::format(
             "operations={} failures={} successes_per_second={:.0f} read_p99={} write_p99={} "
             "p999={}",
             summary.operation_count, summary.failure_count, summary.successes_per_second,
             format_latency(summary.read_p99), format_latency(summary.write_p99),
             format_latency(summary.p999));
}

OpenLoopLoad::OpenLoopLoad(SimulatedCluster& cluster, size_t client_count, double write_fraction,
                           Role role)
    : cluster_(cluster),
      write_fraction_(write_fraction),
      role_(role),
      start_time_(cluster.get_time()) {
  while (clients_.size() < client_count) clients_.push_back(add_client());
  cluster.get_network().add_frame_observer([send_count = send_count_](const SentFrame& sent) {
    if (sent.source->get_name().starts_with("client")) ++*send_count;
  });
}

std::shared_ptr<OpenLoopLoad::Client> OpenLoopLoad::add_client() {
  if (role_ == Role::Client) {
    const SimulatedClient& client = cluster_.add_client();
    return std::make_shared<Client>(Client{client.get_process(), client.get_core()});
  }
  SimulatedProcess& process = cluster_.add_machine("client").start_process(make_test_key(role_));
  auto& context = process.create_object<ClientContext>(process, process.get_messenger(),
                                                       cluster_.get_options().client);
  return std::make_shared<Client>(Client{process, process.create_object<ClientCore>(context)});
}

void OpenLoopLoad::exit_if_finished(const Client& client) {
  if (client.is_replaced && client.pending_count == 0)
    client.process.crash_from_callback(CrashMode::Kill);
}

void OpenLoopLoad::preload_objects(uint64_t key_count, size_t object_size) {
  key_count_ = key_count;
  object_size_ = object_size;
  const std::shared_ptr<Client> client = add_client();
  const Bytes data = Bytes::from_string(std::string(object_size, 'x'));
  for (uint64_t key = 1; key <= key_count; ++key) {
    const Future<Result<Version>> version;
    client->core.put(cluster_.get_options().pool.name, fmt::to_string(key), data, {},
                     version.get_callback());
    RECKON_ASSERT(cluster_.wait_for(version), "cannot preload key {}", key);
  }
  client->process.crash(CrashMode::Kill);
  *send_count_ = 0;
  start_time_ = cluster_.get_time();
}

void OpenLoopLoad::start_replacing_clients(Duration mean_lifetime) {
  const Duration delay =
      cluster_.get_random().draw_exponential_duration(mean_lifetime / clients_.size());
  cluster_.schedule_event(delay, guard_.bind([this, mean_lifetime] {
    const size_t index = cluster_.get_random().draw_integer(0, clients_.size() - 1);
    clients_[index]->is_replaced = true;
    exit_if_finished(*std::exchange(clients_[index], add_client()));
    start_replacing_clients(mean_lifetime);
  }));
}

void OpenLoopLoad::run_at_rate(double operations_per_second, Duration duration) {
  const auto max_interval = std::chrono::duration_cast<Duration>(2s / operations_per_second);
  for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
    start_operation();
    cluster_.run_for(
        std::min(cluster_.get_random().draw_duration(0s, max_interval), end_time - get_time()));
  }
}

double OpenLoopLoad::measure_closed_loop_rate(size_t operation_count, Duration duration) {
  cluster_.run_until(
      [&] {
        while (records_.size() - finished_count_ < operation_count) start_operation();
        return false;
      },
      duration);
  return summarize_interval(get_time() - duration, get_time()).successes_per_second;
}

void OpenLoopLoad::finish_operations() {
  const bool have_finished =
      cluster_.run_until([this] { return finished_count_ == records_.size(); });
  RECKON_ASSERT(have_finished, "an operation has outlasted its timeout");
}

uint64_t OpenLoopLoad::draw_key(bool is_write) {
  SeededRandom& random = cluster_.get_random();
  const uint64_t uniform_key = random.draw_integer(1, key_count_);
  if (zipf_exponent_ == 0 || (is_write && random.draw_bool(0.8))) return uniform_key;
  // Inverts the integral of x^-zipf_exponent_ from 0.5 to key_count_ + 0.5.
  const auto count = static_cast<double>(key_count_);
  const double power = 1 - zipf_exponent_;
  const double area = std::lerp(std::pow(0.5, power), std::pow(count + 0.5, power),
                                (static_cast<double>(uniform_key) - 0.5) / count);
  return std::llround(std::pow(area, 1 / power));
}

void OpenLoopLoad::start_operation() {
  SeededRandom& random = cluster_.get_random();
  Record& record = records_.emplace_back(Record{random.draw_bool(write_fraction_), get_time()});
  const std::shared_ptr<Client> client = random.draw_element(clients_);
  ++client->pending_count;
  const auto on_done = [this, &record, client](const auto& result) {
    ++finished_count_;
    --client->pending_count;
    exit_if_finished(*client);
    if (!result && result.error().code != ErrorCode::NotFound) return;
    ++success_count_;
    record.success_time = get_time();
  };
  const std::string& pool = cluster_.get_options().pool.name;
  const std::string key = fmt::to_string(draw_key(record.is_write));
  if (!record.is_write) return client->core.get(pool, key, {}, on_done);
  client->core.put(pool, key, Bytes::from_string(std::string(object_size_, 'x')), {}, on_done);
}

LoadSummary OpenLoopLoad::summarize_interval(Duration start_time, Duration end_time) const {
  const auto is_in_interval = [&](Duration time) { return time >= start_time && time < end_time; };
  LoadSummary summary;
  std::vector<Duration> read_latencies;
  std::vector<Duration> write_latencies;
  std::vector<Duration> latencies;
  for (const Record& record : records_) {
    if (is_in_interval(record.success_time))
      summary.successes_per_second += 1.0s / (end_time - start_time);
    if (!is_in_interval(record.start_time)) continue;
    latencies.push_back(record.success_time - record.start_time);
    if (record.success_time == Duration::max()) {
      ++summary.failure_count;
    } else {
      summary.longest_success = std::max(summary.longest_success, latencies.back());
    }
    (record.is_write ? write_latencies : read_latencies).push_back(latencies.back());
  }
  summary.operation_count = latencies.size();
  summary.read_p99 = compute_quantile(std::move(read_latencies), 0.99);
  summary.write_p99 = compute_quantile(std::move(write_latencies), 0.99);
  summary.p999 = compute_quantile(std::move(latencies), 0.999);
  return summary;
}

double OpenLoopLoad::get_sends_per_success() const {
  return static_cast<double>(*send_count_) / static_cast<double>(success_count_);
}

std::optional<Duration> measure_convergence_time(SimulatedCluster& cluster, Duration timeout) {
  const Duration start_time = cluster.get_time();
  while (!check_convergence(cluster)) {
    if (cluster.get_time() - start_time >= timeout) return std::nullopt;
    cluster.run_for(500ms);
  }
  return cluster.get_time() - start_time;
}

}  // namespace reckon::simulation
