#include "datagram/datagram_server.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "datagram/seed_service.h"
#include "datagram/ticket_service.h"

namespace reckon::datagram {
namespace {

// A handler may drop a request without a reply.
constexpr ClusterTime::duration kMaxExchangeAge{30};

}  // namespace

DatagramServer::DatagramServer(Messenger& messenger, const ClusterClock& clock, Options options)
    : messenger_(messenger),
      host_(messenger.get_transport().get_datagram_host()),
      clock_(clock),
      options_(std::move(options)) {
  serve_ticket_requests(messenger);
}

DatagramServer::~DatagramServer() { host_.set_receiver(nullptr); }

void DatagramServer::listen(const Address& address, BootId boot_id) {
  boot_id_ = boot_id;
  host_.set_receiver(std::bind_front(&DatagramServer::handle_datagram, this));
  if (const Result<void> result = host_.listen(address); !result) {
    spdlog::warn("cannot receive datagrams on {}: {}; clients will use connections", address,
                 result.error().message);
  }
}

std::optional<IpAddress> DatagramServer::find_peer_ip(ConnectionId connection) const {
  const auto exchange = exchanges_.find(connection);
  return exchange != exchanges_.end() ? exchange->second.client.ip : host_.find_peer_ip(connection);
}

void DatagramServer::handle_datagram(const UdpEndpoint& source, std::string_view datagram) {
  const std::optional<Fragment> fragment = parse_fragment(datagram);
  if (!fragment) return;
  if (fragment->common.kind != DatagramKind::Request) return options_.handle_reply(datagram);
  if (fragment->request.ticket_key_id == kSeedKeyId) {
    return answer_seed_request(host_, options_.key_lookup, source, *fragment,
                               options_.get_current_map);
  }
  if (handle_fragment(source, *fragment) || fragment->common.fragment_index > 0) return;
  send_refusal(source, fragment->common.request_id);
}

bool DatagramServer::handle_fragment(const UdpEndpoint& source, const Fragment& fragment) {
  const RequestFields& fields = fragment.request;
  if (NodeId{fields.node_id} != options_.node_id) return false;
  if (BootId{fields.boot_id} != boot_id_) return false;
  std::shared_ptr<const AccessKey> key = options_.key_lookup(fragment.key_name);
  const auto* const ticket_key = host_.find_ticket_key(fields.ticket_key_id);
  if (!key || key->secret.size() != AccessKey::kSecretSize || ticket_key == nullptr) return false;
  const TicketSecret secret = derive_ticket_secret(*ticket_key, fields.ticket_id, *key, source.ip);
  std::optional<OpenedFragment> opened = open_fragment(secret, fragment);
  if (!opened) return false;

  const RandomId message_id = opened->message_id;
  const std::optional<Bytes> message = reassembler_.add_fragment(std::move(*opened));
  if (!message) return true;
  const ClusterTime time = clock_.get_time();
  const RandomId& request_id = fragment.common.request_id;
  const ReplayFilter::Verdict verdict = replay_filter_.record_request(
      message_id, ClusterTime(ClusterTime::duration(fields.expiry_time.value())), time);
  if (verdict == ReplayFilter::Verdict::Duplicate) {
    RECKON_COUNT_EVENT("datagram_duplicate_dropped");
    ++statistics_.duplicate_count;
    return true;
  }
  const std::optional<Frame> request = parse_message(*message);
  const bool is_accepted = verdict == ReplayFilter::Verdict::Accepted && request &&
                           absl::c_linear_search(options_.message_types, request->type);
  if (is_accepted && request->kind == FrameKind::Request) {
    dispatch_request({source, request_id, secret, std::move(key), fields.datagram_size_limit, time},
                     *request);
  } else if (is_accepted && request->kind == FrameKind::Notice && key->role == Role::Node) {
    // No exchange has this id, so send() drops any reply.
    messenger_.dispatch_frame(*this, ConnectionId{++last_exchange_id_.value}, key, *request);
  } else {
    send_refusal(source, request_id);
  }
  return true;
}

void DatagramServer::dispatch_request(Exchange exchange, const Frame& request) {
  RECKON_COUNT_EVENT("datagram_request_accepted");
  if (exchange.key->role != Role::Node) ++statistics_.request_count;
  while (!exchanges_.empty() &&
         exchange.start_time - exchanges_.begin()->second.start_time > kMaxExchangeAge) {
    exchanges_.erase(exchanges_.begin());
  }
  const std::shared_ptr<const AccessKey> key = exchange.key;
  ++last_exchange_id_.value;
  exchanges_.emplace_hint(exchanges_.end(), last_exchange_id_, std::move(exchange));
  messenger_.dispatch_frame(*this, last_exchange_id_, key, request);
}

void DatagramServer::send(ConnectionId exchange_id, Frame reply) {
  const auto entry = exchanges_.extract(exchange_id);
  if (!entry) return;
  const Exchange& exchange = entry.mapped();
  // A connection would have been closed by a change of its key.
  const std::shared_ptr<const AccessKey> key = options_.key_lookup(exchange.key->name);
  if (key != exchange.key && (!key || *key != *exchange.key)) {
    return send_refusal(exchange.client, exchange.request_id);
  }
  ReplyFields fields{.node_id = options_.node_id.value};
  host_.fill_random(fields.reply_id);
  const size_t size_limit =
      std::min(exchange.datagram_size_limit, host_.get_datagram_size_limit(exchange.client.ip));
  std::optional<SealedMessage> sealed = seal_message(
      exchange.secret, build_reply_header(exchange.request_id, fields), reply, size_limit);
  if (!sealed) return send_refusal(exchange.client, exchange.request_id);
  host_.send_datagrams(exchange.client, std::move(sealed->datagrams), sealed->datagram_size);
}

void DatagramServer::send_refusal(const UdpEndpoint& client, const RandomId& request_id) {
  RECKON_COUNT_EVENT("datagram_request_refused");
  ++statistics_.refusal_count;
  host_.send_datagrams(client, build_refusal(request_id), sizeof(CommonHeader));
}

}  // namespace reckon::datagram
