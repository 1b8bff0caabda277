#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/units.h"

namespace reckon {

// Each limit applies to each direction. May be changed at any time.
struct SimulatedLinkOptions {
  double packets_per_second = 30'000;
  double bytes_per_second = 400e6;
  // A packet that would wait longer is dropped.
  Duration max_queue_delay = 300ms;
  // As in a token bucket, an idle link passes this much transmission time without a delay.
  Duration burst_duration{};
  // A link that is down drops every packet.
  bool is_up = true;
};

// The network interface of one or more machines, with a drop-tail queue in each direction. Packets
// between machines that share it bypass it, as those between the processes of one host do.
class SimulatedLink {
 public:
  enum class Direction : uint8_t { Egress, Ingress };

  struct Counters {
    // Both are weighted as in enqueue_packet().
    double packet_count = 0;
    double drop_count = 0;
  };

  explicit SimulatedLink(SimulatedLinkOptions options) : options_(options) {}

  SimulatedLinkOptions& get_options() { return options_; }
  // Returns the totals of both directions.
  const Counters& get_counters() const { return counters_; }

  // Returns the delay from `time` until the packet leaves the queue, or nothing if it is dropped.
  // `weight` multiplies its transmission time.
  std::optional<Duration> enqueue_packet(Direction direction, Duration time, size_t size_bytes,
                                         double weight = 1) {
    Duration& idle_time = idle_times_.at(static_cast<size_t>(direction));
    counters_.packet_count += weight;
    if (!options_.is_up || idle_time - time > options_.max_queue_delay) {
      counters_.drop_count += weight;
      return std::nullopt;
    }
    const double seconds = std::max(1 / options_.packets_per_second,
                                    static_cast<double>(size_bytes) / options_.bytes_per_second);
    idle_time = std::max(idle_time, time - options_.burst_duration) +
                std::chrono::round<Duration>(weight * seconds * 1s);
    return std::max<Duration>(idle_time - time, 0s);
  }

 private:
  SimulatedLinkOptions options_;
  // When the queue of each direction becomes empty.
  std::array<Duration, 2> idle_times_{};
  Counters counters_;
};

}  // namespace reckon
