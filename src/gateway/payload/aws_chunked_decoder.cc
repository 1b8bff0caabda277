#include "gateway/payload/aws_chunked_decoder.h"

namespace reckon::gateway {
namespace {

constexpr size_t kMaxFramingSize = 4 * kKiB;

}  // namespace

S3Result<std::string> AwsChunkedDecoder::decode_input(std::string_view input) {
  std::string output;
  output.reserve(input.size());
  while (!input.empty()) {
    if (state_ == State::ChunkData) {
      const std::string_view data = input.substr(0, remaining_chunk_size_);
      input.remove_prefix(data.size());
      output += data;
      if (verifier_) chunk_hasher_->add_data(data);
      remaining_chunk_size_ -= data.size();
      if (remaining_chunk_size_ == 0) state_ = State::ChunkEnd;
      framing_size_ = 0;
      continue;
    }
    if (++framing_size_ > kMaxFramingSize) {
      return make_http_error(kInvalidRequest, "a chunk header or the trailers exceed {} bytes",
                             kMaxFramingSize);
    }
    partial_line_ += input.front();
    input.remove_prefix(1);
    if (partial_line_.ends_with('\n')) {
      RECKON_RETURN_IF_ERROR(handle_line(trim_whitespace(std::exchange(partial_line_, {}))));
    }
  }
  return output;
}

S3Result<void> AwsChunkedDecoder::handle_line(std::string_view line) {
  if (state_ == State::ChunkHeader) return start_chunk(line);
  if (state_ == State::ChunkEnd) {
    if (!line.empty()) return make_http_error(kInvalidRequest, "a chunk exceeds its declared size");
    state_ = State::ChunkHeader;
    return verify_chunk();
  }
  // Clients differ in the empty lines that they put between trailers.
  if (line.empty()) return {};
  std::string name = to_lower_case(take_field(line, ':'));
  if (name == "x-amz-trailer-signature") {
    trailer_signature_ = trim_whitespace(line);
  } else {
    trailers_.merge_field(std::move(name), trim_whitespace(line));
  }
  return {};
}

S3Result<void> AwsChunkedDecoder::start_chunk(std::string_view header) {
  const std::optional<uint64_t> size = parse_integer(take_field(header, ';'), 16);
  if (!size) return make_http_error(kInvalidRequest, "a chunk size is not a hexadecimal number");
  remaining_chunk_size_ = *size;
  chunk_signature_ = take_field(header, '=') == "chunk-signature" ? header : "";
  if (verifier_) chunk_hasher_ = Hasher::create("sha256");
  state_ = *size > 0 ? State::ChunkData : State::Trailers;
  return *size > 0 ? S3Result<void>() : verify_chunk();
}

S3Result<void> AwsChunkedDecoder::verify_chunk() {
  if (!verifier_) return {};
  return verifier_->verify_chunk(chunk_hasher_->finish_digest(), chunk_signature_);
}

S3Result<FieldList> AwsChunkedDecoder::finish_input() {
  if (state_ != State::Trailers || !partial_line_.empty()) {
    return make_http_error(kIncompleteBody, "the aws-chunked body is truncated");
  }
  if (verifier_ && trailers_.size() > 0) {
    std::string text;
    for (const auto& [name, value] : trailers_) text += fmt::format("{}:{}\n", name, value);
    RECKON_RETURN_IF_ERROR(verifier_->verify_trailers(text, trailer_signature_));
  }
  return std::move(trailers_);
}

}  // namespace reckon::gateway
