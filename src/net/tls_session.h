#pragma once

#include <optional>
#include <span>

#include "net/ticket_exchange.h"
#include "net/tls_record_layer.h"

namespace reckon::net {

// One end of a TLS 1.3 connection with AES-128-GCM and an external pre-shared key: an access key
// with X25519, or a Ticket without a key exchange. The ALPN protocol name carries the wire version
// and the channel, and the server name the ServerId. There is no early data, so replayed packets
// deliver nothing. GnuTLS runs the handshake, and is then replaced by a TlsRecordLayer. Performs no
// I/O.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordSize = TlsRecordLayer::kMaxContentSize;

  // The client end and the server end. `key` or `key_lookup` must outlive the session.
  TlsSession(const AccessKey& key, Channel channel, ServerId server_id = {});
  explicit TlsSession(const KeyLookup& key_lookup, ServerId server_id = {});
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Makes a client present the ticket that `tickets` has when the handshake starts, and a server
  // accept tickets. `tickets` must outlive the session.
  void enable_tickets(TicketExchange& tickets) { tickets_ = &tickets; }
  // Returns a client whose ticket was refused to its initial state, in which it presents its key.
  void restart_without_ticket();

  // Consumes all of `ciphertext` and returns the count of bytes decrypted into `plaintext`, which
  // must be larger by kMaxRecordSize. Appends handshake messages and alerts to `output`. A client
  // starts its handshake with empty `ciphertext`. Fails with AccessDenied or ProtocolError.
  Result<size_t> decrypt(std::string_view ciphertext, std::span<char> plaintext,
                         std::string& output);

  // Whether a server has failed to authenticate the client while has_undecided_keys(). Only
  // refuse_key() may then follow, which appends the alert to `output` and returns the reason.
  bool is_key_undecided() const { return is_key_undecided_; }
  Error refuse_key(bool is_denied, std::string& output);

  // See TlsRecordLayer. All require is_established().
  Result<size_t> decrypt_records(std::string_view ciphertext, std::span<char> plaintext) {
    return records_->decrypt(ciphertext, plaintext);
  }
  void append_alert(std::string& output) { records_->append_alert(output); }
  void encrypt(std::string_view plaintext, std::string& output) {
    records_->encrypt(plaintext, output);
  }
  TlsRecordLayer::Writer create_writer(std::string& output) { return {*records_, output}; }
  void schedule_key_update() { records_->schedule_key_update(); }

  // Whether the peer has proved that it has the key.
  bool is_established() const { return records_.has_value(); }
  bool has_started() const { return is_established() || handshake_; }
  bool is_server() const { return key_lookup_ != nullptr; }

  // On a server these are only the client's claims until is_established().
  bool uses_ticket() const { return uses_ticket_; }
  Channel get_channel() const { return channel_; }
  const std::shared_ptr<const AccessKey>& get_peer_key() const { return peer_key_; }

 private:
  friend class TlsHandshake;

  std::optional<TlsRecordLayer> records_;
  const AccessKey* own_key_ = nullptr;
  const KeyLookup* key_lookup_ = nullptr;
  TicketExchange* tickets_ = nullptr;
  std::shared_ptr<const AccessKey> peer_key_;
  Channel channel_ = Channel::Data;
  bool uses_ticket_ = false;
  bool is_key_undecided_ = false;
  ServerId server_id_;
  std::unique_ptr<class TlsHandshake> handshake_;
};

}  // namespace reckon::net
