#include "simulation/runtime/simulated_datagram_host.h"

#include <bit>

#include "datagram/reassembler.h"
#include "simulation/runtime/simulated_machine.h"

namespace reckon {
namespace {

using datagram::DatagramKind;

// Of IPv4 and UDP.
constexpr size_t kDatagramHeaderSize = 28;
// The IP address of an endpoint is an index into the network's datagram hosts or, with this port,
// into its resolved addresses. A datagram to the latter reaches whichever process then listens.
constexpr uint16_t kListeningPort = 7000;

UdpEndpoint make_endpoint(uint64_t index, uint16_t port) {
  return {std::bit_cast<IpAddress>(std::array<uint64_t, 2>{index}), port};
}

uint64_t get_first_word(const std::array<uint8_t, 16>& bytes) {
  return std::bit_cast<std::array<uint64_t, 2>>(bytes)[0];
}

DatagramHost::TicketKeySecret make_ticket_key(uint64_t id) {
  return std::bit_cast<DatagramHost::TicketKeySecret>(std::array<uint64_t, 4>{id});
}

}  // namespace

SimulatedDatagramHost::SimulatedDatagramHost(SimulatedProcess& process, SimulatedNetwork& network,
                                             const AccessKey& key)
    : process_(process),
      network_(network),
      events_(network.events_),
      key_(key),
      endpoint_(make_endpoint(network.datagram_hosts_.size(), 0)) {
  network.datagram_hosts_.push_back(this);
}

void SimulatedDatagramHost::resolve_address(const Address& address,
                                            Callback<std::optional<UdpEndpoint>> on_done) {
  std::vector<Address>& addresses = network_.resolved_addresses_;
  const size_t index = std::ranges::find(addresses, address) - addresses.begin();
  if (index == addresses.size()) addresses.push_back(address);
  on_done(make_endpoint(index, kListeningPort));
}

SimulatedDatagramHost* SimulatedDatagramHost::find_host(const UdpEndpoint& endpoint) const {
  const uint64_t index = get_first_word(endpoint.ip);
  if (endpoint.port != kListeningPort) return network_.datagram_hosts_.at(index);
  SimulatedTransport* const listener =
      network_.find_listener(network_.resolved_addresses_.at(index));
  return listener == nullptr ? nullptr : &listener->datagram_host_;
}

size_t SimulatedDatagramHost::get_datagram_size_limit(const IpAddress& /*destination*/) {
  return network_.options_.datagrams.size_limit;
}

void SimulatedDatagramHost::fill_random(std::span<uint8_t> output) {
  for (uint8_t& byte : output) byte = events_.get_random().draw_bits();
}

std::optional<IpAddress> SimulatedDatagramHost::find_peer_ip(ConnectionId connection) const {
  const SimulatedSocket* const socket = process_.get_transport().find_open_socket(connection);
  if (socket == nullptr) return std::nullopt;
  return socket->get_peer_transport()->datagram_host_.endpoint_.ip;
}

// Key N is issued during period N, and accepted until the end of the next one.
std::optional<DatagramHost::IssuingKey> SimulatedDatagramHost::find_issuing_key() const {
  const Duration period = network_.options_.datagrams.key_rotation_period;
  return IssuingKey{static_cast<uint64_t>(events_.get_time() / period),
                    2 * period - events_.get_time() % period};
}

const DatagramHost::TicketKeySecret* SimulatedDatagramHost::find_ticket_key(uint64_t id) const {
  if (find_issuing_key()->id - id > 1) return nullptr;
  ticket_key_ = make_ticket_key(id);
  return &ticket_key_;
}

void SimulatedDatagramHost::send_datagrams(const UdpEndpoint& destination, std::string datagrams,
                                           size_t datagram_size) {
  if (!process_.is_running()) return;
  charge_cost(datagrams.size());
  const auto message = std::make_shared<Message>(Message{destination});
  for (size_t offset = 0; offset < datagrams.size(); offset += datagram_size) {
    message->datagrams.push_back(datagrams.substr(offset, datagram_size));
  }
  decrypt_message(*message);
  const FrameAction action =
      message->sent ? network_.inspect_frame(*message->sent) : FrameAction::Deliver;
  if (action == FrameAction::Deliver) transmit_message(message);
  if (action == FrameAction::Hold) {
    network_.held_frames_.push_back(
        {*message->sent, [this, message](const Frame& /*held*/) { transmit_message(message); }});
  }
}

void SimulatedDatagramHost::decrypt_message(Message& message) {
  const datagram::Fragment first = datagram::parse_fragment(message.datagrams.front()).value();
  message.header = first.common;
  if (first.common.kind == DatagramKind::Refusal) return;
  if (first.common.kind == DatagramKind::Request &&
      first.request.ticket_key_id == datagram::kSeedKeyId) {
    message.secret = datagram::derive_seed_secret(first.request.ticket_id, key_);
  } else if (first.common.kind == DatagramKind::Request) {
    message.secret = datagram::derive_ticket_secret(make_ticket_key(first.request.ticket_key_id),
                                                    first.request.ticket_id, key_, endpoint_.ip);
  } else {
    message.secret = request_secrets_.at(first.common.request_id);
  }
  datagram::Reassembler reassembler;
  std::optional<Bytes> plaintext;
  for (const std::string& bytes : message.datagrams) {
    const datagram::Fragment fragment = datagram::parse_fragment(bytes).value();
    plaintext = reassembler.add_fragment(open_fragment(message.secret, fragment).value());
  }
  const SimulatedDatagramHost* const peer = find_host(message.destination);
  // Each exchange appears as a connection of its own.
  message.sent = {&process_.get_machine(), peer ? &peer->process_.get_machine() : nullptr,
                  get_first_word(first.common.request_id),
                  datagram::parse_message(plaintext.value()).value()};
}

void SimulatedDatagramHost::charge_cost(size_t size_bytes) const {
  if (SimulatedEventLoop* const loop = process_.get_event_loop()) {
    loop->charge_cost(loop->get_costs().get_frame_cost(size_bytes));
  }
}

std::optional<Duration> SimulatedDatagramHost::pass_link(const Packet& packet,
                                                         const SimulatedDatagramHost& peer) const {
  using enum SimulatedLink::Direction;
  SimulatedLink* const link = process_.get_machine().get_link();
  if (link == nullptr || link == peer.process_.get_machine().get_link()) return 0s;
  return link->enqueue_packet(packet.source == this ? Egress : Ingress, events_.get_time(),
                              kDatagramHeaderSize + packet.get_datagram().size());
}

void SimulatedDatagramHost::transmit_message(const std::shared_ptr<Message>& message) {
  const SimulatedDatagramOptions& options = network_.options_.datagrams;
  const SimulatedDatagramHost* const peer = find_host(message->destination);
  if (peer == nullptr) return;
  SeededRandom& random = events_.get_random();
  for (size_t index = 0; index < message->datagrams.size(); ++index) {
    const Packet packet{this, message, index};
    std::optional<Duration> delay = pass_link(packet, *peer);
    if (!delay) continue;
    *delay += network_.draw_latency();
    if (const auto* const loop = process_.get_event_loop()) *delay += loop->get_charged_time();
    if (!random.draw_bool(options.loss_probability)) schedule_arrival(packet, *delay);
    if (random.draw_bool(options.replay_probability)) {
      schedule_arrival(packet, *delay + random.draw_log_uniform_duration(options.min_replay_delay,
                                                                         options.max_replay_delay));
    }
  }
}

void SimulatedDatagramHost::schedule_arrival(const Packet& packet, Duration delay) {
  events_.schedule_event(delay, [this, packet] {
    if (auto* const peer = find_host(packet.message->destination)) peer->receive_packet(packet);
  });
}

void SimulatedDatagramHost::receive_packet(const Packet& packet) {
  const SimulatedMachine& sender = packet.source->process_.get_machine();
  const SimulatedMachine& machine = process_.get_machine();
  const bool is_request = packet.message->header.kind == DatagramKind::Request;
  if (!network_.is_reachable(sender, machine) ||
      (is_request ? network_.is_port_blocked(sender, machine)
                  : network_.is_port_blocked(machine, sender))) {
    return;
  }
  if (const std::optional<Duration> delay = pass_link(packet, *packet.source)) {
    events_.schedule_event(*delay, [this, packet] { schedule_read(packet); });
  }
}

void SimulatedDatagramHost::schedule_read(const Packet& packet) {
  SimulatedEventLoop* const loop = process_.get_event_loop();
  if (loop == nullptr) return deliver_packet(packet);
  loop->add_event(SimulatedEventLoop::Phase::NormalRead, [this, loop, packet] {
    loop->charge_cost(loop->get_costs().read_cost);
    deliver_packet(packet);
  });
}

void SimulatedDatagramHost::deliver_packet(const Packet& packet) {
  if (!process_.is_running() || !receiver_) return;
  if (process_.is_paused())
    return process_.run_after_pause([this, packet] { schedule_read(packet); });
  charge_cost(packet.get_datagram().size());
  Message& message = *packet.message;
  if (message.header.kind == DatagramKind::Request) {
    request_secrets_[message.header.request_id] = message.secret;
  }
  message.delivered_indexes.insert(packet.index);
  if (message.sent && message.delivered_indexes.size() == message.datagrams.size()) {
    for (const auto& observer : network_.delivery_observers_) observer(*message.sent);
    message.sent.reset();
  }
  EventQueue::set_log_source(process_.get_machine().get_name());
  receiver_(packet.source->endpoint_, packet.get_datagram());
}

}  // namespace reckon
