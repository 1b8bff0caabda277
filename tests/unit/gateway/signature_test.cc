// The requests and signatures are the Signature Version 4 examples of the Amazon S3 API Reference.

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "gateway/payload/payload_reader.h"
#include "net/event_loop.h"
#include "unit/gateway/test_requests.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
constexpr HttpTime kExampleTime{1'369'353'600s};
const FieldList::Field kHost{"host", "examplebucket.s3.amazonaws.com"};
const FieldList::Field kEmptyPayload{
    "x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"};

HttpRequest make_request(std::string method, std::string_view target, Fields headers,
                         std::string_view signature) {
  headers.emplace_back("x-amz-date", "20130524T000000Z");
  std::ranges::sort(headers);
  std::string names;
  for (const auto& [name, value] : headers) names += (names.empty() ? "" : ";") + name;
  headers.emplace_back("authorization",
                       fmt::format("AWS4-HMAC-SHA256 "
                                   "Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/"
                                   "aws4_request,SignedHeaders={},Signature={}",
                                   names, signature));
  return {std::move(method), *parse_request_target(target), make_fields(headers)};
}

HttpRequest make_get_request() {
  return make_request("GET", "/test.txt", {kHost, kEmptyPayload, {"range", "bytes=0-9"}},
                      "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
}

S3Result<SignatureVerifier> verify_request(const HttpRequest& request,
                                           HttpTime time = kExampleTime) {
  return parse_signature(request, time).and_then([&](const SignatureClaim& claim) {
    return SignatureVerifier::verify_request(request, claim, kSecret);
  });
}

TEST(Signature, AcceptsTheHeaderExamples) {
  for (const HttpRequest& request : {
           make_get_request(),
           make_request("PUT", "/test$file.text",
                        {kHost,
                         {"date", "Fri, 24 May 2013 00:00:00 GMT"},
                         {"x-amz-storage-class", "REDUCED_REDUNDANCY"},
                         {"x-amz-content-sha256",
                          encode_hex(compute_digest("sha256", "Welcome to Amazon S3."))}},
                        "98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd"),
           make_request("GET", "/?lifecycle", {kHost, kEmptyPayload},
                        "fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543"),
           make_request("GET", "/?prefix=J&max-keys=2", {kHost, kEmptyPayload},
                        "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"),
       }) {
    EXPECT_EQ(get_code(verify_request(request)), "OK") << request.target.path;
  }
}

TEST(Signature, RejectsChangedAndOldRequests) {
  HttpRequest request = make_get_request();
  EXPECT_EQ(get_code(verify_request(request, kExampleTime + 16min)), "RequestTimeTooSkewed");
  EXPECT_EQ(get_code(verify_request(request, kExampleTime - 16min)), "RequestTimeTooSkewed");
  request.target.query.add_field("acl", "");
  EXPECT_EQ(get_code(verify_request(request)), "SignatureDoesNotMatch");
  request = make_get_request();
  request.headers.merge_field("range", "20-29");
  EXPECT_EQ(get_code(verify_request(request)), "SignatureDoesNotMatch");
  request = make_get_request();
  request.headers.add_field("x-amz-acl", "public-read");
  EXPECT_EQ(get_code(verify_request(request)), "AccessDenied");
}

TEST(Signature, RejectsEveryTruncatedHeader) {
  const HttpRequest original = make_get_request();
  for (size_t size = 0; size < original.headers.get_value("authorization").size(); ++size) {
    Fields headers(original.headers.begin(), original.headers.end());
    headers.back().second.resize(size);
    EXPECT_FALSE(verify_request({original.method, original.target, make_fields(headers)})) << size;
  }
}

TEST(Signature, AcceptsThePresignedExampleUntilItExpires) {
  const HttpRequest request{
      "GET",
      *parse_request_target(
          "/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256"
          "&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request"
          "&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host"
          "&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"),
      make_fields({kHost})};
  EXPECT_EQ(get_code(verify_request(request, kExampleTime + 24h)), "OK");
  EXPECT_EQ(get_code(verify_request(request, kExampleTime + 24h + 1s)), "AccessDenied");
  EXPECT_EQ(get_code(verify_request(request, kExampleTime - 1h)), "AccessDenied");
}

class SplitSource final : public ByteSource {
 public:
  SplitSource(std::string_view data, size_t piece_size)
      : data_(Bytes::copy_from(data)), piece_size_(piece_size) {}

  Task<HttpResult<Bytes>> read_piece() override {
    co_return std::exchange(data_, data_.slice(piece_size_)).slice(0, piece_size_);
  }

 private:
  Bytes data_;
  size_t piece_size_;
};

S3Result<std::string> read_payload(const FieldList& headers,
                                   const std::optional<SignatureVerifier>& verifier,
                                   std::string_view body, size_t piece_size = kMiB) {
  SplitSource source(body, piece_size);
  FairBudget memory("memory", kGiB);
  EventLoop loop;
  const HashThreads threads{loop};
  auto reader = PayloadReader::open({source, {}, headers, verifier}, {kMiB, kEntityTooLarge},
                                    {memory, {}}, threads);
  RECKON_RETURN_IF_ERROR(reader);
  std::optional<S3Result<std::string>> content;
  TaskScope tasks;
  tasks.spawn(
      forward_result(reader->read_to_end(), [&](auto result) { content = std::move(result); }));
  loop.run_until([&] { return content.has_value(); });
  return *content;
}

struct ChunkedExample {
  ChunkedExample(Fields headers, const std::array<std::string_view, 4>& signatures,
                 std::string_view trailers)
      : body(fmt::format("10000;chunk-signature={}\r\n{}\r\n400;chunk-signature={}\r\n{}\r\n0;"
                         "chunk-signature={}\r\n{}\r\n",
                         signatures[1], std::string(65'536, 'a'), signatures[2],
                         std::string(1024, 'a'), signatures[3], trailers)) {
    headers.insert(headers.end(), {{"host", "s3.amazonaws.com"},
                                   {"content-encoding", "aws-chunked"},
                                   {"x-amz-decoded-content-length", "66560"},
                                   {"x-amz-storage-class", "REDUCED_REDUNDANCY"}});
    request = make_request("PUT", "/examplebucket/chunkObject.txt", headers, signatures[0]);
  }

  S3Result<std::string> read_body(std::string_view text, size_t piece_size = kMiB) const {
    return read_payload(request.headers, verify_request(request).value(), text, piece_size);
  }

  std::string_view read_changed_body(const char* old_text, const char* new_text) const {
    return get_code(read_body(absl::StrReplaceAll(body, {{old_text, new_text}})));
  }

  std::string body;
  HttpRequest request;
};

TEST(Payload, VerifiesSignedChunks) {
  const ChunkedExample example(
      {{"content-length", "66824"}, {"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"}},
      {"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
       "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
       "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
       "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"},
      "");
  for (const size_t piece_size : {1, 7, 4096, 100'000}) {
    EXPECT_EQ(example.read_body(example.body, piece_size), std::string(66'560, 'a'));
  }
  EXPECT_EQ(example.read_changed_body("aa\r\n400", "ab\r\n400"), "SignatureDoesNotMatch");
  EXPECT_EQ(example.read_changed_body("=b6c6", "=0000"), "SignatureDoesNotMatch");
  EXPECT_EQ(example.read_changed_body("\n400;", "\n3ff;"), "InvalidRequest");
  EXPECT_EQ(get_code(example.read_body(example.body.substr(0, example.body.find("400;")))),
            "IncompleteBody");
}

TEST(Payload, VerifiesSignedTrailers) {
  const ChunkedExample example(
      {{"x-amz-trailer", "x-amz-checksum-crc32c"},
       {"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"}},
      {"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
       "b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
       "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
       "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"},
      "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:"
      "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n");
  EXPECT_EQ(example.read_body(example.body), std::string(66'560, 'a'));
  EXPECT_EQ(example.read_changed_body("sOO8", "AAAA"), "SignatureDoesNotMatch");
  EXPECT_EQ(get_code(example.read_body(example.body.substr(0, example.body.find("x-amz")))),
            "BadDigest");
}

TEST(Payload, VerifiesUnsignedChunks) {
  const FieldList headers =
      make_fields({{"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
                   {"x-amz-decoded-content-length", "9"},
                   {"x-amz-trailer", "x-amz-checksum-crc32"}});
  const auto read_chunks = [&](const std::string& chunks) {
    return read_payload(headers, {}, chunks + "\r\n0\r\nx-amz-checksum-crc32:y/Q5Jg==\r\n\r\n");
  };
  EXPECT_EQ(read_chunks("4\r\n1234\r\n5\r\n56789"), "123456789");
  EXPECT_EQ(get_code(read_chunks("9\r\n987654321")), "BadDigest");
  EXPECT_EQ(get_code(read_chunks("4\r\n1234")), "IncompleteBody");
  EXPECT_EQ(get_code(read_chunks("ffffffffffffffff\r\n1234")), "IncompleteBody");
  EXPECT_EQ(get_code(read_chunks("-1")), "InvalidRequest");
  EXPECT_EQ(get_code(read_chunks(std::string(5000, '0'))), "InvalidRequest");
}

TEST(Payload, VerifiesEachChecksumAlgorithm) {
  for (const auto& [algorithm, check_value] :
       Fields{{"crc32", "cbf43926"},
              {"crc32c", "e3069283"},
              {"crc64nvme", "ae8b14860a799888"},
              {"sha1", "f7c3bc1d808e04732adf679965ccc34ca7ae3441"}}) {
    const FieldList headers =
        make_fields({{"x-amz-checksum-" + algorithm, encode_base64(*decode_hex(check_value))}});
    EXPECT_EQ(get_code(read_payload(headers, {}, "123456789", 2)), "OK") << algorithm;
    EXPECT_EQ(get_code(read_payload(headers, {}, "12345678")), "BadDigest") << algorithm;
  }
}

TEST(Payload, LimitsABodyOfUnknownSize) {
  EXPECT_EQ(get_code(read_payload({}, {}, std::string(kMiB, 'a'))), "OK");
  EXPECT_EQ(get_code(read_payload({}, {}, std::string(kMiB + 1, 'a'))), "EntityTooLarge");
}

}  // namespace
}  // namespace reckon::gateway
