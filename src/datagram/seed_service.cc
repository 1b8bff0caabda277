#include "datagram/seed_service.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "rpc/frame_builder.h"

namespace reckon::datagram {
namespace {

// Keeps the cost of a request independent of the number of nodes.
constexpr int kMaxSeedDrawCount = 16;
// The handshake queue is briefly empty between two batches of accepted connections.
constexpr Duration kBacklogLifetime = 100ms;

}  // namespace

SeedService::SeedService(Scheduler& scheduler, Transport& transport, KeyLookup key_lookup,
                         std::function<MapPointer()> get_map)
    : scheduler_(scheduler),
      transport_(transport),
      host_(transport.get_datagram_host()),
      key_lookup_(std::move(key_lookup)),
      get_map_(std::move(get_map)) {}

void SeedService::listen(const Address& address) {
  host_.set_receiver(std::bind_front(&SeedService::handle_datagram, this));
  if (const Result<void> result = host_.listen(address); !result) {
    spdlog::warn(
        "cannot receive datagrams on {}: {}; many clients that start at once will wait longer",
        address, result.error().message);
  }
}

void SeedService::handle_datagram(const UdpEndpoint& source, std::string_view datagram) {
  const MonotonicTime time = scheduler_.get_time();
  if (transport_.get_handshake_delay() > 0s) backlog_time_ = time;
  if (backlog_time_ < time - kBacklogLifetime) return;
  const std::optional<Fragment> fragment = parse_fragment(datagram);
  const MapPointer map = get_map_();
  if (!map || !fragment || fragment->common.kind != DatagramKind::Request ||
      fragment->common.fragment_count != 1 || fragment->request.ticket_key_id != kSeedKeyId) {
    return;
  }
  const std::shared_ptr<const AccessKey> key = key_lookup_(fragment->key_name);
  if (!key || key->secret.size() != AccessKey::kSecretSize) return;
  const TicketSecret secret = derive_seed_secret(fragment->request.ticket_id, *key);
  const std::optional<OpenedFragment> opened = open_fragment(secret, *fragment);
  const std::optional<Frame> request = opened ? parse_message(opened->plaintext) : std::nullopt;
  if (!request || request->type != SeedRequest::kType) return;

  ReplyFields fields{};
  host_.fill_random(fields.reply_id);
  const std::string header = build_reply_header(fragment->common.request_id, fields);
  for (SeedRequest::Reply reply = draw_seeds(*map); !reply.seeds.empty(); reply.seeds.pop_back()) {
    std::optional<SealedMessage> sealed =
        seal_message(secret, header, build_frame(FrameKind::Reply, SeedRequest::kType, 0, reply),
                     kMinDatagramSizeLimit);
    if (!sealed || sealed->datagrams.size() > datagram.size()) continue;
    RECKON_COUNT_EVENT("datagram_seeds_sent");
    return host_.send_datagrams(source, std::move(sealed->datagrams), sealed->datagram_size);
  }
}

SeedRequest::Reply SeedService::draw_seeds(const ClusterMap& map) {
  const std::span<const NodeInfo> nodes = map.get_nodes();
  SeedRequest::Reply reply;
  for (int draw_count = 0; draw_count < kMaxSeedDrawCount && !nodes.empty() &&
                           reply.seeds.size() < SeedRequest::kMaxSeedCount;
       ++draw_count) {
    const NodeInfo& node = nodes[scheduler_.generate_random() % nodes.size()];
    if (map.get_liveness(node.id).is_up &&
        std::ranges::count(reply.seeds, node.id, &BootstrapRequest::Seed::id) == 0) {
      reply.seeds.push_back({node.id, node.address});
    }
  }
  return reply;
}

}  // namespace reckon::datagram
