#pragma once

#include "gateway/payload/md5_pool.h"
#include "gateway/s3/s3_error.h"
#include "http/http_message.h"
#include "runtime/task.h"

namespace reckon::gateway {

inline constexpr std::string_view kChecksumPrefix = "x-amz-checksum-";
inline constexpr const char* kChecksumTypeName = "x-amz-checksum-type";

// Returns whether `name` is a header such as x-amz-checksum-crc32, with a supported algorithm.
bool is_checksum_header(std::string_view name);
// Returns "CRC32" for x-amz-checksum-crc32.
std::string format_checksum_algorithm(std::string_view header_name);
// Returns the checksum header that x-amz-checksum-algorithm selects, or no text.
S3Result<std::string> parse_checksum_algorithm(const FieldList& headers);

struct PayloadDigests {
  std::string md5_hex;
  // The x-amz-checksum-* header or trailer of the request.
  std::optional<FieldList::Field> checksum;
};

// Where the large pieces of one event loop's payloads are hashed.
struct HashThreads {
  Scheduler& loop;
  // If null, MD5 runs on the loop's background threads, as the other hashes do.
  Md5Pool* md5_pool = nullptr;
  // Runs its argument on `loop`. Any thread may call it.
  std::function<void(Callback<>)> post_callback;
};

// Computes the MD5 of a payload, and verifies Content-MD5, x-amz-content-sha256 and
// x-amz-checksum-*.
class PayloadChecksums {
 public:
  // Fails if the headers are malformed.
  static S3Result<PayloadChecksums> create(const FieldList& headers);
  // Computes the checksum `header_name` even if the request lacks it, and fails if the request has
  // another. Call it before add_data().
  S3Result<void> require_checksum(const std::string& header_name);

  // Large `data` is hashed on background threads, one for each checksum, and this returns before
  // they finish. Call wait_for_hashers() before verify_digests().
  Task<void> add_data(const HashThreads& threads, Bytes data);
  Task<void> wait_for_hashers();
  S3Result<PayloadDigests> verify_digests(const FieldList& trailers);

 private:
  struct Check {
    // Null if the request has no such checksum.
    std::shared_ptr<Hasher> hasher;
    std::optional<std::string> expected_digest;
  };

  S3Result<void> select_checksum(const FieldList& headers);
  void submit_md5(const HashThreads& threads, const Bytes& data);

  std::shared_ptr<Md5Hasher> md5_hasher_ = std::make_shared<Md5Hasher>();
  Check md5_{md5_hasher_};
  // Set by the first submit_md5().
  std::shared_ptr<const void> upload_registration_;
  Check content_sha256_;
  Check checksum_;
  std::string checksum_name_;
  bool is_checksum_declared_ = true;
  std::vector<Future<>> running_hashers_;
};

}  // namespace reckon::gateway
