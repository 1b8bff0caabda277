#pragma once

#include "client/attempts/attempt_budget.h"
#include "client/attempts/attempt_window.h"
#include "client/attempts/datagram_path.h"
#include "client/attempts/relay_table.h"
#include "client/client_options.h"
#include "client/routing_map.h"
#include "common/event_counter.h"
#include "common/hot_key_detector.h"
#include "rpc/messenger.h"

namespace reckon {

// Totals over the logical clients of one ClientContext.
struct ClientCounters {
  uint64_t map_update_bytes = 0;
  // Full maps received by clients that already had a map.
  uint64_t full_map_fetch_count = 0;
  uint64_t monitor_request_count = 0;
  uint64_t map_poll_count = 0;
  uint64_t retry_count = 0;
  uint64_t hedge_count = 0;
  // Replies with NotPgOwner.
  uint64_t rejection_count = 0;
};

// What the logical clients of one thread share: connections and their health, windows, the budget,
// immutable maps and computed placements. No client learns of an epoch through it. Not thread-safe.
struct ClientContext {
  ClientContext(Scheduler& scheduler, Messenger& messenger, ClientCoreOptions options)
      : scheduler(scheduler), messenger(messenger), options(std::move(options)) {}
  ClientContext(const ClientContext&) = delete;

  const ClientCounters& get_counters() const { return counters; }
  AttemptWindow& get_window(Channel channel) {
    return channel == Channel::Bulk ? bulk_window : data_window;
  }
  // Without it, a late reply shows congestion rather than a fault.
  bool has_spare_capacity(MonotonicTime time) const {
    if (node_health.has_transient_loss(time)) return false;
    return data_window.has_low_queue_delay(RequestKind::Read, time) || has_broken_link(time);
  }
  // Returns whether a relay has recently reached an unreachable node without a queue delay, which
  // congestion cannot explain.
  bool has_broken_link(MonotonicTime time) const {
    return time < broken_link_expiry_time && !node_health.has_transient_loss(time);
  }
  // Records the answer of a node, through a relay, to a transmission at `send_time`.
  void record_relayed_answer(MonotonicTime send_time, MonotonicTime time) {
    if (time - send_time > options.read_target_delay / 2) return;
    broken_link_expiry_time = time + durations::kOutage;
    if (has_broken_link(time)) data_window.restore_initial_limits();
  }
  // Records any answer, direct or not, to a transmission at `send_time`. Returns whether it shows
  // spare capacity.
  bool record_answer(MonotonicTime send_time, MonotonicTime time) {
    budget.record_answer();
    // A client that has not read yet has only `hedge_delay`, which may be below its round-trip
    // time.
    const Duration timeout =
        std::max(data_window.get_timeout(RequestKind::Read, /*opens_connection=*/true),
                 options.read_target_delay / 2);
    if (!has_spare_capacity(time) || time - send_time > timeout) return false;
    node_health.record_timely_answer(send_time);
    return true;
  }
  // Closes `connection`, whose packets are lost although another path works. A firewall that has
  // dropped its state has probably dropped that of the idle bulk connection to `node` too. `node`
  // is null if it has left the map.
  void close_dead_connection(ConnectionId connection, const NodeInfo* node) {
    RECKON_COUNT_EVENT("client_dead_connection_closed");
    Transport& transport = messenger.get_transport();
    transport.close(connection);
    if (node == nullptr) return;
    const Destination server{node->id, node->address};
    if (!transport.is_connected(server, Channel::Bulk)) return;
    const ConnectionId bulk_connection = transport.connect(server, Channel::Bulk);
    if (messenger.count_pending_calls(bulk_connection) == 0) transport.close(bulk_connection);
  }
  // Returns the time that an operation needs to be worth sending after a wait in the window. A
  // client that is cut off would otherwise send every operation just before its deadline.
  Duration get_expected_latency(RequestKind kind, Channel channel, MonotonicTime time) {
    if (relays.is_cut_off(time)) return options.send_timeout;
    const AttemptWindow& window = get_window(channel);
    const Duration timeout = window.get_timeout(kind, /*opens_connection=*/false);
    // The backlog of an overload always has an operation at its deadline, which would take every
    // permit and get no reply in time.
    if (window.has_overload()) return std::max(timeout, durations::kStep);
    // Without a recent queue, the estimate may be from a fault that has ended (P9).
    return window.has_low_queue_delay(kind, time) ? 0s : timeout;
  }
  // `latency` is that of a request to a monitor, on a new connection.
  void record_round_trip(Duration latency) {
    data_window.record_round_trip(latency);
    bulk_window.record_round_trip(latency);
  }
  // A stat or a short range says nothing about the size of the next get.
  void record_read_size(size_t size_bytes, uint64_t requested_size) {
    if (requested_size > datagram::kMaxDataSize) datagrams.record_read_size(size_bytes);
    mean_read_size_bytes = (7 * mean_read_size_bytes + size_bytes) / 8;
  }
  void record_read(MonotonicTime time) {
    read_interval += (time - std::exchange(last_read_time, time) - read_interval) / 8;
  }

  Scheduler& scheduler;
  Messenger& messenger;
  const ClientCoreOptions options;

  MonitorConnection::UseCounts monitor_use_counts;
  RoutingMapCache maps;
  NodeHealth node_health{messenger.get_transport()};
  RelayTable relays{scheduler, messenger.get_transport(), node_health, monitor_use_counts,
                    options.monitor_addresses};
  DatagramPath datagrams{scheduler, messenger, node_health,
                         options.uses_datagrams ? options.max_datagram_rate : uint16_t{0}};
  HotKeyDetector hot_keys;
  AttemptWindow data_window{scheduler,
                            {.min_read_timeout = options.hedge_delay,
                             .min_mutation_timeout = options.mutation_poll_delay,
                             .read_target_delay = options.read_target_delay,
                             .mutation_target_delay = options.mutation_target_delay}};
  // Separate, because a large transfer takes much longer than a small request. Its minimum is the
  // size of one chunk, which a limit of one attempt would allow too.
  AttemptWindow bulk_window{scheduler,
                            {.min_read_timeout = options.bulk_hedge_delay,
                             .min_mutation_timeout = options.bulk_hedge_delay,
                             .read_target_delay = options.bulk_target_delay,
                             .mutation_target_delay = options.bulk_target_delay,
                             .min_size_bytes = kMaxInlineSize}};
  AttemptBudget budget{scheduler};
  // A moving mean of the time between two reads.
  Duration read_interval{};
  size_t mean_read_size_bytes = 0;
  MonotonicTime last_read_time = scheduler.get_time();
  MonotonicTime broken_link_expiry_time = MonotonicTime::min();
  ClientCounters counters;
  // Setting this makes every deadline expire.
  bool is_closed = false;
};

}  // namespace reckon
