#include "simulation/load/flap_simulator/copy_meter.h"

namespace reckon::simulation {

CopyMeter::CopyMeter(SimulatedCluster& cluster) : cluster_(cluster) {
  sample_nodes();
  for (auto& [id, receiver] : receivers_) receiver.copied_bytes = 0;
}

void CopyMeter::sample_nodes() {
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    Receiver& receiver = receivers_[node.get_id()];
    // The total restarts with the process.
    const uint64_t total = node.is_running() ? node.get_store()->get_statistics().copied_bytes : 0;
    const uint64_t previous_total = std::exchange(receiver.last_total_bytes, total);
    if (total <= previous_total) continue;
    receiver.copied_bytes += total - previous_total;
    receiver.finish_time = cluster_.get_time() - start_time_;
  }
  cluster_.schedule_event(50ms, guard_.bind([this] { sample_nodes(); }));
}

std::string CopyMeter::format_summary(double link_bytes_per_second) const {
  std::vector<Duration> finish_times;
  double total_bytes = 0;
  double max_bytes = 0;
  for (const auto& [id, receiver] : receivers_) {
    if (receiver.copied_bytes == 0) continue;
    finish_times.push_back(receiver.finish_time);
    total_bytes += receiver.copied_bytes;
    max_bytes = std::max<double>(max_bytes, receiver.copied_bytes);
  }
  if (finish_times.empty()) return "copied_mib=0";
  std::ranges::sort(finish_times);
  const size_t count = finish_times.size();
  std::string text =
      fmt::format("copied_mib={:.1f} receivers={} half={:.2f}s ninety_percent={:.2f}s last={:.2f}s",
                  total_bytes / kMiB, count, finish_times[count / 2] / 1.0s,
                  finish_times[count * 9 / 10] / 1.0s, finish_times.back() / 1.0s);
  if (link_bytes_per_second <= 0) return text;
  return fmt::format("{} mean_share_on_link={:.2f}s largest_share_on_link={:.2f}s", text,
                     total_bytes / count / link_bytes_per_second,
                     max_bytes / link_bytes_per_second);
}

}  // namespace reckon::simulation
