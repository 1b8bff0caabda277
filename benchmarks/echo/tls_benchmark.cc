// Compares TlsSession with the libraries alone: the CPU time of both ends of a TLS 1.3 connection
// with a pre-shared key, in memory. See journal/tls-record-layer.md.

#include <benchmark/benchmark.h>
#include <gnutls/gnutls.h>
#include <malloc.h>
#include <openssl/ssl.h>

#include <deque>

#include "common/assertion.h"
#include "net/event_loop.h"
#include "net/tls_session.h"

namespace reckon::net {
namespace {

const AccessKey kKey{"client", std::string(AccessKey::kSecretSize, 'k')};

template <bool kUsesTicket>
class ReckonPair {
 public:
  ReckonPair() {
    static EventLoop loop;
    static TicketExchange tickets(loop, 1h, [](const Frame&) {});
    if (tickets.find_ticket() == nullptr) {
      tickets.start_key_rotation();
      tickets.handle_frame(tickets.build_initial_frames(Channel::Data, &kKey).at(0), true, true);
    }
    if (kUsesTicket) client_.enable_tickets(tickets);
    server_.enable_tickets(tickets);
    static std::array<char, 2 * TlsSession::kMaxRecordSize> plaintext;
    std::string output;
    for (TlsSession* session : {&client_, &server_, &client_, &server_}) {
      RECKON_ASSERT(session->decrypt(std::exchange(output, ""), plaintext, output));
    }
  }

  void transfer_data(std::string_view data, std::span<char> output) {
    std::string alert;
    ciphertext_.clear();
    client_.encrypt(data, ciphertext_);
    RECKON_ASSERT(server_.decrypt(ciphertext_, output, alert) == data.size());
  }

 private:
  KeyLookup key_lookup_ = [](auto) { return std::make_shared<AccessKey>(kKey); };
  TlsSession client_{kKey, Channel::Data};
  TlsSession server_{key_lookup_};
  std::string ciphertext_;
};

class GnuTlsPair {
 public:
  GnuTlsPair() {
    static const Configuration configuration;
    for (const int side : {0, 1}) {
      gnutls_session_t& session = sessions_[side];
      gnutls_init(&session, (side == 0 ? GNUTLS_CLIENT : GNUTLS_SERVER) | GNUTLS_NONBLOCK |
                                GNUTLS_NO_TICKETS);
      gnutls_priority_set(session, configuration.priority);
      gnutls_credentials_set(
          session, GNUTLS_CRD_PSK,
          side == 0 ? static_cast<void*>(configuration.client) : configuration.server);
      gnutls_transport_set_ptr2(session, &pipes_[side], &pipes_[1 - side]);
      gnutls_transport_set_pull_function(session, Pipe::read_bytes);
      gnutls_transport_set_push_function(session, Pipe::write_bytes);
    }
    for (const int side : {0, 1})
      RECKON_ASSERT(gnutls_handshake(sessions_[side]) == GNUTLS_E_AGAIN);
    for (const int side : {0, 1}) RECKON_ASSERT(gnutls_handshake(sessions_[side]) == 0);
  }
  ~GnuTlsPair() { std::ranges::for_each(sessions_, gnutls_deinit); }

  void transfer_data(std::string_view data, std::span<char> output) {
    for (size_t offset = 0; offset < data.size();) {
      const ssize_t size = gnutls_record_send(sessions_[0], &data[offset], data.size() - offset);
      RECKON_ASSERT(size > 0 && gnutls_record_recv(sessions_[1], &output[offset], size) == size);
      offset += size;
    }
  }

 private:
  struct Configuration {
    gnutls_priority_t priority = nullptr;
    gnutls_psk_client_credentials_t client = nullptr;
    gnutls_psk_server_credentials_t server = nullptr;

    Configuration() {
      gnutls_priority_init(&priority,
                           "NONE:+VERS-TLS1.3:+AES-128-GCM:+AEAD:+SIGN-ALL:+GROUP-X25519:+ECDHE-"
                           "PSK:%DISABLE_TLS13_COMPAT_MODE",
                           nullptr);
      gnutls_psk_allocate_client_credentials(&client);
      gnutls_psk_allocate_server_credentials(&server);
      gnutls_psk_set_server_credentials_function(server, provide_secret);
      gnutls_psk_set_client_credentials_function(
          client, [](gnutls_session_t session, char** name, gnutls_datum_t* secret) {
            *name = gnutls_strdup(kKey.name.c_str());
            return provide_secret(session, *name, secret);
          });
    }

