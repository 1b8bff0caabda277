#pragma once

#include <openssl/evp.h>

#include "net/tls_record_layer.h"

namespace reckon::net {

// Protects arbitrary inner plaintexts, which TlsRecordLayer::encrypt() cannot produce.
class TlsRecordBuilder {
 public:
  explicit TlsRecordBuilder(const TrafficSecret& secret) : secret_(secret) {}

  // `inner_plaintext` is the content, its type and any padding.
  std::string build_record(std::string_view inner_plaintext) {
    const size_t size = inner_plaintext.size() + AesGcm::kTagSize;
    const std::string header{23, 3, 3, static_cast<char>(size >> 8), static_cast<char>(size)};
    std::string payload(inner_plaintext);
    payload.resize(size);
    auto nonce = expand_label<AesGcm::Nonce>("iv");
    for (size_t index = 0; index < 8; ++index) nonce[11 - index] ^= record_count_ >> 8 * index;
    ++record_count_;
    AesGcm(expand_label<AesGcm::Key>("key")).encrypt(nonce, header, payload);
    return header + payload;
  }

  void update_key() {
    secret_.bytes = expand_label<decltype(secret_.bytes)>("traffic upd");
    record_count_ = 0;
  }

 private:
  // HKDF-Expand-Label (RFC 8446 section 7.1) for at most one block of output.
  template <typename Output>
  Output expand_label(const std::string& label) const {
    Output output{};
    const std::string input = std::string{0, sizeof output, static_cast<char>(6 + label.size())} +
                              "tls13 " + label + std::string{0, 1};
    std::array<uint8_t, 32> block{};
    EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, secret_.bytes.data(),
              secret_.bytes.size(), reinterpret_cast<const uint8_t*>(input.data()), input.size(),
              block.data(), block.size(), nullptr);
    std::copy_n(block.begin(), output.size(), output.begin());
    return output;
  }

  TrafficSecret secret_;
  uint64_t record_count_ = 0;
};

}  // namespace reckon::net
