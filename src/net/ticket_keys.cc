#include "net/ticket_keys.h"

#include <gnutls/crypto.h>

#include <charconv>

#include "common/assertion.h"
#include "net/gnutls_status.h"

namespace reckon::net {
namespace {

// An identity is this prefix, the id of the ticket key and a nonce in hexadecimal, and the name of
// the access key. No such name contains a slash.
constexpr std::string_view kIdentityPrefix = "ticket/";
constexpr size_t kNumberSize = 16;
constexpr size_t kNameOffset = kIdentityPrefix.size() + 2 * kNumberSize;

template <typename T>
T generate_random() {
  T value;
  RECKON_ASSERT(gnutls_rnd(GNUTLS_RND_KEY, &value, sizeof value) == 0);
  return value;
}

}  // namespace

std::optional<PskSecret> parse_psk_secret(std::string_view bytes) {
  PskSecret secret;
  if (bytes.size() != secret.bytes.size()) return std::nullopt;
  std::ranges::copy(bytes, secret.bytes.begin());
  return secret;
}

std::optional<std::string_view> parse_ticket_key_name(std::string_view identity) {
  if (!identity.starts_with(kIdentityPrefix) || identity.size() <= kNameOffset) return std::nullopt;
  return identity.substr(kNameOffset);
}

void TicketKeys::generate_key(MonotonicTime expiry_time) {
  add_key(generate_random<uint64_t>(), {generate_random<PskSecret>(), expiry_time});
}

void TicketKeys::erase_expired_keys(MonotonicTime time) {
  std::erase_if(keys_, [&](const auto& entry) { return entry.second.expiry_time <= time; });
}

const TicketKey* TicketKeys::find_key(uint64_t id, MonotonicTime time) const {
  const auto key = keys_.find(id);
  return key == keys_.end() || key->second.expiry_time <= time ? nullptr : &key->second;
}

std::map<uint64_t, TicketKey> TicketKeys::list_issuing_keys(MonotonicTime time) const {
  TicketKeys copy = *this;
  copy.erase_expired_keys(time + expiry_margin_);
  return std::move(copy.keys_);
}

std::optional<Ticket> TicketKeys::issue_ticket(const AccessKey& access_key,
                                               MonotonicTime time) const {
  const auto newest = std::ranges::max_element(
      keys_, {}, [](const auto& entry) { return entry.second.expiry_time; });
  if (newest == keys_.end() || newest->second.expiry_time <= time + expiry_margin_) return {};
  const std::string identity = fmt::format("{}{:016x}{:016x}{}", kIdentityPrefix, newest->first,
                                           generate_random<uint64_t>(), access_key.name);
  const std::optional<PskSecret> secret = derive_secret(identity, access_key, time);
  RECKON_ASSERT(secret);
  return Ticket{identity, *secret, newest->second.expiry_time - expiry_margin_};
}

std::optional<PskSecret> TicketKeys::derive_secret(std::string_view identity,
                                                   const AccessKey& access_key,
                                                   MonotonicTime time) const {
  if (parse_ticket_key_name(identity) != access_key.name) return std::nullopt;
  const std::string_view digits = identity.substr(kIdentityPrefix.size(), kNumberSize);
  uint64_t id = 0;
  std::from_chars(digits.begin(), digits.end(), id, 16);
  const TicketKey* const key = find_key(id, time);
  if (key == nullptr) return std::nullopt;

  const std::string message = access_key.secret + std::string(identity);
  const auto& key_bytes = key->secret.bytes;
  PskSecret secret;
  check_gnutls_status(gnutls_hmac_fast(GNUTLS_MAC_SHA256, key_bytes.data(), key_bytes.size(),
                                       message.data(), message.size(), secret.bytes.data()));
  return secret;
}

}  // namespace reckon::net
