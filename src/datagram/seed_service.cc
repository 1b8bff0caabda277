#include "datagram/seed_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "common/event_counter.h"
#include "rpc/frame_builder.h"

namespace reckon::datagram {
namespace {

// Keeps the cost of a request independent of the number of nodes.
constexpr size_t kMaxSeedDrawCount = 16;

SeedRequest::Reply draw_seeds(DatagramHost& host, const ClusterMap& map) {
  const std::span<const NodeInfo> nodes = map.get_nodes();
  if (nodes.empty()) return {};
  std::array<uint8_t, 3 * kMaxSeedDrawCount> random_bytes;
  host.fill_random(random_bytes);
  SeedRequest::Reply reply;
  for (size_t offset = 0;
       offset < random_bytes.size() && reply.seeds.size() < SeedRequest::kMaxSeedCount;
       offset += 3) {
    const NodeInfo& node =
        nodes[boost::endian::load_little_u24(&random_bytes[offset]) % nodes.size()];
    if (map.get_liveness(node.id).is_up &&
        std::ranges::count(reply.seeds, node.id, &BootstrapRequest::Seed::id) == 0) {
      reply.seeds.push_back({node.id, node.address});
    }
  }
  return reply;
}

}  // namespace

void answer_seed_request(DatagramHost& host, const KeyLookup& key_lookup, const UdpEndpoint& source,
                         const Fragment& fragment, absl::FunctionRef<MapPointer()> get_map) {
  if (fragment.common.kind != DatagramKind::Request || fragment.common.fragment_count != 1 ||
      fragment.request.ticket_key_id != kSeedKeyId) {
    return;
  }
  const std::shared_ptr<const AccessKey> key = key_lookup(fragment.key_name);
  if (!key || key->secret.size() != AccessKey::kSecretSize) return;
  const TicketSecret secret = derive_seed_secret(fragment.request.ticket_id, *key);
  const std::optional<OpenedFragment> opened = open_fragment(secret, fragment);
  const std::optional<Frame> request = opened ? parse_message(opened->plaintext) : std::nullopt;
  if (!request || request->type != SeedRequest::kType) return;

  ReplyFields fields{};
  host.fill_random(fields.reply_id);
  const std::string header = build_reply_header(fragment.common.request_id, fields);
  const size_t request_size = fragment.header.size() + fragment.ciphertext.size();
  const MapPointer map = get_map();
  for (SeedRequest::Reply reply = map ? draw_seeds(host, *map) : SeedRequest::Reply();;
       reply.seeds.pop_back()) {
    std::optional<SealedMessage> sealed =
        seal_message(secret, header, build_frame(FrameKind::Reply, SeedRequest::kType, 0, reply),
                     kMinDatagramSizeLimit);
    if (sealed && sealed->datagrams.size() <= request_size) {
      if (!reply.seeds.empty()) RECKON_COUNT_EVENT("datagram_seeds_sent");
      return host.send_datagrams(source, std::move(sealed->datagrams), sealed->datagram_size);
    }
    if (reply.seeds.empty()) return;
  }
}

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
  const std::optional<Fragment> fragment = parse_fragment(datagram);
  if (!fragment) return;
  answer_seed_request(host_, key_lookup_, source, *fragment,
                      [this] { return accept_client() ? nullptr : get_map_(); });
}

// A referred client counts too, so no handshake competes with the datagrams of a lasting burst.
bool SeedService::accept_client() {
  const MonotonicTime time = scheduler_.get_time();
  idle_time_ = std::min(std::max(idle_time_, time) + kInterval / kMaxAcceptedClientCount,
                        time + 2 * kInterval);
  return idle_time_ <= time + kInterval && transport_.get_handshake_delay() == 0s;
}

}  // namespace reckon::datagram
