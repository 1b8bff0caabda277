#pragma once

#include <openssl/types.h>

#include <optional>
#include <span>

#include "net/tls_record_layer.h"
#include "runtime/transport.h"

namespace reckon::net {

// One end of a TLS 1.3 connection with an external pre-shared key, X25519 and AES-128-GCM. The ALPN
// protocol name carries the wire version and the channel, and the server name the ServerId. OpenSSL
// runs the handshake, and is then replaced by a TlsRecordLayer. Performs no I/O.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordSize = TlsRecordLayer::kMaxContentSize;

  // The client end and the server end. `key` or `key_lookup` must outlive the session.
  TlsSession(const AccessKey& key, Channel channel, ServerId server_id = {});
  explicit TlsSession(const KeyLookup& key_lookup, ServerId server_id = {});
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Consumes all of `ciphertext` and returns the count of bytes decrypted into `plaintext`, which
  // must be larger by kMaxRecordSize. Appends handshake messages and alerts to `output`. A client
  // starts its handshake with empty `ciphertext`. Fails with AccessDenied or ProtocolError.
  Result<size_t> decrypt(std::string_view ciphertext, std::span<char> plaintext,
                         std::string& output);

  // See TlsRecordLayer. Both require is_established().
  void encrypt(std::string_view plaintext, std::string& output) {
    records_->encrypt(plaintext, output);
  }
  void schedule_key_update() { records_->schedule_key_update(); }

  // Whether the peer has proved that it has the key.
  bool is_established() const { return records_.has_value(); }
  bool has_started() const;
  bool is_server() const { return key_lookup_ != nullptr; }

  // On a server both are only the client's claims until is_established().
  Channel get_channel() const { return channel_; }
  const std::shared_ptr<const AccessKey>& get_peer_key() const { return peer_key_; }

 private:
  // The process-wide OpenSSL configuration, and its callbacks.
  struct Context;

  TlsSession();
  Result<void> advance_handshake(std::string_view& ciphertext, std::string& output);
  Result<void> finish_handshake();
  Error take_error() const;

  std::optional<TlsRecordLayer> records_;
  const AccessKey* own_key_ = nullptr;
  const KeyLookup* key_lookup_ = nullptr;
  std::shared_ptr<const AccessKey> peer_key_;
  Channel channel_ = Channel::Data;

  // The remaining members serve only the handshake.
  SSL* ssl_;
  ServerId server_id_;
  std::optional<TrafficSecret> send_secret_;
  std::optional<TrafficSecret> receive_secret_;
  // What OpenSSL reads and writes during the current call.
  std::string_view input_;
  std::string* output_ = nullptr;
};

}  // namespace reckon::net
