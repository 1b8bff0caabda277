#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/assertion.h"
#include "common/result.h"
#include "net/frame_codec.h"

namespace reckon::net {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr uint8_t kCipherSuiteId[] = {0x13, 0x01};

const uint8_t* get_bytes(const std::string& text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

std::string_view get_text(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// Returns an ALPN list with one length-prefixed name.
std::string encode_protocol_list(Channel channel) {
  const std::string name = fmt::format("reckon/{}/{}", kWireVersion, static_cast<int>(channel));
  return static_cast<char>(name.size()) + name;
}

SSL_SESSION* create_psk_session(SSL* ssl, const AccessKey& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  if (session != nullptr && key.secret.size() == AccessKey::kSecretSize &&
      SSL_SESSION_set1_master_key(session, get_bytes(key.secret), key.secret.size()) == 1 &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuiteId)) == 1 &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
    return session;
  }
  SSL_SESSION_free(session);
  return nullptr;
}

}  // namespace

struct TlsSession::Context {
  SSL_CTX* ssl_context = SSL_CTX_new(TLS_method());
  BIO_METHOD* bio_method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "reckon");

  Context() {
    const bool is_configured = ssl_context != nullptr && bio_method != nullptr &&
                               SSL_CTX_set_min_proto_version(ssl_context, TLS1_3_VERSION) == 1 &&
                               SSL_CTX_set_ciphersuites(ssl_context, kCipherSuiteName) == 1 &&
                               SSL_CTX_set1_groups_list(ssl_context, "X25519") == 1;
    RECKON_ASSERT(is_configured, "OpenSSL does not provide {} with X25519", kCipherSuiteName);
    SSL_CTX_set_mode(ssl_context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_clear_options(ssl_context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    // A resumed session would bypass the key lookup, and so survive revocation.
    SSL_CTX_set_num_tickets(ssl_context, 0);
    SSL_CTX_set_session_cache_mode(ssl_context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_use_session_callback(ssl_context, provide_client_key);
    SSL_CTX_set_psk_find_session_callback(ssl_context, find_server_key);
    SSL_CTX_set_alpn_select_cb(ssl_context, select_protocol, nullptr);
    SSL_CTX_set_tlsext_servername_callback(ssl_context, check_server_name);
    SSL_CTX_set_keylog_callback(ssl_context, store_traffic_secret);
    BIO_meth_set_read_ex(bio_method, read_input);
    BIO_meth_set_write_ex(bio_method, write_output);
    BIO_meth_set_ctrl(bio_method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
  }

  static TlsSession& get_session(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }
  static TlsSession& get_session(const SSL* ssl) { return get_session(SSL_get_rbio(ssl)); }

  static int read_input(BIO* bio, char* buffer, size_t capacity, size_t* size) {
    std::string_view& input = get_session(bio).input_;
    *size = input.copy(buffer, capacity);
    input.remove_prefix(*size);
    BIO_clear_retry_flags(bio);
    if (*size == 0) BIO_set_retry_read(bio);
    return *size > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size) {
    get_session(bio).output_->append(data, size);
    *written_size = size;
    return 1;
  }

  static int provide_client_key(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity,
                                size_t* identity_size, SSL_SESSION** psk_session) {
    const AccessKey& key = *get_session(ssl).own_key_;
    *identity = get_bytes(key.name);
    *identity_size = key.name.size();
    *psk_session = create_psk_session(ssl, key);
    return *psk_session != nullptr ? 1 : 0;
  }

  // Without a key the handshake fails, because the server has no certificate to offer instead.
  static int find_server_key(SSL* ssl, const uint8_t* identity, size_t identity_size,
                             SSL_SESSION** psk_session) {
    TlsSession& session = get_session(ssl);
    session.peer_key_ = (*session.key_lookup_)(get_text(identity, identity_size));
    *psk_session = session.peer_key_ ? create_psk_session(ssl, *session.peer_key_) : nullptr;
    return 1;
  }

  // `line` is a label, the client's random value and a secret in hexadecimal, separated by spaces.
  static void store_traffic_secret(const SSL* ssl, const char* line) {
    const std::string_view text = line;
    const bool is_from_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
    if (!is_from_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
    TrafficSecret secret;
    size_t size = 0;
    const int status = OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &size,
                                             line + text.rfind(' ') + 1, '\0');
    RECKON_ASSERT(status == 1 && size == secret.bytes.size());
    TlsSession& session = get_session(ssl);
    (is_from_server == session.is_server() ? session.send_secret_ : session.receive_secret_) =
        secret;
  }

  static int check_server_name(SSL* ssl, int* /*alert*/, void* /*argument*/) {
    const char* const name = SSL_get_servername(ssl, TLSEXT_NAMETYPE_host_name);
    return name != nullptr && get_session(ssl).server_id_.matches_name(name)
               ? SSL_TLSEXT_ERR_OK
               : SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static int select_protocol(SSL* ssl, const uint8_t** selected, uint8_t* selected_size,
                             const uint8_t* offered, unsigned offered_size, void* /*argument*/) {
    for (const Channel channel :
         {Channel::Control, Channel::Data, Channel::Bulk, Channel::Relayed}) {
      const std::string supported = encode_protocol_list(channel);
      // The result points into the first list, which outlives this call.
      if (SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, offered,
                                offered_size, get_bytes(supported),
                                supported.size()) == OPENSSL_NPN_NEGOTIATED) {
        get_session(ssl).channel_ = channel;
        return SSL_TLSEXT_ERR_OK;
      }
    }
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }
};

TlsSession::TlsSession() {
  static const Context context;
  ssl_ = SSL_new(context.ssl_context);
  BIO* bio = BIO_new(context.bio_method);
  RECKON_ASSERT(ssl_ != nullptr && bio != nullptr, "OpenSSL is out of memory");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
}

TlsSession::TlsSession(const AccessKey& key, Channel channel, ServerId server_id) : TlsSession() {
  own_key_ = &key;
  server_id_ = server_id;
  channel_ = channel;
  const std::string protocols = encode_protocol_list(channel);
  SSL_set_alpn_protos(ssl_, get_bytes(protocols), protocols.size());
  SSL_set_tlsext_host_name(ssl_, server_id.format_name().c_str());
  // No certificate is trusted, so a server that offers one instead of the key is refused.
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl_);
}

TlsSession::TlsSession(const KeyLookup& key_lookup, ServerId server_id) : TlsSession() {
  server_id_ = server_id;
  key_lookup_ = &key_lookup;
  SSL_set_accept_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

bool TlsSession::has_started() const { return is_established() || SSL_in_before(ssl_) == 0; }

Result<size_t> TlsSession::decrypt(std::string_view ciphertext, std::span<char> plaintext,
                                   std::string& output) {
  if (!records_) RECKON_RETURN_IF_ERROR(advance_handshake(ciphertext, output));
  if (!records_) return 0;
  Result<size_t> size = records_->decrypt(ciphertext, plaintext);
  if (!size) records_->append_alert(output);
  return size;
}

// OpenSSL reads no further than the last handshake record, and the rest stays in `ciphertext`.
Result<void> TlsSession::advance_handshake(std::string_view& ciphertext, std::string& output) {
  input_ = ciphertext;
  output_ = &output;
  const int status = SSL_do_handshake(ssl_);
  ciphertext = input_;
  if (status == 1) return finish_handshake();
  if (!BIO_should_retry(SSL_get_rbio(ssl_))) return tl::unexpected(take_error());
  return {};
}

Result<void> TlsSession::finish_handshake() {
  const uint8_t* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(ssl_, &protocol, &protocol_size);
  if (protocol_size == 0 || SSL_session_reused(ssl_) != 1 || !send_secret_ || !receive_secret_) {
    return make_error(ErrorCode::ProtocolError,
                      "the peer did not negotiate a pre-shared key and wire version {}",
                      kWireVersion);
  }
  if (is_server() && !may_open_channel(peer_key_->role, channel_)) {
    return make_error(ErrorCode::AccessDenied, "key {:?} may not open the control channel",
                      peer_key_->name);
  }
  // Session tickets are off, so OpenSSL has used neither secret.
  records_.emplace(*send_secret_, *receive_secret_);
  send_secret_ = receive_secret_ = std::nullopt;
  SSL_free(std::exchange(ssl_, nullptr));
  return {};
}

Error TlsSession::take_error() const {
  const unsigned long error = ERR_peek_last_error();
  ERR_clear_error();
  const int reason = ERR_GET_REASON(error);
  if (reason == SSL_R_NO_APPLICATION_PROTOCOL ||
      reason == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL) {
    return {ErrorCode::ProtocolError,
            fmt::format("the peer does not support wire version {}", kWireVersion)};
  }
  if (reason == SSL_R_CALLBACK_FAILED || reason == SSL_R_TLSV1_UNRECOGNIZED_NAME) {
    return {ErrorCode::ProtocolError, "the address reaches another server than the expected one"};
  }
  // OpenSSL answers an unknown identity with the first alert, and a wrong secret with either of
  // the others, depending on its version.
  const bool is_key_alert = reason == SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE ||
                            reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
                            reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
  if (is_key_alert && !is_server()) {
    return {ErrorCode::AccessDenied,
            fmt::format("key {:?} was refused: it is unknown, revoked or from another cluster",
                        own_key_->name)};
  }
  if (reason == SSL_R_BINDER_DOES_NOT_VERIFY && peer_key_) {
    return {ErrorCode::AccessDenied, fmt::format("wrong secret for key {:?}", peer_key_->name)};
  }
  if (reason == SSL_R_NO_SUITABLE_SIGNATURE_ALGORITHM) {
    return {ErrorCode::AccessDenied, "the peer presented no known key"};
  }
  const char* description = ERR_reason_error_string(error);
  return {ErrorCode::ProtocolError,
          fmt::format("TLS error: {}", description != nullptr ? description : "session closed")};
}

}  // namespace reckon::net
