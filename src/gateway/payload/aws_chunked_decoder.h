#pragma once

#include "gateway/auth/signature_v4.h"
#include "gateway/s3/digest.h"

namespace reckon::gateway {

// Decodes a body with "Content-Encoding: aws-chunked", from input that is split at any points:
//
//   HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF    for each chunk
//   0[;chunk-signature=SIGNATURE] CRLF
//   NAME:VALUE CRLF                                        for each trailer
//   CRLF
class AwsChunkedDecoder {
 public:
  // With a `verifier`, every chunk and the trailers must be signed.
  explicit AwsChunkedDecoder(std::optional<SignatureVerifier> verifier)
      : verifier_(std::move(verifier)) {}

  // Returns the data in `input`. It is authentic only once finish_input() has succeeded.
  S3Result<std::string> decode_input(std::string_view input);
  // Returns the trailers.
  S3Result<FieldList> finish_input();

 private:
  enum class State : uint8_t { ChunkHeader, ChunkData, ChunkEnd, Trailers };

  S3Result<void> handle_line(std::string_view line);
  S3Result<void> start_chunk(std::string_view header);
  S3Result<void> verify_chunk();

  std::optional<SignatureVerifier> verifier_;
  State state_ = State::ChunkHeader;
  std::string partial_line_;
  // The bytes since the last chunk's data.
  size_t framing_size_ = 0;

  uint64_t remaining_chunk_size_ = 0;
  std::string chunk_signature_;
  std::unique_ptr<Hasher> chunk_hasher_;

  FieldList trailers_;
  std::string trailer_signature_;
};

}  // namespace reckon::gateway