    static int provide_secret(gnutls_session_t /*session*/, const char* /*name*/,
                              gnutls_datum_t* secret) {
      *secret = {reinterpret_cast<uint8_t*>(gnutls_strdup(kKey.secret.c_str())),
                 AccessKey::kSecretSize};
      return 0;
    }
  };

  struct Pipe {
    std::string bytes;
    size_t offset = 0;

    static ssize_t read_bytes(void* pointer, void* data, size_t capacity) {
      Pipe& pipe = *static_cast<Pipe*>(pointer);
      const ssize_t size = pipe.bytes.copy(static_cast<char*>(data), capacity, pipe.offset);
      pipe.offset += size;
      if (pipe.offset == pipe.bytes.size()) pipe.bytes.resize(pipe.offset = 0);
      errno = EAGAIN;
      return size > 0 ? size : -1;
    }

    static ssize_t write_bytes(void* pointer, const void* data, size_t size) {
      static_cast<Pipe*>(pointer)->bytes.append(static_cast<const char*>(data), size);
      return size;
    }
  };

  std::array<gnutls_session_t, 2> sessions_{};
  std::array<Pipe, 2> pipes_;
};

class OpenSslPair {
 public:
  OpenSslPair() {
    std::array<BIO*, 2> pipes{};
    BIO_new_bio_pair(&pipes[0], 0, &pipes[1], 0);
    SSL_set_bio(client_, pipes[0], pipes[0]);
    SSL_set_bio(server_, pipes[1], pipes[1]);
    SSL_connect(client_);
    SSL_accept(server_);
    RECKON_ASSERT(SSL_connect(client_) == 1 && SSL_accept(server_) == 1);
  }
  ~OpenSslPair() {
    SSL_free(client_);
    SSL_free(server_);
  }

  void transfer_data(std::string_view data, std::span<char> output) {
    for (size_t offset = 0; offset < data.size(); offset += TlsSession::kMaxRecordSize) {
      const int size = std::min(data.size() - offset, TlsSession::kMaxRecordSize);
      RECKON_ASSERT(SSL_write(client_, &data[offset], size) == size &&
                    SSL_read(server_, &output[offset], size) == size);
    }
  }

 private:
  static unsigned provide_secret(SSL* /*ssl*/, const char* /*name*/, uint8_t* secret,
                                 unsigned /*capacity*/) {
    std::ranges::copy(kKey.secret, secret);
    return kKey.secret.size();
  }

  static SSL_CTX* create_context() {
    SSL_CTX* const context = SSL_CTX_new(TLS_method());
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set1_groups_list(context, "X25519");
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_psk_server_callback(context, provide_secret);
    SSL_CTX_set_psk_client_callback(context, [](SSL* ssl, const char*, char* name, unsigned,
                                                uint8_t* secret, unsigned capacity) {
      std::ranges::copy("client", name);
      return provide_secret(ssl, name, secret, capacity);
    });
    return context;
  }

  static inline SSL_CTX* const kContext = create_context();
  SSL* client_ = SSL_new(kContext);
  SSL* server_ = SSL_new(kContext);
};

template <typename Pair>
void measure_handshake(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) const Pair pair;
  const size_t initial_size = ::mallinfo2().uordblks;
  const std::deque<Pair> pairs(100);
  state.counters["bytes_per_end"] = 0.5 * (::mallinfo2().uordblks - initial_size) / pairs.size();
}

template <typename Pair>
void measure_records(benchmark::State& state) {
  Pair pair;
  const std::string data(state.range(), 'x');
  std::string output(2 * (data.size() + TlsSession::kMaxRecordSize), '\0');
  for ([[maybe_unused]] auto iteration : state) pair.transfer_data(data, output);
}

void add_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(100)->Arg(4096)->Arg(128 * kKiB);
}

BENCHMARK(measure_handshake<OpenSslPair>);
BENCHMARK(measure_handshake<GnuTlsPair>);
BENCHMARK(measure_handshake<ReckonPair<false>>);
BENCHMARK(measure_handshake<ReckonPair<true>>);
BENCHMARK(measure_records<OpenSslPair>)->Apply(add_sizes);
BENCHMARK(measure_records<GnuTlsPair>)->Apply(add_sizes);
BENCHMARK(measure_records<ReckonPair<true>>)->Apply(add_sizes);

}  // namespace
}  // namespace reckon::net
