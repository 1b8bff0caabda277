#pragma once

#include "net/ticket_keys.h"
#include "runtime/scheduler.h"

namespace reckon::net {

// Distributes tickets and ticket keys for one transport, in frames that its handler does not see.
// Each monitor generates keys, and sends all that it knows on its Control connections, which always
// have a key exchange. A server with a key answers each full handshake with a ticket.
class TicketExchange {
 public:
  // `broadcast` sends a frame on every Control connection.
  TicketExchange(Scheduler& scheduler, Duration key_lifetime, Callback<const Frame&> broadcast);

  // For a monitor.
  void start_key_rotation();

  // Returns the frames that open a connection. `client_key` is set on the server end of a full
  // handshake.
  std::vector<Frame> build_initial_frames(Channel channel, const AccessKey* client_key) const;

  // Returns false if `frame` is for the transport's handler. Ignores a malformed frame.
  bool handle_frame(const Frame& frame, bool is_from_server, bool is_from_monitor);

  // Returns this transport's own ticket, or null.
  const Ticket* find_ticket() const { return ticket_ ? &*ticket_ : nullptr; }
  // Replaces it by one that any transport with the same access key has received.
  void set_ticket(Ticket ticket);
  // Has no effect if another ticket has replaced the one with `identity`.
  void discard_ticket(std::string_view identity);

  const TicketKeys& get_keys() const { return keys_; }
  std::optional<PskSecret> derive_secret(std::string_view identity, const AccessKey& key) const {
    return keys_.derive_secret(identity, key, scheduler_.get_time());
  }

 private:
  Frame build_key_frame() const;
  void store_keys(const Bytes& body);
  void store_ticket(const Bytes& body);
  void erase_expired_keys();

  Scheduler& scheduler_;
  const Duration key_lifetime_;
  Callback<const Frame&> broadcast_;
  TicketKeys keys_;
  bool is_monitor_ = false;
  std::optional<Ticket> ticket_;
  Timer rotation_timer_{scheduler_};
  Timer key_expiry_timer_{scheduler_};
  Timer ticket_expiry_timer_{scheduler_};
};

}  // namespace reckon::net
