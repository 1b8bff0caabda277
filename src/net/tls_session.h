#pragma once

#include <openssl/types.h>

#include <span>

#include "runtime/transport.h"

namespace reckon::net {

// One end of a TLS 1.3 connection with an external pre-shared key, X25519 and AES-128-GCM. The ALPN
// protocol name carries the wire version and the channel. Performs no I/O.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordSize = 16 * kKiB;

  // The client end and the server end. `key` or `key_lookup` must outlive the session.
  TlsSession(const AccessKey& key, Channel channel);
  explicit TlsSession(const KeyLookup& key_lookup);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Consumes all of `ciphertext` and returns the count of bytes decrypted into `plaintext`, which
  // must be larger by kMaxRecordSize. Appends handshake messages and alerts to `output`. A client
  // starts its handshake with empty `ciphertext`. Fails with AccessDenied or ProtocolError.
  Result<size_t> decrypt(std::string_view ciphertext, std::span<char> plaintext,
                         std::string& output);

  // Appends records to `output`. Requires is_established().
  Result<void> encrypt(std::string_view plaintext, std::string& output);

  // Makes the next encrypt() switch to a new traffic key. encrypt() calls this periodically.
  void schedule_key_update();

  // Whether the peer has proved that it has the key.
  bool is_established() const { return is_established_; }
  bool has_started() const;
  bool is_server() const { return key_lookup_ != nullptr; }

  // On a server both are only the client's claims until is_established().
  Channel get_channel() const { return channel_; }
  const std::shared_ptr<const AccessKey>& get_peer_key() const { return peer_key_; }

 private:
  // The process-wide OpenSSL configuration, and its callbacks.
  struct Context;

  TlsSession();
  Result<void> check_handshake();
  Error take_error() const;

  SSL* ssl_;
  const AccessKey* own_key_ = nullptr;
  const KeyLookup* key_lookup_ = nullptr;
  std::shared_ptr<const AccessKey> peer_key_;
  Channel channel_ = Channel::Data;
  bool is_established_ = false;
  uint64_t size_since_key_update_ = 0;

  // What OpenSSL reads and writes during the current call.
  std::string_view input_;
  std::string* output_ = nullptr;
};

}  // namespace reckon::net
