#include "gateway/payload/payload_reader.h"

namespace reckon::gateway {

S3Result<PayloadReader> PayloadReader::open(const Input& input, PayloadLimit limit,
                                            Reservation memory, const HashThreads& threads) {
  S3Result<PayloadChecksums> checksums = PayloadChecksums::create(input.headers);
  RECKON_RETURN_IF_ERROR(checksums);
  PayloadReader reader(input, limit, std::move(memory), threads, std::move(*checksums));
  RECKON_RETURN_IF_ERROR(reader.select_decoder(input));
  RECKON_RETURN_IF_ERROR(reader.check_size_limit(reader.declared_size_.value_or(0)));
  return reader;
}

S3Result<void> PayloadReader::select_decoder(const Input& input) {
  const std::string_view format = input.headers.get_value("x-amz-content-sha256");
  // As in S3, Content-Encoding: aws-chunked alone does not select the decoder.
  if (!format.starts_with("STREAMING-")) return {};
  if (format == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    decoder_.emplace(std::nullopt);
  } else if (format == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
             format == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER") {
    if (!input.verifier) {
      return make_http_error(kInvalidRequest, "{} needs a signed request", format);
    }
    decoder_.emplace(input.verifier);
  } else {
    return make_http_error(kNotImplemented, "x-amz-content-sha256 {:?} is not supported", format);
  }
  const auto length = input.headers.find_value("x-amz-decoded-content-length");
  declared_size_ = parse_integer(length.value_or(""));
  // The reservation covers only the declared size, although the encoded body may be far longer.
  if (declared_size_) source_->limit_piece_size(std::max(*declared_size_, 4 * kKiB));
  if (!length || declared_size_) return {};
  return make_http_error(kInvalidArgument, "x-amz-decoded-content-length {:?} is not a number",
                         *length);
}

S3Result<void> PayloadReader::check_size_limit(uint64_t size_bytes) const {
  if (size_bytes <= limit_.max_size_bytes) return {};
  return make_http_error(limit_.error_code, "the content exceeds the limit of {} bytes",
                         limit_.max_size_bytes);
}

Task<HttpResult<Bytes>> PayloadReader::read_piece() {
  // Only what has arrived and the next piece take memory, whatever size the client declares.
  RECKON_CO_RETURN_IF_ERROR(reservation_.grow_to(std::min(
      {decoded_size_ + kMiB, declared_size_.value_or(kStreamMemorySize), kStreamMemorySize})));
  while (true) {
    HttpResult<Bytes> input = co_await source_->read_piece();
    RECKON_CO_RETURN_IF_ERROR(input);
    if (input->empty()) break;
    HttpResult<Bytes> piece = decode_piece(std::move(*input));
    RECKON_CO_RETURN_IF_ERROR(piece);
    co_await checksums_.add_data(*hash_threads_, *piece);
    if (!piece->empty()) co_return piece;
  }
  co_await checksums_.wait_for_hashers();
  RECKON_CO_RETURN_IF_ERROR(verify_payload());
  co_return Bytes();
}

Task<S3Result<std::string>> PayloadReader::read_to_end() {
  std::string content;
  while (true) {
    const HttpResult<Bytes> piece = co_await read_piece();
    RECKON_CO_RETURN_IF_ERROR(piece);
    if (piece->empty()) co_return content;
    content += piece->view();
  }
}

HttpResult<Bytes> PayloadReader::decode_piece(Bytes piece) {
  if (decoder_) {
    S3Result<std::string> data = decoder_->decode_input(piece.view());
    RECKON_RETURN_IF_ERROR(data);
    piece = Bytes::from_string(std::move(*data));
  }
  decoded_size_ += piece.size();
  RECKON_RETURN_IF_ERROR(check_size_limit(decoded_size_));
  if (declared_size_ && decoded_size_ > *declared_size_) {
    return make_http_error(kIncompleteBody, "the content exceeds the declared {} bytes",
                           *declared_size_);
  }
  return piece;
}

S3Result<void> PayloadReader::verify_payload() {
  const S3Result<FieldList> trailers = decoder_ ? decoder_->finish_input() : FieldList();
  RECKON_RETURN_IF_ERROR(trailers);
  if (declared_size_ && decoded_size_ != declared_size_) {
    return make_http_error(kIncompleteBody, "the content has {} bytes, not the declared {}",
                           decoded_size_, *declared_size_);
  }
  return checksums_.verify_digests(*trailers).map(
      [&](PayloadDigests digests) { digests_ = std::move(digests); });
}

}  // namespace reckon::gateway
