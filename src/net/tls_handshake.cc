#include "net/tls_handshake.h"

#include <cerrno>

#include "common/assertion.h"
#include "net/frame_codec.h"
#include "net/gnutls_status.h"
#include "runtime/undecided_key.h"

namespace reckon::net {
namespace {

constexpr std::array kChannels = {Channel::Control, Channel::Data, Channel::Bulk, Channel::Relayed};
static_assert(kChannels.size() == kChannelCount);

gnutls_datum_t make_datum(std::string& text) {
  return {reinterpret_cast<uint8_t*>(text.data()), static_cast<unsigned>(text.size())};
}

// GnuTLS frees the result.
gnutls_datum_t copy_to_datum(const auto& bytes) {
  auto* const data = static_cast<uint8_t*>(gnutls_calloc(bytes.size() + 1, 1));
  if (data == nullptr) throw std::bad_alloc();
  std::ranges::copy(bytes, data);
  return {data, static_cast<unsigned>(bytes.size())};
}

std::string_view get_text(const gnutls_datum_t& datum) {
  return {reinterpret_cast<const char*>(datum.data), datum.size};
}

std::string format_protocol_name(Channel channel) {
  return fmt::format("reckon/{}/{}", kWireVersion, static_cast<int>(channel));
}

gnutls_priority_t create_priority(std::string_view key_exchanges) {
  const std::string text = fmt::format(
      "NONE:+VERS-TLS1.3:+AES-128-GCM:+AEAD:+SIGN-EDDSA-ED25519:{}:"
      "%DISABLE_TLS13_COMPAT_MODE",
      key_exchanges);
  gnutls_priority_t priority = nullptr;
  errno = 0;
  const int status = gnutls_priority_init(&priority, text.c_str(), nullptr);
  // This call reports a failed allocation as an invalid request.
  check_gnutls_status(status != 0 && errno == ENOMEM ? GNUTLS_E_MEMORY_ERROR : status);
  return priority;
}

Error make_version_error() {
  return {ErrorCode::ProtocolError,
          fmt::format("the peer does not support wire version {}", kWireVersion)};
}

}  // namespace

struct TlsHandshake::Context {
  gnutls_priority_t key_priority = create_priority("+ECDHE-PSK:+GROUP-X25519");
  // GnuTLS generates a key share for any listed group, even if no key exchange is offered.
  gnutls_priority_t ticket_priority = create_priority("+PSK");
  gnutls_priority_t server_priority = create_priority("+ECDHE-PSK:+PSK:+GROUP-X25519");
  // There are no certificate credentials, so neither end accepts a certificate instead of the key.
  gnutls_psk_client_credentials_t client_credentials = nullptr;
  gnutls_psk_server_credentials_t server_credentials = nullptr;

  Context() {
    check_gnutls_status(gnutls_psk_allocate_client_credentials(&client_credentials));
    check_gnutls_status(gnutls_psk_allocate_server_credentials(&server_credentials));
    gnutls_psk_set_client_credentials_function2(client_credentials, provide_client_key);
    gnutls_psk_set_server_credentials_function2(server_credentials, find_server_key);
  }

  static TlsHandshake& get_handshake(gnutls_session_t state) {
    return *static_cast<TlsHandshake*>(gnutls_transport_get_ptr(state));
  }

  static ssize_t read_input(void* handshake, void* buffer, size_t capacity) {
    std::string_view& input = static_cast<TlsHandshake*>(handshake)->input_;
    if (input.empty()) {
      errno = EAGAIN;
      return -1;
    }
    const size_t size = input.copy(static_cast<char*>(buffer), capacity);
    input.remove_prefix(size);
    return size;
  }

  static ssize_t write_output(void* handshake, const void* data, size_t size) {
    static_cast<TlsHandshake*>(handshake)->output_->append(static_cast<const char*>(data), size);
    return size;
  }

