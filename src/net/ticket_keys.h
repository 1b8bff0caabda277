#pragma once

// A ticket is a short-lived TLS pre-shared key that every storage node accepts without a key
// exchange. A node keeps no state for it: its secret is derived from its identity, a ticket key and
// the secret of its access key. Ticket keys exist only in the memory of daemons, so recorded
// traffic cannot be decrypted once they have expired. See journal/resumed-connections.md.

#include <map>
#include <optional>

#include "common/units.h"
#include "net/secret.h"
#include "runtime/transport.h"

namespace reckon::net {

using PskSecret = Secret<AccessKey::kSecretSize>;

// Returns nothing if `bytes` has the wrong size.
std::optional<PskSecret> parse_psk_secret(std::string_view bytes);

struct Ticket {
  std::string identity;
  PskSecret secret;
  MonotonicTime expiry_time;
};

struct TicketKey {
  PskSecret secret;
  MonotonicTime expiry_time;
};

// Returns the name of the access key in the identity of a ticket, or nothing for another identity.
std::optional<std::string_view> parse_ticket_key_name(std::string_view identity);

// The ticket keys of one daemon. Performs no I/O.
class TicketKeys {
 public:
  // A ticket expires this long before its key, so that a handshake that it began can finish.
  explicit TicketKeys(Duration expiry_margin) : expiry_margin_(expiry_margin) {}

  void generate_key(MonotonicTime expiry_time);
  // Returns whether the key is new. A known key keeps its expiry time.
  bool add_key(uint64_t id, const TicketKey& key) { return keys_.emplace(id, key).second; }
  void erase_expired_keys(MonotonicTime time);
  // Returns null if the key is unknown or has expired.
  const TicketKey* find_key(uint64_t id, MonotonicTime time) const;
  // Returns the keys whose tickets have not expired at `time`, by id.
  std::map<uint64_t, TicketKey> list_issuing_keys(MonotonicTime time) const;

  std::optional<Ticket> issue_ticket(const AccessKey& access_key, MonotonicTime time) const;
  // `identity` is an untrusted ticket identity, and `access_key` is the current key with the name
  // in it. Returns nothing if the ticket key is unknown or has expired.
  std::optional<PskSecret> derive_secret(std::string_view identity, const AccessKey& access_key,
                                         MonotonicTime time) const;

 private:
  Duration expiry_margin_;
  std::map<uint64_t, TicketKey> keys_;
};

}  // namespace reckon::net
