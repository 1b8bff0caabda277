#pragma once

// Digests are raw bytes, most significant first.

#include <memory>
#include <string>
#include <string_view>

namespace reckon::gateway {

inline constexpr size_t kMd5Size = 16;

class Hasher {
 public:
  // `algorithm` is "md5", "sha1", "sha256", "crc32", "crc32c" or "crc64nvme"; otherwise returns
  // null.
  static std::unique_ptr<Hasher> create(std::string_view algorithm);
  virtual ~Hasher() = default;

  virtual void add_data(std::string_view data) = 0;
  // Returns whether add_data() takes longer than a handoff of large data to another thread.
  virtual bool is_slow() const { return true; }
  // Must be the last call.
  virtual std::string finish_digest() = 0;
};

std::string compute_digest(std::string_view algorithm, std::string_view data);
// Returns the CRC of the concatenation of two inputs, given their CRCs.
std::string combine_crcs(std::string_view algorithm, std::string_view first_crc,
                         std::string_view second_crc, uint64_t second_size);
std::string compute_hmac_sha256(std::string_view key, std::string_view data);

// The running time does not depend on where the arguments differ.
bool are_signatures_equal(std::string_view left, std::string_view right);

}  // namespace reckon::gateway
