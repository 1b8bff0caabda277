#include "net/tls_session.h"

#include "unit/net/transport_fixture.h"

namespace reckon::net {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  TlsSessionTest() {
    EXPECT_TRUE(client_.decrypt("", buffer_, client_output_));
    EXPECT_TRUE(transfer_bytes(client_output_, server_, server_output_));
    EXPECT_TRUE(transfer_bytes(server_output_, client_, client_output_));
    EXPECT_TRUE(client_.is_established());
    EXPECT_FALSE(server_.is_established());
  }

  // Consumes `input` one byte at a time, and returns the plaintext.
  Result<std::string> transfer_bytes(std::string& input, TlsSession& session, std::string& output) {
    std::string plaintext;
    for (const char byte : std::exchange(input, "")) {
      const Result<size_t> size = session.decrypt({&byte, 1}, buffer_, output);
      if (!size) return tl::unexpected(size.error());
      plaintext.append(buffer_.data(), *size);
    }
    return plaintext;
  }

  const AccessKey key_ = make_key("alice", 'a');
  const KeyLookup key_lookup_ = [this](auto) { return std::make_shared<AccessKey>(key_); };
  TlsSession client_{key_, Channel::Bulk};
  TlsSession server_{key_lookup_};
  std::array<char, 1 + TlsSession::kMaxRecordSize> buffer_{};
  std::string client_output_;
  std::string server_output_;
};

TEST_F(TlsSessionTest, DeliversDataAcrossAKeyUpdate) {
  client_.encrypt("before ", client_output_);
  client_.schedule_key_update();
  client_.encrypt("after", client_output_);
  EXPECT_EQ(transfer_bytes(client_output_, server_, server_output_).value(), "before after");
  EXPECT_EQ(server_.get_channel(), Channel::Bulk);
}

TEST_F(TlsSessionTest, RefusesACorruptRecord) {
  client_.encrypt("data", client_output_);
  client_output_.back() ^= 1;
  EXPECT_FALSE(transfer_bytes(client_output_, server_, server_output_));
}

}  // namespace
}  // namespace reckon::net
