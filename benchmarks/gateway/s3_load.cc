// A closed-loop load generator for an S3 server on loopback. It signs every request, and checks the
// status of every reply and every byte read.

#include <absl/time/clock.h>

#include <boost/asio.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>

#include "../data_path/load_program.h"
#include "bench/zipf_distribution.h"
#include "common/assertion.h"
#include "gateway/s3/digest.h"
#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr double kZipfExponent = 0.8;
constexpr size_t kContentOffsetCount = kMiB;
constexpr size_t kReadSize = 128 * kKiB;

struct Options : LoadOptions {
  uint16_t port = 0;
  std::string access_key_id;
  std::string secret;
  size_t thread_count = 1;
};

// What the connections do until `end_time`, or until they have written `put_count` objects.
struct Phase {
  bool is_put = true;
  uint64_t put_count = UINT64_MAX;
  absl::Time window_start = absl::InfiniteFuture();
  absl::Time end_time = absl::InfiniteFuture();
  std::atomic<uint64_t> next_put_index = 0;
};

// The connections of one thread.
class LoadThread {
 public:
  LoadThread(const Options& options, Phase& phase) : options_(options), phase_(phase) {
    // The fixed seed gives every thread and process the same content.
    std::ranges::generate(random_bytes_, std::mt19937_64(std::hash<std::string>()(options.prefix)));
    for (std::string_view scope = scope_; !scope.empty();) {
      signing_key_ = compute_hmac_sha256(signing_key_, take_field(scope, '/'));
    }
  }

  bench::LatencyHistogram run_connections(size_t connection_count) {
    for (size_t index = 0; index < connection_count; ++index) {
      asio::co_spawn(context_, run_connection(), [](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);
      });
    }
    context_.run();
    return latencies_;
  }

 private:
  std::string format_head(uint64_t index, size_t body_size) const {
    const std::string_view method = phase_.is_put ? "PUT" : "GET";
    const std::string path = fmt::format("/default/{}/{}", options_.prefix, index);
    constexpr std::string_view kSignedHeaders = "host;x-amz-content-sha256;x-amz-date";
    const std::string canonical_request = fmt::format(
        "{}\n{}\n\nhost:127.0.0.1\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{}\n\n{}\n"
        "UNSIGNED-PAYLOAD",
        method, path, timestamp_, kSignedHeaders);
    const std::string string_to_sign =
        fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp_, scope_,
                    encode_hex(compute_digest("sha256", canonical_request)));
    return fmt::format(
        "{} {} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {}\r\n"
        "x-amz-content-sha256: UNSIGNED-PAYLOAD\r\nx-amz-date: {}\r\n"
        "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}\r\n\r\n",
        method, path, body_size, timestamp_, options_.access_key_id, scope_, kSignedHeaders,
        encode_hex(compute_hmac_sha256(signing_key_, string_to_sign)));
  }

  // Compares each read with `expected_body` in the receive buffer, which a body parser would copy.
  static asio::awaitable<void> verify_response(asio::ip::tcp::socket& socket,
                                               boost::beast::flat_buffer& input, uint64_t index,
                                               std::string_view expected_body) {
    http::response_parser<http::empty_body> parser;
    parser.body_limit(UINT64_MAX);
    co_await http::async_read_header(socket, input, parser, asio::use_awaitable);
    RECKON_ASSERT(parser.get().result_int() == 200, "object {}: status {}", index,
                  parser.get().result_int());
    RECKON_ASSERT(parser.content_length() == expected_body.size(),
                  "object {} has the wrong Content-Length", index);
    while (true) {
      const std::string_view part(static_cast<const char*>(input.data().data()), input.size());
      RECKON_ASSERT(expected_body.starts_with(part), "object {} is wrong", index);
      expected_body.remove_prefix(part.size());
      input.clear();
      if (expected_body.empty()) co_return;
      input.commit(co_await socket.async_read_some(input.prepare(kReadSize), asio::use_awaitable));
    }
  }

  asio::awaitable<void> run_connection() {
    asio::ip::tcp::socket socket(context_);
    socket.connect({asio::ip::address_v4::loopback(), options_.port});
    socket.set_option(asio::ip::tcp::no_delay(true));
    boost::beast::flat_buffer input;
    input.reserve(kReadSize);
    while (absl::Now() < phase_.end_time) {
      const uint64_t index =
          phase_.is_put ? phase_.next_put_index++ : popularity_.draw_index(random_generator_);
      if (index >= phase_.put_count) break;
      const auto content =
          std::string_view(random_bytes_).substr(index % kContentOffsetCount, options_.size_bytes);
      const std::string_view body = phase_.is_put ? content : "";
      const std::string head = format_head(index, body.size());

      const absl::Time start_time = absl::Now();
      const std::array<asio::const_buffer, 2> output{asio::buffer(head), asio::buffer(body)};
      co_await asio::async_write(socket, output, asio::use_awaitable);
      co_await verify_response(socket, input, index, phase_.is_put ? "" : content);
      const absl::Time end_time = absl::Now();
      if (end_time >= phase_.window_start && end_time < phase_.end_time) {
        latencies_.record_latency(absl::ToChronoNanoseconds(end_time - start_time));
      }
    }
  }

  const Options& options_;
  Phase& phase_;
  // Each object is a different range of these.
  std::string random_bytes_ = std::string(kContentOffsetCount + options_.size_bytes, '\0');
  const bench::ZipfDistribution popularity_{std::max<uint64_t>(options_.object_count, 1),
                                            kZipfExponent};
  bench::RandomGenerator random_generator_;

  const std::string timestamp_ =
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone());
  const std::string scope_ = timestamp_.substr(0, 8) + "/us-east-1/s3/aws4_request";
  std::string signing_key_ = "AWS4" + options_.secret;

  asio::io_context context_{1};
  bench::LatencyHistogram latencies_;
};

bench::LatencyHistogram run_phase(const Options& options, Phase phase) {
  std::vector<std::future<bench::LatencyHistogram>> threads(options.thread_count);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::async(std::launch::async, [&, index] {
      return LoadThread(options, phase)
          .run_connections((options.concurrency + index) / options.thread_count);
    });
  }
  bench::LatencyHistogram latencies;
  for (auto& thread : threads) latencies.merge_from(thread.get());
  return latencies;
}

void run_load(const Options& options) {
  if (!options.skips_preload) run_phase(options, {.put_count = options.object_count});
  if (options.duration_s == 0) return;
  const absl::Time start_time =
      std::max(absl::Now(), absl::UnixEpoch() + absl::Seconds(options.start_time_unix_s));
  absl::SleepFor(start_time - absl::Now());
  print_report(
      options,
      run_phase(options, {.is_put = options.workload == "put",
                          .window_start = start_time + absl::Seconds(options.window_start_s),
                          .end_time = start_time + absl::Seconds(options.duration_s)}));
}

}  // namespace
}  // namespace reckon::gateway

int main(int argc, char** argv) {
  reckon::gateway::Options options;
  CLI::App app("Generate load on the bucket \"default\" of an S3 server on loopback");
  app.add_option("--port", options.port)->required();
  app.add_option("--access-key-id", options.access_key_id)->required();
  app.add_option("--secret", options.secret)->required();
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  reckon::add_load_options(app, options);
  CLI11_PARSE(app, argc, argv);
  reckon::gateway::run_load(options);
}
