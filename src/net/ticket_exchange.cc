#include "net/ticket_exchange.h"

#include "common/codec.h"
#include "net/ticket_messages.h"

namespace reckon::net {
namespace {

// These divide the lifetime of a ticket key.
constexpr int kRotationsPerLifetime = 2;
constexpr int kExpiryChecksPerLifetime = 20;

Bytes encode_secret(const PskSecret& secret) {
  return Bytes::create(secret.bytes.size(),
                       [&](char* data) { std::ranges::copy(secret.bytes, data); });
}

template <typename Notice>
Frame build_notice(const Notice& notice) {
  return {FrameKind::Notice, Notice::kType, 0, encode(notice)};
}

}  // namespace

TicketExchange::TicketExchange(Scheduler& scheduler, Duration key_lifetime,
                               Callback<const Frame&> broadcast)
    : scheduler_(scheduler),
      key_lifetime_(key_lifetime),
      broadcast_(std::move(broadcast)),
      keys_(key_lifetime / kExpiryChecksPerLifetime) {}

void TicketExchange::start_key_rotation() {
  is_monitor_ = true;
  keys_.generate_key(scheduler_.get_time() + key_lifetime_);
  erase_expired_keys();
  broadcast_(build_key_frame());
  rotation_timer_.start(key_lifetime_ / kRotationsPerLifetime, [this] { start_key_rotation(); });
}

void TicketExchange::erase_expired_keys() {
  keys_.erase_expired_keys(scheduler_.get_time());
  key_expiry_timer_.start(key_lifetime_ / kExpiryChecksPerLifetime,
                          [this] { erase_expired_keys(); });
}

std::vector<Frame> TicketExchange::build_initial_frames(Channel channel,
                                                        const AccessKey* client_key) const {
  std::vector<Frame> frames;
  if (is_monitor_ && channel == Channel::Control) frames.push_back(build_key_frame());
  if (client_key == nullptr) return frames;
  const MonotonicTime time = scheduler_.get_time();
  if (const std::optional<Ticket> ticket = keys_.issue_ticket(*client_key, time)) {
    frames.push_back(build_notice(
        TicketNotice{ticket->identity, encode_secret(ticket->secret), ticket->expiry_time - time}));
  }
  return frames;
}

// Omits keys that are about to expire, which two monitors could otherwise return to each other.
Frame TicketExchange::build_key_frame() const {
  const MonotonicTime time = scheduler_.get_time();
  TicketKeysNotice notice;
  for (const auto& [id, key] : keys_.list_issuing_keys(time)) {
    notice.keys.push_back({id, encode_secret(key.secret), key.expiry_time - time});
  }
  return build_notice(notice);
}

bool TicketExchange::handle_frame(const Frame& frame, bool is_from_server, bool is_from_monitor) {
  if (frame.type == TicketKeysNotice::kType && is_from_monitor) store_keys(frame.body);
  if (frame.type == TicketNotice::kType && is_from_server) store_ticket(frame.body);
  return frame.type == TicketKeysNotice::kType || frame.type == TicketNotice::kType;
}

void TicketExchange::store_keys(const Bytes& body) {
  const Result<TicketKeysNotice> notice = decode<TicketKeysNotice>(body);
  if (!notice) return;
  bool has_new_key = false;
  for (const TicketKeysNotice::Key& key : notice->keys) {
    const std::optional<PskSecret> secret = parse_psk_secret(key.secret.view());
    const Duration lifetime = std::clamp<Duration>(key.lifetime, 0s, key_lifetime_);
    has_new_key |= secret && keys_.add_key(key.id, {*secret, scheduler_.get_time() + lifetime});
  }
  erase_expired_keys();
  if (has_new_key && is_monitor_) broadcast_(build_key_frame());
}

void TicketExchange::store_ticket(const Bytes& body) {
  const Result<TicketNotice> notice = decode<TicketNotice>(body);
  if (!notice || !parse_ticket_key_name(notice->identity)) return;
  const std::optional<PskSecret> secret = parse_psk_secret(notice->secret.view());
  if (!secret) return;
  const Duration lifetime = std::clamp<Duration>(notice->lifetime, 0s, key_lifetime_);
  set_ticket({notice->identity, *secret, scheduler_.get_time() + lifetime});
}

void TicketExchange::set_ticket(Ticket ticket) {
  ticket_ = std::move(ticket);
  ticket_expiry_timer_.start(ticket_->expiry_time - scheduler_.get_time(),
                             [this] { ticket_.reset(); });
}

void TicketExchange::discard_ticket(std::string_view identity) {
  if (ticket_ && ticket_->identity == identity) ticket_.reset();
}

}  // namespace reckon::net
