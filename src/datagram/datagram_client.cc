#include "datagram/datagram_client.h"

#include "common/event_counter.h"

namespace reckon::datagram {
namespace {

constexpr Duration kTicketRequestInterval = 1s;
// Exceeds the transport's timeouts, so that no call abandons a handshake that may yet complete.
constexpr Duration kTicketCallTimeout = 15s;
// Keeps an expiry time from overflowing.
constexpr Duration kMaxTicketLifetime = 24h;

}  // namespace

DatagramClient::DatagramClient(Scheduler& scheduler, Messenger& messenger)
    : scheduler_(scheduler),
      messenger_(messenger),
      host_(messenger.get_transport().get_datagram_host()) {
  host_.set_receiver([this](const UdpEndpoint& /*source*/, std::string_view datagram) {
    handle_datagram(datagram);
  });
}

DatagramClient::~DatagramClient() {
  host_.set_receiver(nullptr);
  for (const auto& [request_id, call] : calls_) scheduler_.cancel_timer(call.timer);
}

void DatagramClient::request_ticket(const Destination& server) {
  next_ticket_request_time_ = scheduler_.get_time() + kTicketRequestInterval;
  messenger_.call(server, TicketRequest{}, {kTicketCallTimeout},
                  guard_.bind([this](const Result<TicketRequest::Reply>& reply) {
                    if (reply) store_ticket(*reply);
                  }));
}

void DatagramClient::store_ticket(const TicketRequest::Reply& reply) {
  RECKON_COUNT_EVENT("datagram_ticket_received");
  // The tickets of all clients would otherwise expire together, with their ticket key.
  const auto percentage = static_cast<int>(50 + scheduler_.generate_random() % 40);
  const Duration lifetime =
      std::clamp<Duration>(reply.lifetime, 0s, kMaxTicketLifetime) / 100 * percentage;
  Ticket ticket{.key_id = reply.ticket_key_id,
                .key_name = reply.key_name,
                .expiry_time = scheduler_.get_time() + lifetime};
  std::ranges::copy(reply.ticket_id.view(), ticket.id.begin());
  std::ranges::copy(reply.secret.view(), ticket.secret.bytes.begin());
  ticket_ = std::make_shared<const Ticket>(std::move(ticket));
  was_refused_ = false;
}

void DatagramClient::request_seeds(const Address& server, Callback<SeedRequest::Reply> on_seeds) {
  const AccessKey& key = host_.get_access_key();
  Ticket ticket{.key_id = kSeedKeyId, .key_name = key.name};
  host_.fill_random(ticket.id);
  ticket.secret = derive_seed_secret(ticket.id, key);
  start_call(std::make_shared<const Ticket>(std::move(ticket)), {.address = server},
             build_frame(FrameKind::Request, SeedRequest::kType, 0, SeedRequest{}),
             kTicketCallTimeout,
             [on_seeds = std::move(on_seeds)](const Result<Bytes>& body) mutable {
               if (!body) return;
               Result<SeedRequest::Reply> reply = decode<SeedRequest::Reply>(*body);
               if (reply) on_seeds(std::move(*reply));
             });
}

void DatagramClient::start_call(std::shared_ptr<const Ticket> ticket, const Target& target,
                                Frame request, Duration timeout,
                                Callback<const Result<Bytes>&> on_reply) {
  call_count_ += ticket->key_id == kSeedKeyId ? 0 : 1;
  RandomId request_id;
  host_.fill_random(request_id);
  const TimerId timer = scheduler_.start_timer(timeout, [this, request_id] {
    finish_call(request_id, make_error(ErrorCode::Timeout, "no reply before the timeout"));
  });
  calls_.emplace(request_id,
                 Call{ticket, target.node_id, scheduler_.get_time(), timer, std::move(on_reply)});
  resolve_and_send(std::move(ticket), target, request_id, std::move(request));
}

void DatagramClient::send_notice(const Target& target, Frame notice) {
  RandomId request_id;
  host_.fill_random(request_id);
  resolve_and_send(ticket_, target, request_id, std::move(notice));
}

void DatagramClient::resolve_and_send(std::shared_ptr<const Ticket> ticket, const Target& target,
                                      const RandomId& request_id, Frame request) {
  const RequestFields fields{
      .ticket_key_id = ticket->key_id,
      .ticket_id = ticket->id,
      .node_id = target.node_id.value,
      .boot_id = target.boot_id.value,
      .expiry_time = (target.cluster_time + kRequestValidity).time_since_epoch().count()};
  host_.resolve_address(
      target.address,
      guard_.bind([this, ticket = std::move(ticket), request_id, fields,
                   request = std::move(request)](const std::optional<UdpEndpoint>& node) {
        if (request.kind == FrameKind::Request && !calls_.contains(request_id)) return;
        if (node && send_request(*node, *ticket, request_id, fields, request)) return;
        scheduler_.defer(guard_.bind([this, request_id] { refuse_call(request_id); }));
      }));
}

bool DatagramClient::send_request(const UdpEndpoint& node, const Ticket& ticket,
                                  const RandomId& request_id, RequestFields fields,
                                  const Frame& request) {
  const size_t size_limit = host_.get_datagram_size_limit(node.ip);
  fields.datagram_size_limit = std::min<size_t>(size_limit, UINT16_MAX);
  std::optional<SealedMessage> sealed =
      seal_message(ticket.secret, build_request_header(request_id, fields, ticket.key_name),
                   request, size_limit);
  if (sealed) host_.send_datagrams(node, std::move(sealed->datagrams), sealed->datagram_size);
  return sealed.has_value();
}

void DatagramClient::handle_datagram(std::string_view datagram) {
  const std::optional<Fragment> fragment = parse_fragment(datagram);
  if (!fragment) return;
  const RandomId& request_id = fragment->common.request_id;
  const auto entry = calls_.find(request_id);
  if (entry == calls_.end()) return;
  const Call& call = entry->second;
  if (fragment->common.kind == DatagramKind::Refusal) {
    if (scheduler_.get_time() - call.send_time <= kMaxRefusalDelay) {
      // The node may lack the ticket key, or see another source address.
      was_refused_ |= call.ticket == ticket_;
      is_ticket_accepted_ = false;
    }
    return refuse_call(request_id);
  }
  if (fragment->common.kind != DatagramKind::Reply) return;
  if (NodeId{fragment->reply.node_id} != call.node_id) return;
  std::optional<OpenedFragment> opened = open_fragment(call.ticket->secret, *fragment);
  if (!opened) return;
  if (call.ticket->key_id != kSeedKeyId) {
    has_received_reply_ = is_ticket_accepted_ = true;
    was_refused_ = false;
  }
  const std::optional<Bytes> message = reassembler_.add_fragment(std::move(*opened));
  if (!message) return;

  const std::optional<Frame> reply = parse_message(*message);
  if (reply && reply->kind == FrameKind::Reply) return finish_call(request_id, reply->body);
  if (!reply || reply->kind != FrameKind::ErrorReply) return refuse_call(request_id);
  const Result<Error> error = decode<Error>(reply->body);
  finish_call(request_id, tl::unexpected(error ? *error : error.error()));
}

void DatagramClient::finish_call(const RandomId& request_id, const Result<Bytes>& body) {
  const auto entry = calls_.extract(request_id);
  if (!entry) return;
  scheduler_.cancel_timer(entry.mapped().timer);
  entry.mapped().on_reply(body);
}

void DatagramClient::refuse_call(const RandomId& request_id) {
  finish_call(request_id, make_error(ErrorCode::ProtocolError, "the request needs a connection"));
}

}  // namespace reckon::datagram
