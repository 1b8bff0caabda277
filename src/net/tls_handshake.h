#pragma once

#include <gnutls/gnutls.h>

#include "net/tls_session.h"

namespace reckon::net {

// Runs the handshake of a TlsSession in GnuTLS, and stores its outcome in that session.
class TlsHandshake {
 public:
  explicit TlsHandshake(TlsSession& session);
  TlsHandshake(const TlsHandshake&) = delete;
  ~TlsHandshake() { gnutls_deinit(state_); }

  // Consumes `input` up to the end of the last handshake record, and appends to `output`.
  Result<void> process_input(std::string_view& input, std::string& output);
  // See TlsSession.
  Error refuse_key(bool is_denied, std::string& output);

  // Returns the PSK identity that a client presents.
  const std::string& get_identity() const { return identity_; }

 private:
  // The process-wide GnuTLS configuration, and its callbacks.
  struct Context;

  std::optional<PskSecret> find_client_secret(std::string_view identity);
  // Runs on a server that has verified the client's PSK binder. Returns a GnuTLS status.
  int check_client_hello();
  int refuse_client(gnutls_alert_description_t alert, Error error);
  std::optional<Channel> get_negotiated_channel() const;
  Result<void> finish_handshake();
  Error describe_failure(int status) const;

  TlsSession& session_;
  gnutls_session_t state_ = nullptr;
  // What a client presents.
  std::string identity_;
  std::optional<PskSecret> secret_;
  std::optional<Error> refusal_;
  gnutls_alert_description_t refusal_alert_{};
  std::optional<TrafficSecret> send_secret_;
  std::optional<TrafficSecret> receive_secret_;
  // What GnuTLS reads and writes during the current call.
  std::string_view input_;
  std::string* output_ = nullptr;
};

}  // namespace reckon::net
