#include "net/tls_record_layer.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "net/tls_session.h"
#include "unit/net/tls_record_builder.h"
#include "unit/net/transport_fixture.h"

namespace reckon::net {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxContentSize = TlsRecordLayer::kMaxContentSize;

// The client is OpenSSL with its own record layer, and the server is a TlsSession.
class OpenSslPeerTest : public testing::Test {
 protected:
  OpenSslPeerTest() {
    // As a later release would, it prefers another wire version.
    const std::string protocols =
        fmt::format("\x0areckon/{}/1\x0areckon/{}/1", kWireVersion + 1, kWireVersion);
    SSL_set_alpn_protos(client_, reinterpret_cast<const uint8_t*>(protocols.data()),
                        protocols.size());
    SSL_set_tlsext_host_name(client_, "monitor");
    SSL_set_psk_client_callback(client_, provide_key);
    SSL_set_bio(client_, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    for (int round = 0; round < 3 && SSL_connect(client_) != 1; ++round) receive_on_server();
    EXPECT_TRUE(SSL_is_init_finished(client_)) << SSL_state_string_long(client_);
  }

  ~OpenSslPeerTest() override {
    SSL_free(client_);
    SSL_CTX_free(context_);
  }

  static unsigned provide_key(SSL* /*ssl*/, const char* /*hint*/, char* identity,
                              unsigned /*identity_capacity*/, uint8_t* secret,
                              unsigned /*secret_capacity*/) {
    std::ranges::copy("alice", identity);
    std::fill_n(secret, AccessKey::kSecretSize, 'a');
    return AccessKey::kSecretSize;
  }

  // Passes the client's output to the server, `part_size` bytes at a time.
  std::string receive_on_server(size_t part_size = 100'000) {
    std::string part(part_size, '\0');
    std::string buffer(part_size + kMaxContentSize, '\0');
    std::string plaintext;
    std::string output;
    for (size_t size = 0; BIO_read_ex(SSL_get_wbio(client_), part.data(), part_size, &size) == 1;) {
      plaintext.append(buffer, 0, server_.decrypt({part.data(), size}, buffer, output).value());
    }
    BIO_write(SSL_get_rbio(client_), output.data(), output.size());
    return plaintext;
  }

  void expect_round_trip(size_t size, size_t part_size) {
    std::string expected(size, '\0');
    for (size_t index = 0; index < size; ++index) expected[index] = static_cast<char>(index % 251);
    ASSERT_EQ(SSL_write(client_, expected.data(), size), size);
    EXPECT_EQ(receive_on_server(part_size), expected);

    std::string ciphertext;
    server_.encrypt(expected, ciphertext);
    BIO_write(SSL_get_rbio(client_), ciphertext.data(), ciphertext.size());
    std::string actual(size, '\0');
    for (size_t offset = 0, read_size = 0; offset < size; offset += read_size) {
      ASSERT_EQ(SSL_read_ex(client_, &actual[offset], size - offset, &read_size), 1);
    }
    EXPECT_EQ(actual, expected);
  }

  const KeyLookup key_lookup_ = [](auto) {
    return std::make_shared<AccessKey>(make_key("alice", 'a'));
  };
  TlsSession server_{key_lookup_};
  SSL_CTX* context_ = SSL_CTX_new(TLS_client_method());
  SSL* client_ = SSL_new(context_);
};

TEST_F(OpenSslPeerTest, ExchangesDataOfAnySizeInPartsOfAnySize) {
  for (const size_t size : {1, 15, 16, 17, 4096, 16383, 16384, 16385, 70'000}) {
    for (const size_t part_size : {100'000, 1, 3, 5, 23, 16405, 16406, 16407}) {
      expect_round_trip(size, part_size);
    }
  }
}

TEST_F(OpenSslPeerTest, FollowsKeyUpdatesInBothDirections) {
  for (const int kind : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(client_, kind), 1);
    expect_round_trip(100, 7);
    server_.schedule_key_update();
    expect_round_trip(100, 1000);
  }
}

TEST_F(OpenSslPeerTest, RemovesPadding) {
  SSL_set_block_padding(client_, 512);
  expect_round_trip(1, 1000);
}

TEST_F(OpenSslPeerTest, FailsOnAnAlert) {
  expect_round_trip(1, 1000);
  SSL_shutdown(client_);
  EXPECT_THROW(receive_on_server(), tl::bad_expected_access<Error>);
}

TEST_F(OpenSslPeerTest, AnswersACorruptRecordWithAnAlert) {
  expect_round_trip(1, 1000);
  std::string buffer(2 * kMaxContentSize, '\0');
  std::string output;
  ASSERT_FALSE(server_.decrypt(TlsRecordBuilder({}).build_record("wrong key\x17"), buffer, output));
  BIO_write(SSL_get_rbio(client_), output.data(), output.size());
  EXPECT_LE(SSL_read(client_, buffer.data(), 1), 0);
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

class TlsRecordLayerTest : public testing::Test {
 protected:
  std::string encrypt_record(std::string_view content) {
    std::string record;
    sender_.encrypt(content, record);
    return record;
  }

  Result<size_t> decrypt_stream(std::string_view ciphertext) {
    return TlsRecordLayer(second_secret_, first_secret_).decrypt(ciphertext, buffer_);
  }

  // Returns the error that the sender gets from the receiver's answer to `ciphertext`.
  std::string get_alert_message(std::string_view ciphertext) {
    TlsRecordLayer receiver(second_secret_, first_secret_);
    EXPECT_FALSE(receiver.decrypt(ciphertext, buffer_));
    std::string alert;
    receiver.append_alert(alert);
    const Result<size_t> size =
        TlsRecordLayer(first_secret_, second_secret_).decrypt(alert, buffer_);
    return size ? "" : size.error().message;
  }

  std::string build_first_record(std::string_view inner_plaintext) const {
    return TlsRecordBuilder(first_secret_).build_record(inner_plaintext);
  }

  const TrafficSecret first_secret_{{1}};
  const TrafficSecret second_secret_{{2}};
  TlsRecordLayer sender_{first_secret_, second_secret_};
  std::array<char, 2 * kMaxContentSize> buffer_{};
};

TEST_F(TlsRecordLayerTest, DeliversNothingFromARecordWithAnyBitChanged) {
  const std::string record = encrypt_record("data");
  EXPECT_EQ(decrypt_stream(record).value(), 4);
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string corrupt = record;
    corrupt[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(decrypt_stream(corrupt).value_or(0), 0) << "bit " << bit;
  }
}

TEST_F(TlsRecordLayerTest, RefusesRepeatedSkippedAndReflectedRecords) {
  const std::string first = encrypt_record("data");
  const std::string second = encrypt_record("data");
  EXPECT_EQ(decrypt_stream(first + second).value(), 8);
  EXPECT_FALSE(decrypt_stream(first + first));
  EXPECT_FALSE(decrypt_stream(second));
  EXPECT_FALSE(sender_.decrypt(first, buffer_));
}

TEST_F(TlsRecordLayerTest, RefusesAPayloadSizeOutsideTheLimits) {
  EXPECT_FALSE(decrypt_stream({"\x17\x03\x03\x00\x10", 5}));
  EXPECT_TRUE(decrypt_stream("\x17\x03\x03\x40\x11"));
  EXPECT_FALSE(decrypt_stream("\x17\x03\x03\x40\x12"));
}

TEST_F(TlsRecordLayerTest, RefusesAuthenticRecordsWithInvalidContent) {
  for (const std::string_view inner_plaintext : {
           ""sv,
           "\0\0\0"sv,                // Only padding.
           "\x01\x14"sv,              // ChangeCipherSpec.
           "\x15"sv,                  // An empty alert.
           "\x16"sv,                  // An empty handshake message.
           "\x18\0\0\1\2\x16"sv,      // A KeyUpdate with an undefined value.
           "\x18\0\0\1\0\x18\x16"sv,  // Data after a KeyUpdate, under the old key.
           "\x04\0\0\0\x16"sv,        // NewSessionTicket.
       }) {
    EXPECT_EQ(get_alert_message(build_first_record(inner_plaintext)),
              "the peer sent the TLS alert \"Unexpected message\"");
  }
  const std::string padded = "\x17" + std::string(kMaxContentSize + 1, '\0');
  EXPECT_EQ(get_alert_message(build_first_record(padded).substr(0, 100)),
            "the peer sent the TLS alert \"Record overflow\"");
}

TEST_F(TlsRecordLayerTest, DoesNotAnswerAnAlert) {
  EXPECT_EQ(get_alert_message(build_first_record("\x02\x14\x15")), "");
}

TEST_F(TlsRecordLayerTest, KeepsTrailingZerosOfTheContentAndAcceptsAnEmptyRecord) {
  EXPECT_EQ(decrypt_stream(build_first_record("a\0\0\x17\0\0"sv)).value(), 3);
  EXPECT_EQ(decrypt_stream(build_first_record("\x17")).value(), 0);
}

TEST_F(TlsRecordLayerTest, LimitsTheKeyUpdatesInOneCall) {
  std::string stream;
  for (size_t count = 1; count <= TlsRecordLayer::kMaxKeyUpdatesPerCall; ++count) {
    sender_.schedule_key_update();
    stream += encrypt_record("a");
    EXPECT_EQ(decrypt_stream(stream).value(), count);
  }
  sender_.schedule_key_update();
  EXPECT_FALSE(decrypt_stream(stream + encrypt_record("a")));
}

TEST_F(TlsRecordLayerTest, UpdatesItsKeyBeforeTheUsageLimit) {
  std::string record = encrypt_record("a");
  const size_t record_size = record.size();
  for (int count = 0; record.size() == record_size; ++count) {
    ASSERT_LT(count, 1 << 24);
    record.clear();
    sender_.encrypt("a", record);
  }
  TlsRecordBuilder builder(first_secret_);
  builder.update_key();
  EXPECT_TRUE(record.ends_with(builder.build_record("a\x17")));
}

}  // namespace
}  // namespace reckon::net