  static int provide_client_key(gnutls_session_t state, gnutls_datum_t* identity,
                                gnutls_datum_t* secret) {
    const TlsHandshake& handshake = get_handshake(state);
    if (!handshake.secret_) return GNUTLS_E_INSUFFICIENT_CREDENTIALS;
    *identity = copy_to_datum(handshake.identity_);
    *secret = copy_to_datum(handshake.secret_->bytes);
    return 0;
  }

  // For status 1 GnuTLS uses a random secret, so an unknown identity looks like a wrong secret.
  static int find_server_key(gnutls_session_t state, const gnutls_datum_t* identity,
                             gnutls_datum_t* output) {
    const auto secret = get_handshake(state).find_client_secret(get_text(*identity));
    if (!secret) return 1;
    *output = copy_to_datum(secret->bytes);
    return 0;
  }

  static int handle_client_hello(gnutls_session_t state, unsigned /*type*/, unsigned /*when*/,
                                 unsigned /*is_incoming*/, const gnutls_datum_t* /*message*/) {
    return get_handshake(state).check_client_hello();
  }

  static int store_traffic_secret(gnutls_session_t state, const char* label,
                                  const gnutls_datum_t* secret) {
    const bool is_from_server = label == std::string_view("SERVER_TRAFFIC_SECRET_0");
    if (!is_from_server && label != std::string_view("CLIENT_TRAFFIC_SECRET_0")) return 0;
    TlsHandshake& handshake = get_handshake(state);
    auto& bytes = (is_from_server == handshake.session_.is_server() ? handshake.send_secret_
                                                                    : handshake.receive_secret_)
                      .emplace()
                      .bytes;
    RECKON_ASSERT(secret->size == bytes.size());
    std::copy_n(secret->data, bytes.size(), bytes.begin());
    return 0;
  }

  void configure_client(gnutls_session_t state, const TlsSession& session, ServerId id) const {
    std::string protocol_name = format_protocol_name(session.get_channel());
    const gnutls_datum_t protocol = make_datum(protocol_name);
    const std::string name = id.format_name();
    check_gnutls_status(
        gnutls_priority_set(state, session.uses_ticket() ? ticket_priority : key_priority));
    check_gnutls_status(gnutls_credentials_set(state, GNUTLS_CRD_PSK, client_credentials));
    check_gnutls_status(gnutls_alpn_set_protocols(state, &protocol, 1, 0));
    check_gnutls_status(gnutls_server_name_set(state, GNUTLS_NAME_DNS, name.data(), name.size()));
  }

