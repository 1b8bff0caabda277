#pragma once

#include "gateway/fair_budget.h"
#include "gateway/payload/aws_chunked_decoder.h"
#include "gateway/payload/payload_checksums.h"

namespace reckon::gateway {

struct PayloadLimit {
  uint64_t max_size_bytes = 0;
  HttpErrorCode error_code;
};

// Decodes and verifies the content of an upload. It reports the end only if the size, the
// signatures and the checksums are all correct, so commit nothing before that.
class PayloadReader final : public ByteSource {
 public:
  struct Input {
    // Must outlive the reader.
    ByteSource& source;
    std::optional<uint64_t> size_bytes;
    // Select the encoding and the checksums.
    const FieldList& headers;
    // Absent unless the request has a Signature Version 4.
    const std::optional<SignatureVerifier>& verifier;
  };

  static S3Result<PayloadReader> open(const Input& input, PayloadLimit limit, Reservation memory,
                                      const HashThreads& threads);

  S3Result<void> require_checksum(const std::string& header_name) {
    return checksums_.require_checksum(header_name);
  }
  Task<HttpResult<Bytes>> read_piece() override;
  Task<S3Result<std::string>> read_to_end();
  // Valid after the end.
  const PayloadDigests& get_digests() const { return digests_; }

 private:
  PayloadReader(const Input& input, PayloadLimit limit, Reservation memory,
                const HashThreads& threads, PayloadChecksums checksums)
      : hash_threads_(&threads),
        source_(&input.source),
        limit_(limit),
        reservation_(std::move(memory)),
        checksums_(std::move(checksums)),
        declared_size_(input.size_bytes) {}

  S3Result<void> select_decoder(const Input& input);
  S3Result<void> check_size_limit(uint64_t size_bytes) const;
  HttpResult<Bytes> decode_piece(Bytes piece);
  S3Result<void> verify_payload();

  const HashThreads* hash_threads_;
  ByteSource* source_;
  PayloadLimit limit_;
  // Covers the pieces that the caller still holds.
  Reservation reservation_;
  PayloadChecksums checksums_;
  std::optional<AwsChunkedDecoder> decoder_;
  std::optional<uint64_t> declared_size_;
  uint64_t decoded_size_ = 0;
  PayloadDigests digests_;
};

}  // namespace reckon::gateway
