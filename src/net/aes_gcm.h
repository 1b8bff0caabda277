#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace reckon::net {

// AES-128-GCM under one key. On x86-64 it comes from intel-ipsec-mb, which unlike OpenSSL 3.0 uses
// the vector AES instructions (journal/tls-record-layer.md). Not thread-safe.
class AesGcm {
 public:
  static constexpr size_t kTagSize = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  explicit AesGcm(const Key& key);

  // Encrypts `message` in place, except for its last kTagSize bytes, which receive the tag.
  void encrypt(const Nonce& nonce, std::string_view associated_data, std::span<char> message);

  // Writes the plaintext of `message`, which ends with the tag, to `output`. Returns false if the
  // tag is wrong; `output` must then not be used.
  [[nodiscard]] bool decrypt(const Nonce& nonce, std::string_view associated_data,
                             std::string_view message, char* output);

 private:
  struct KeySchedule;
  struct Deleter {
    void operator()(KeySchedule* schedule) const;
  };

  std::unique_ptr<KeySchedule, Deleter> schedule_;
};

}  // namespace reckon::net