  void configure_server(gnutls_session_t state) const {
    std::array<std::string, kChannels.size()> names;
    std::array<gnutls_datum_t, kChannels.size()> protocols{};
    std::ranges::transform(kChannels, names.begin(), format_protocol_name);
    std::ranges::transform(names, protocols.begin(), make_datum);
    check_gnutls_status(gnutls_priority_set(state, server_priority));
    check_gnutls_status(gnutls_credentials_set(state, GNUTLS_CRD_PSK, server_credentials));
    check_gnutls_status(gnutls_alpn_set_protocols(state, protocols.data(), protocols.size(), 0));
    gnutls_handshake_set_hook_function(state, GNUTLS_HANDSHAKE_CLIENT_HELLO, GNUTLS_HOOK_POST,
                                       handle_client_hello);
  }
};

TlsHandshake::TlsHandshake(TlsSession& session) : session_(session) {
  static const Context context;
  const unsigned side = session.is_server() ? GNUTLS_SERVER : GNUTLS_CLIENT;
  // A session ticket of TLS itself would bypass the key lookup, and so survive revocation.
  check_gnutls_status(gnutls_init(&state_, side | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS));
  gnutls_transport_set_ptr(state_, this);
  gnutls_transport_set_pull_function(state_, Context::read_input);
  gnutls_transport_set_push_function(state_, Context::write_output);
  gnutls_session_set_keylog_function(state_, Context::store_traffic_secret);
  gnutls_handshake_set_timeout(state_, 0);
  if (session.is_server()) {
    context.configure_server(state_);
    return;
  }
  if (const Ticket* ticket = session.tickets_ ? session.tickets_->find_ticket() : nullptr) {
    session.uses_ticket_ = true;
    identity_ = ticket->identity;
    secret_ = ticket->secret;
  } else {
    identity_ = session.own_key_->name;
    secret_ = parse_psk_secret(session.own_key_->secret);
  }
  context.configure_client(state_, session, session.server_id_);
}

std::optional<PskSecret> TlsHandshake::find_client_secret(std::string_view identity) {
  const std::optional<std::string_view> ticket_key_name = parse_ticket_key_name(identity);
  session_.uses_ticket_ = ticket_key_name.has_value();
  session_.peer_key_ = (*session_.key_lookup_)(ticket_key_name.value_or(identity));
  if (session_.peer_key_ == get_undecided_key()) session_.peer_key_.reset();
  if (!session_.peer_key_) return std::nullopt;
  if (!session_.uses_ticket_) return parse_psk_secret(session_.peer_key_->secret);
  if (session_.tickets_ == nullptr) return std::nullopt;
  return session_.tickets_->derive_secret(identity, *session_.peer_key_);
}

int TlsHandshake::check_client_hello() {
  const std::optional<Channel> channel = get_negotiated_channel();
  if (!channel) return refuse_client(GNUTLS_A_NO_APPLICATION_PROTOCOL, make_version_error());

  std::array<char, 64> name{};
  size_t name_size = name.size();
  unsigned name_type = 0;
  if (gnutls_server_name_get(state_, name.data(), &name_size, &name_type, 0) != 0) name_size = 0;
  if (const std::string_view expected_name(name.data(), name_size);
      !session_.server_id_.matches_name(expected_name)) {
    return refuse_client(GNUTLS_A_UNRECOGNIZED_NAME,
                         {ErrorCode::ProtocolError,
                          fmt::format("the peer expects {:?} at this address", expected_name)});
  }

  // Ticket keys travel on Channel::Control, whose secrecy must not depend on an earlier one.
  const AccessKey* const key = session_.peer_key_.get();
  if (key == nullptr || !may_open_channel(key->role, *channel) ||
      (session_.uses_ticket_ && channel == Channel::Control)) {
    return refuse_client(
        GNUTLS_A_ACCESS_DENIED,
        {ErrorCode::AccessDenied, fmt::format("key {:?} may not open channel {}",
                                              key ? key->name : "", static_cast<int>(*channel))});
  }
  return 0;
}

int TlsHandshake::refuse_client(gnutls_alert_description_t alert, Error error) {
  refusal_alert_ = alert;
  refusal_ = std::move(error);
  return GNUTLS_E_USER_ERROR;
}

std::optional<Channel> TlsHandshake::get_negotiated_channel() const {
  gnutls_datum_t protocol{};
  if (gnutls_alpn_get_selected_protocol(state_, &protocol) != 0) return std::nullopt;
  const auto channel = std::ranges::find(kChannels, get_text(protocol), format_protocol_name);
  return channel == kChannels.end() ? std::nullopt : std::optional(*channel);
}

Result<void> TlsHandshake::process_input(std::string_view& input, std::string& output) {
  input_ = input;
  output_ = &output;
  int status = 0;
  // GnuTLS also returns GNUTLS_E_AGAIN after a record that it ignores, such as ChangeCipherSpec.
  do {
    input = input_;
    status = gnutls_handshake(state_);
  } while (status == GNUTLS_E_AGAIN && !input_.empty() && input_.size() < input.size());
  input = input_;
  if (status == GNUTLS_E_AGAIN) return {};
  if (status == 0) return finish_handshake();
  // A client whose ticket is denied repeats the handshake with its key.
  if (status == GNUTLS_E_RECEIVED_ILLEGAL_PARAMETER && session_.is_server() &&
      !session_.uses_ticket_ && has_undecided_keys(*session_.key_lookup_)) {
    session_.is_key_undecided_ = true;
    return {};
  }
  if (refusal_) {
    gnutls_alert_send(state_, GNUTLS_AL_FATAL, refusal_alert_);
  } else if (status != GNUTLS_E_FATAL_ALERT_RECEIVED) {
    gnutls_alert_send_appropriate(state_, status);
  }
  return tl::unexpected(refusal_.value_or(describe_failure(status)));
}

Error TlsHandshake::refuse_key(bool is_denied, std::string& output) {
  output_ = &output;
  gnutls_alert_send(state_, GNUTLS_AL_FATAL,
                    is_denied ? GNUTLS_A_ILLEGAL_PARAMETER : GNUTLS_A_INTERNAL_ERROR);
  if (is_denied) return describe_failure(GNUTLS_E_RECEIVED_ILLEGAL_PARAMETER);
  return {ErrorCode::Unavailable, "the keys may be outdated"};
}

Result<void> TlsHandshake::finish_handshake() {
  const std::optional<Channel> channel = get_negotiated_channel();
  if (!channel || !send_secret_ || !receive_secret_) return tl::unexpected(make_version_error());
  if (!session_.uses_ticket_ && gnutls_kx_get(state_) != GNUTLS_KX_ECDHE_PSK) {
    return make_error(ErrorCode::ProtocolError,
                      "the peer used an access key without a key exchange");
  }
  // A replayed ClientHello does not get this far, so it never has the priority of its channel.
  session_.channel_ = *channel;
  // GnuTLS has sent no session ticket, so it has used neither secret.
  session_.records_.emplace(*send_secret_, *receive_secret_);
  return {};
}

Error TlsHandshake::describe_failure(int status) const {
  if (status == GNUTLS_E_FATAL_ALERT_RECEIVED && !session_.is_server()) {
    switch (const gnutls_alert_description_t alert = gnutls_alert_get(state_)) {
      case GNUTLS_A_NO_APPLICATION_PROTOCOL:
        return make_version_error();
      case GNUTLS_A_UNRECOGNIZED_NAME:
        return {ErrorCode::ProtocolError,
                "the address reaches another server than " + session_.server_id_.format_name()};
      case GNUTLS_A_ACCESS_DENIED:
        return {ErrorCode::AccessDenied,
                fmt::format("key {:?} may not open this channel", session_.own_key_->name)};
      case GNUTLS_A_INTERNAL_ERROR:
        return {ErrorCode::Unavailable,
                "the server cannot verify the key until it has recovered, or has contact with a "
                "monitor quorum"};
      // RFC 8446 allows either for a wrong PSK binder.
      case GNUTLS_A_ILLEGAL_PARAMETER:
      case GNUTLS_A_DECRYPT_ERROR:
        return {ErrorCode::AccessDenied,
                fmt::format("key {:?} was refused: it is unknown, revoked or from another cluster",
                            session_.own_key_->name)};
      default:
        return {ErrorCode::ProtocolError,
                fmt::format("the peer sent TLS alert {}", static_cast<int>(alert))};
    }
  }
  if (status == GNUTLS_E_RECEIVED_ILLEGAL_PARAMETER && session_.is_server()) {
    if (!session_.peer_key_) return {ErrorCode::AccessDenied, "the peer presented no known key"};
    return {ErrorCode::AccessDenied,
            fmt::format("{} for key {:?}",
                        session_.uses_ticket_ ? "invalid or expired ticket" : "wrong secret",
                        session_.peer_key_->name)};
  }
  return {ErrorCode::ProtocolError, fmt::format("TLS error: {}", gnutls_strerror(status))};
}

}  // namespace reckon::net
