#include "net/tls_session.h"

#include "net/tls_handshake.h"

namespace reckon::net {

TlsSession::TlsSession(const AccessKey& key, Channel channel, ServerId server_id)
    : own_key_(&key), channel_(channel), server_id_(server_id) {}

TlsSession::TlsSession(const KeyLookup& key_lookup, ServerId server_id)
    : key_lookup_(&key_lookup), server_id_(server_id) {}

TlsSession::~TlsSession() = default;

void TlsSession::restart_without_ticket() {
  tickets_->discard_ticket(handshake_->get_identity());
  tickets_ = nullptr;
  uses_ticket_ = false;
  handshake_.reset();
}

Error TlsSession::refuse_key(bool is_denied, std::string& output) {
  return handshake_->refuse_key(is_denied, output);
}

Result<size_t> TlsSession::decrypt(std::string_view ciphertext, std::span<char> plaintext,
                                   std::string& output) {
  if (!records_) {
    if (!handshake_) handshake_ = std::make_unique<TlsHandshake>(*this);
    RECKON_RETURN_IF_ERROR(handshake_->process_input(ciphertext, output));
    if (!records_) return 0;
    handshake_.reset();
  }
  Result<size_t> size = records_->decrypt(ciphertext, plaintext);
  if (!size) records_->append_alert(output);
  return size;
}

}  // namespace reckon::net
