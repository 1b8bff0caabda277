#include "gateway/payload/payload_checksums.h"

#include <absl/strings/ascii.h>

#include "gateway/auth/signature_v4.h"

namespace reckon::gateway {
namespace {

// MD5 takes about 100 us for this much, which is more than a handoff to another thread.
constexpr size_t kMinBackgroundSize = 64 * kKiB;

}  // namespace

bool is_checksum_header(std::string_view name) {
  return name.starts_with(kChecksumPrefix) && Hasher::create(name.substr(kChecksumPrefix.size()));
}

std::string format_checksum_algorithm(std::string_view header_name) {
  return absl::AsciiStrToUpper(std::string(header_name.substr(kChecksumPrefix.size())));
}

S3Result<std::string> parse_checksum_algorithm(const FieldList& headers) {
  const std::optional<std::string_view> algorithm = headers.find_value("x-amz-checksum-algorithm");
  if (!algorithm) return "";
  std::string header_name = fmt::format("{}{}", kChecksumPrefix, to_lower_case(*algorithm));
  if (is_checksum_header(header_name)) return header_name;
  return make_http_error(kNotImplemented, "the checksum algorithm {:?} is not supported",
                         *algorithm);
}

S3Result<PayloadChecksums> PayloadChecksums::create(const FieldList& headers) {
  PayloadChecksums checksums;
  if (const auto md5 = headers.find_value("content-md5")) {
    checksums.md5_.expected_digest = decode_base64(*md5).value_or("");
    if (checksums.md5_.expected_digest->size() != kMd5Size) {
      return make_http_error(kInvalidDigest, "Content-MD5 {:?} is not an MD5 in base64", *md5);
    }
  }
  const auto sha256 = headers.find_value("x-amz-content-sha256");
  if (sha256 && sha256 != kUnsignedPayload && !sha256->starts_with("STREAMING-")) {
    checksums.content_sha256_ = {Hasher::create("sha256"), decode_hex(*sha256)};
  }
  RECKON_RETURN_IF_ERROR(checksums.select_checksum(headers));
  return checksums;
}

S3Result<void> PayloadChecksums::select_checksum(const FieldList& headers) {
  checksum_name_ = to_lower_case(headers.get_value("x-amz-trailer"));
  for (const auto& [name, value] : headers) {
    if (!is_checksum_header(name)) continue;
    if (!checksum_name_.empty()) {
      return make_http_error(kInvalidRequest, "{:?} and {:?} exclude each other", checksum_name_,
                             name);
    }
    checksum_name_ = name;
    checksum_.expected_digest = decode_base64(value).value_or("");
  }
  const std::string algorithm = to_lower_case(headers.get_value("x-amz-sdk-checksum-algorithm"));
  if (!checksum_name_.ends_with(algorithm)) {
    return make_http_error(kInvalidRequest,
                           "the request has no checksum of the declared algorithm {:?}", algorithm);
  }
  if (checksum_name_.empty()) return {};
  if (!is_checksum_header(checksum_name_)) {
    return make_http_error(kNotImplemented, "the trailer {:?} is not supported", checksum_name_);
  }
  checksum_.hasher = Hasher::create(checksum_name_.substr(kChecksumPrefix.size()));
  return {};
}

S3Result<void> PayloadChecksums::require_checksum(const std::string& header_name) {
  if (checksum_name_.empty()) {
    checksum_name_ = header_name;
    checksum_.hasher = Hasher::create(header_name.substr(kChecksumPrefix.size()));
    is_checksum_declared_ = false;
  }
  if (checksum_name_ == header_name) return {};
  return make_http_error(kInvalidRequest, "the upload uses {}, not {}", header_name,
                         checksum_name_);
}

Task<void> PayloadChecksums::add_data(const HashThreads& threads, Bytes data) {
  co_await wait_for_hashers();
  for (const Check* check : {&md5_, &content_sha256_, &checksum_}) {
    if (!check->hasher) continue;
    if (data.size() < kMinBackgroundSize || !check->hasher->is_slow()) {
      check->hasher->add_data(data.view());
    } else if (check == &md5_ && threads.md5_pool != nullptr) {
      submit_md5(threads, data);
    } else {
      threads.loop.run_in_background(
          [hasher = check->hasher, data] { hasher->add_data(data.view()); },
          running_hashers_.emplace_back().get_callback());
    }
  }
}

void PayloadChecksums::submit_md5(const HashThreads& threads, const Bytes& data) {
  // A delay of each piece would limit the rate of a long upload.
  const bool may_wait = upload_registration_ == nullptr;
  if (may_wait) upload_registration_ = threads.md5_pool->register_upload();
  // Keeps the input alive even if the upload is abandoned.
  Callback<> on_done = [hasher = md5_hasher_, data,
                        set_done = running_hashers_.emplace_back().get_callback()]() mutable {
    set_done();
  };
  threads.md5_pool->submit(
      md5_hasher_->stage_data(data.view()), may_wait,
      [post_callback = threads.post_callback, on_done = std::move(on_done)]() mutable {
        post_callback(std::move(on_done));
      });
}

Task<void> PayloadChecksums::wait_for_hashers() {
  for (const Future<>& finished : running_hashers_) co_await finished;
  running_hashers_.clear();
}

S3Result<PayloadDigests> PayloadChecksums::verify_digests(const FieldList& trailers) {
  for (const auto& [name, value] : trailers) {
    if (name != checksum_name_ || !is_checksum_declared_ || checksum_.expected_digest) {
      return make_http_error(kInvalidRequest, "x-amz-trailer does not declare the trailer {:?}",
                             name);
    }
    checksum_.expected_digest = decode_base64(value);
  }
  if (content_sha256_.hasher &&
      content_sha256_.hasher->finish_digest() != content_sha256_.expected_digest) {
    return make_http_error(kContentSha256Mismatch, "x-amz-content-sha256 does not match the body");
  }
  const std::string md5 = md5_.hasher->finish_digest();
  if (md5_.expected_digest && md5 != md5_.expected_digest) {
    return make_http_error(kBadDigest, "Content-MD5 does not match the body");
  }
  PayloadDigests digests{.md5_hex = encode_hex(md5)};
  if (!checksum_.hasher) return digests;
  const std::string checksum = checksum_.hasher->finish_digest();
  if (is_checksum_declared_ && checksum != checksum_.expected_digest) {
    return make_http_error(kBadDigest, "{} is missing or does not match the body", checksum_name_);
  }
  digests.checksum = {checksum_name_, encode_base64(checksum)};
  return digests;
}

}  // namespace reckon::gateway
