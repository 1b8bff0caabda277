#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "net/transport_options.h"
#include "runtime/transport.h"
#include "simulation/runtime/event_queue.h"

namespace reckon {

class SimulatedDatagramHost;
class SimulatedMachine;
class SimulatedTransport;

// The defaults are those of the production sockets on Linux.
struct SimulatedTcpOptions {
  size_t max_segment_size = 8900;
  Duration connect_timeout = TlsTransportOptions().connect_timeout;
  Duration dead_peer_timeout = TlsTransportOptions().dead_peer_timeout;
  // TCP_THIN_LINEAR_TIMEOUTS: with under four segments in flight, this many retransmissions do not
  // double the timeout.
  int linear_retransmission_count = 6;

  // A test that scales down the load and the links must scale down the servers' other traffic too,
  // such as heartbeats and peering. This multiplies the link time of each packet between two
  // servers, unless the connection is on Channel::Relayed or its latest frame satisfies
  // `is_load_frame`.
  double background_packet_weight = 1;
  bool (*is_load_frame)(const Frame&) = [](const Frame&) { return false; };
};

// Probabilities are per datagram. A stall delays only one datagram, and so reorders them.
struct SimulatedDatagramOptions {
  size_t size_limit = SimulatedTcpOptions().max_segment_size;
  // 1 is a firewall that blocks UDP.
  double loss_probability = 0;
  // The copy arrives even if the original is lost, and may reach a later process.
  double replay_probability = 0;
  Duration min_replay_delay = 100us;
  Duration max_replay_delay = 20s;
  Duration key_rotation_period = TlsTransportOptions().ticket_key_lifetime / 2;
};

// May be changed at any time. Probabilities are per frame.
struct SimulatedNetworkOptions {
  Duration min_latency = 50us;
  Duration max_latency = 500us;
  // Added to the latency of each frame on Channel::Bulk.
  Duration bulk_latency{};
  // A stall, as after packet loss, delays a frame and those behind it on its connection.
  double stall_probability = 0;
  Duration max_stall = 300ms;
  // A reset closes the connection and loses some of the frames in flight.
  double reset_probability = 0;
  // Applies between two listening processes, except on Channel::Relayed, which carries clients'
  // calls. The copy arrives up to `max_stall` later.
  double duplicate_probability = 0;
  SimulatedDatagramOptions datagrams;

  // If set, new connections exchange packets, which use the machines' SimulatedLinks. Otherwise
  // each frame is delivered whole, and a link has no limit.
  std::optional<SimulatedTcpOptions> tcp;
  // Without `tcp`, a connection that cannot reach its peer retries at this interval until a
  // timeout.
  Duration retransmit_interval = 50ms;
  Duration connect_timeout = 2s;
  Duration retransmit_timeout = 10s;

  // These apply to processes that use CPU time. A connection fails if its handshake takes longer.
  Duration handshake_timeout = 10s;
  // A listener with this many waiting handshakes ignores further connection attempts.
  size_t listen_backlog = 4096;
  // A connection with more unread frames than this is reset.
  size_t max_unread_frame_count = 65536;
};

struct SentFrame {
  SimulatedMachine* source;
  // Null if no process has ever listened on the address.
  SimulatedMachine* destination;
  // Unique in the simulation, and the same in both directions.
  uint64_t connection_number;
  Frame frame;
};

// Later frames on the connection overtake a dropped or held frame.
enum class FrameAction : uint8_t { Deliver, Drop, Hold };

// The links between machines, and the faults on them.
class SimulatedNetwork {
 public:
  using FrameFilter = std::function<FrameAction(const SentFrame&)>;
  using FrameObserver = std::function<void(const SentFrame&)>;
  using Machines = std::vector<const SimulatedMachine*>;

  explicit SimulatedNetwork(EventQueue& events) : events_(events) {}

  SimulatedNetworkOptions& get_options() { return options_; }

  // Frames on a blocked link wait, as in TCP, until it heals or their connection times out.
  // block_link() affects one direction; the other calls affect both.
  void block_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  void unblock_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  // Blocks the connections that `source` opens to `listener`, but not those that `listener` opens.
  void block_port(const SimulatedMachine& source, const SimulatedMachine& listener) {
    if (&source != &listener) blocked_ports_.emplace(&source, &listener);
  }
  void partition_machines(const Machines& first_side, const Machines& second_side);
  void isolate_machine(const SimulatedMachine& machine) { isolated_machines_.insert(&machine); }
  void rejoin_machine(const SimulatedMachine& machine) { isolated_machines_.erase(&machine); }
  void heal_partitions();
  // No partition affects the links of `machine`.
  void exempt_machine(const SimulatedMachine& machine) { exempt_machine_ = &machine; }
  bool is_reachable(const SimulatedMachine& source, const SimulatedMachine& destination) const;
  bool is_port_blocked(const SimulatedMachine& source, const SimulatedMachine& listener) const {
    return blocked_ports_.contains(std::pair(&source, &listener));
  }

  // Counts every connection attempt so far.
  uint64_t get_connection_count() const { return last_connection_number_; }

  // New connections to `address` reach the listener on `target`, as with a wrong forwarding rule.
  // A `target` equal to `address` ends the fault.
  void forward_address(const Address& address, const Address& target) {
    forwarded_addresses_[address] = target;
  }

  // Observers and then the filter see each frame inside Transport::send().
  void add_frame_observer(FrameObserver observer) { observers_.push_back(std::move(observer)); }
  // `observer` sees each frame directly before its receiver does.
  void add_delivery_observer(FrameObserver observer) {
    delivery_observers_.push_back(std::move(observer));
  }
  // A null `filter` delivers every frame.
  void set_frame_filter(FrameFilter filter) { filter_ = std::move(filter); }
  size_t get_held_frame_count() const { return held_frames_.size(); }
  // Sends the held frames that satisfy `predicate`, or all if it is null, in their original order.
  void release_held_frames(const std::function<bool(const SentFrame&)>& predicate = nullptr);

 private:
  friend class SimulatedTransport;
  friend class SimulatedDatagramHost;
  friend class SimulatedSocket;
  friend class FrameSocket;
  friend class TcpSocket;
  friend class TcpEndpoint;

  struct HeldFrame {
    SentFrame sent;
    Callback<Frame> transmit;
  };

  FrameAction inspect_frame(const SentFrame& sent);
  Duration draw_latency();
  // Returns the transport that last listened on `address`, even if it has stopped, or null.
  SimulatedTransport* find_listener(const Address& address) const;

  EventQueue& events_;
  SimulatedNetworkOptions options_;
  uint64_t last_connection_number_ = 0;
  absl::flat_hash_map<Address, SimulatedTransport*> listeners_;
  absl::flat_hash_map<Address, Address> forwarded_addresses_;
  std::vector<SimulatedDatagramHost*> datagram_hosts_;
  std::vector<Address> resolved_addresses_;
  absl::flat_hash_set<std::pair<const SimulatedMachine*, const SimulatedMachine*>> blocked_links_;
  absl::flat_hash_set<std::pair<const SimulatedMachine*, const SimulatedMachine*>> blocked_ports_;
  absl::flat_hash_set<const SimulatedMachine*> isolated_machines_;
  const SimulatedMachine* exempt_machine_ = nullptr;
  std::vector<FrameObserver> observers_;
  std::vector<FrameObserver> delivery_observers_;
  FrameFilter filter_;
  std::vector<HeldFrame> held_frames_;
};

}  // namespace reckon
