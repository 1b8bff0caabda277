#include "http/http_connection.h"

#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cstring>

#include "common/assertion.h"
#include "http/text_encoding.h"

namespace reckon {
namespace {

namespace http = boost::beast::http;

// Also the limit of a chunk header and of the trailers.
constexpr size_t kMaxHeadSize = 32 * kKiB;
constexpr size_t kMaxHeaderCount = 256;
// The client's chunk size, so that it sends each piece without copying it.
constexpr uint64_t kPieceSize = kMiB;
// A body up to this size is copied behind the head, to be sent by the same system call.
constexpr size_t kMaxCoalescedSize = 32 * kKiB;
// The sizes that are transferred for one pass of a TransferGate.
constexpr size_t kMinGatedSize = 64 * kKiB;
constexpr size_t kMaxGatedSize = 256 * kKiB;

tl::unexpected<HttpError> make_head_size_error() {
  return make_http_error(kRequestHeaderSectionTooLarge,
                         "a request may have {} headers of {} bytes in total", kMaxHeaderCount,
                         kMaxHeadSize);
}

bool starts_with_line_end(const auto& input) {
  const char first = *static_cast<const char*>(input.data().data());
  return first == '\r' || first == '\n';
}

std::string format_chunk(std::string_view data) {
  return fmt::format("{:x}\r\n{}\r\n", data.size(), data);
}

// Returns whether `data` is one complete request, with nothing behind it.
bool is_single_request(boost::asio::const_buffer data) {
  http::request_parser<http::string_body> parser;
  parser.header_limit(kMaxHeadSize);
  parser.body_limit(kMaxHeadSize);
  boost::beast::error_code error;
  while (!error && !parser.is_done() && data.size() > 0) data += parser.put(data, error);
  return !error && parser.is_done() && data.size() == 0;
}

// The authority of an absolute target replaces the Host header (RFC 9112, section 3.2).
HttpResult<HttpRequest> convert_head(const http::request_header<>& head) {
  HttpRequest request{.method = head.method_string()};
  std::string_view target_text = head.target();
  const std::string scheme = to_lower_case(target_text.substr(0, target_text.find('/') + 2));
  const bool is_absolute = scheme == "http://" || scheme == "https://";
  if (is_absolute) {
    target_text.remove_prefix(scheme.size());
    const std::string_view authority = target_text.substr(0, target_text.find_first_of("/?"));
    target_text.remove_prefix(authority.size());
    request.headers.merge_field("host", authority);
  }
  for (const auto& header : head) {
    if (request.headers.size() == kMaxHeaderCount) return make_head_size_error();
    if (is_absolute && header.name() == http::field::host) continue;
    request.headers.merge_field(to_lower_case(header.name_string()), header.value());
  }
  HttpResult<RequestTarget> target = parse_request_target(target_text);
  RECKON_RETURN_IF_ERROR(target);
  request.target = std::move(*target);
  if (is_absolute && request.target.path.empty()) request.target.path.push_back('/');

  const size_t host_count = head.count(http::field::host);
  const std::string_view host = request.headers.get_value("host");
  if (host_count > 1 || (host_count == 0 && head.version() >= 11) ||
      encode_percent(host, ":[]%!$&'()*+,;=") != host) {
    return make_http_error(kInvalidRequest, "a request needs exactly one valid Host header");
  }
  return request;
}

// As http::buffer_body, but input that was received in the free space is not copied.
struct InPlaceBody {
  // The free space.
  using value_type = std::span<char>;

  // NOLINTNEXTLINE(readability-identifier-naming): Beast requires this name.
  struct reader {
    template <bool kIsRequest, typename Fields>
    reader(http::header<kIsRequest, Fields>& /*head*/, value_type& body) : free_space(body) {}
    static void init(const boost::optional<uint64_t>& /*size*/, boost::beast::error_code& error) {
      error = {};
    }
    static void finish(boost::beast::error_code& error) { error = {}; }

    size_t put(boost::asio::const_buffer input, boost::beast::error_code& error) {
      const size_t size = std::min(input.size(), free_space.size());
      if (size > 0 && input.data() != free_space.data())
        std::memcpy(free_space.data(), input.data(), size);
      free_space = free_space.subspan(size);
      error = size < input.size() ? http::error::need_buffer : boost::beast::error_code();
      return size;
    }

    value_type& free_space;
  };
};

}  // namespace

struct HttpConnection::Parser {
  boost::beast::flat_static_buffer<kMaxHeadSize> input;
  std::optional<http::request_parser<InPlaceBody>> request;
};

HttpConnection::HttpConnection(ClientSocket& socket, uint64_t id)
    : socket_(socket), id_(id), parser_(std::make_unique_for_overwrite<Parser>()) {}

HttpConnection::~HttpConnection() = default;

Task<HttpResult<size_t>> HttpConnection::receive_data(std::span<char> buffer) {
  const Result<size_t> size = co_await socket_.read_some(buffer);
  if (!size) {
    co_return make_http_error(
        size.error().code == ErrorCode::Timeout ? kRequestTimeout : kIncompleteBody, "{}",
        size.error().message);
  }
  ungated_input_bytes_ += *size;
  if (transfer_gate_ && ungated_input_bytes_ >= kMinGatedSize) {
    co_await transfer_gate_(std::exchange(ungated_input_bytes_, 0));
  }
  co_return *size;
}

Task<HttpResult<void>> HttpConnection::receive_input() {
  auto& input = parser_->input;
  if (input.size() == kMaxHeadSize) co_return make_head_size_error();
  const auto space = input.prepare(kMaxHeadSize - input.size());
  const HttpResult<size_t> size =
      co_await receive_data({static_cast<char*>(space.data()), space.size()});
  RECKON_CO_RETURN_IF_ERROR(size);
  input.commit(*size);
  last_read_size_ = *size;
  co_return {};
}

// The end of a body passes through the parser's input, so that its read also shows whether a
// further request has arrived.
Task<HttpResult<void>> HttpConnection::advance_body() {
  auto& parser = *parser_->request;
  const uint64_t remaining_size = parser.content_length_remaining().value_or(0);
  if (parser_->input.size() > 0 || remaining_size < kMaxHeadSize)
    co_return co_await advance_parser();
  const std::span<char> free_space = parser.get().body();
  const HttpResult<size_t> size = co_await receive_data(
      free_space.first(std::min({free_space.size(), remaining_size - 1, kMaxGatedSize})));
  RECKON_CO_RETURN_IF_ERROR(size);
  boost::beast::error_code error;
  const size_t parsed_size = parser.put(boost::asio::const_buffer(free_space.data(), *size), error);
  RECKON_ASSERT(parsed_size == *size, "the parser refused a body of known size: {}",
                error.message());
  co_return {};
}

Task<HttpResult<void>> HttpConnection::advance_parser() {
  auto& [input, request] = *parser_;
  if (input.size() == 0) co_return co_await receive_input();
  boost::beast::error_code error;
  input.consume(request->put(input.data(), error));
  if (!error || error == http::error::need_buffer) co_return {};
  if (error == http::error::need_more) co_return co_await receive_input();
  if (error == http::error::header_limit) co_return make_head_size_error();
  co_return make_http_error(kInvalidRequest, "invalid HTTP request: {}", error.message());
}

// RFC 9112, section 2.2.
Task<HttpResult<void>> HttpConnection::skip_empty_lines() {
  auto& input = parser_->input;
  for (size_t skipped_size = 0; skipped_size < kMaxHeadSize; ++skipped_size) {
    if (input.size() == 0) RECKON_CO_RETURN_IF_ERROR(co_await receive_input());
    if (!starts_with_line_end(input)) break;
    input.consume(1);
  }
  co_return {};
}

Task<bool> HttpConnection::wait_for_request() {
  socket_.restart_timeout();
  co_return is_reusable_ && (co_await skip_empty_lines()).has_value();
}

// Input is read only when the parser needs it, so the last read had the start of the next request.
MonotonicTime HttpConnection::get_arrival_time() const {
  const std::optional<MonotonicTime> end_time = socket_.find_delayed_arrival_time();
  const MonotonicTime min_time = socket_.get_min_arrival_time();
  if (!end_time || *end_time <= min_time) return min_time;
  return is_single_request(parser_->input.data()) ? *end_time : min_time;
}

Task<HttpResult<HttpRequest>> HttpConnection::read_request() {
  socket_.restart_timeout();
  is_reusable_ = false;
  is_head_request_ = false;
  body_bytes_ = 0;
  piece_size_ = kPieceSize;
  transfer_gate_ = nullptr;
  ungated_input_bytes_ = 0;
  started_text_size_.reset();
  const MonotonicTime arrival_time = get_arrival_time();
  const MonotonicTime max_arrival_time = parser_->input.size() == last_read_size_
                                             ? socket_.get_max_arrival_time()
                                             : MonotonicTime::max();
  auto& parser = parser_->request.emplace();
  parser.header_limit(kMaxHeadSize);
  // Each operation has its own limit.
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  while (!parser.is_header_done()) RECKON_CO_RETURN_IF_ERROR(co_await advance_parser());

  is_head_request_ = parser.get().method() == http::verb::head;
  HttpResult<HttpRequest> request = convert_head(parser.get());
  RECKON_CO_RETURN_IF_ERROR(request);

  request->is_connection_closed = [this] { return socket_.is_closed_by_peer(); };
  request->has_unread_input = [this] { return socket_.has_unread_input(); };
  request->has_buffered_input = [this] { return parser_->input.size() > 0; };
  request->uses_tls = socket_.uses_tls();
  request->connection_id = id_;
  request->arrival_time = arrival_time;
  request->max_arrival_time = max_arrival_time;
  request->get_last_input_time = [this] { return socket_.get_last_input_time(); };
  request->set_transfer_gate = [this](TransferGate gate) { transfer_gate_ = std::move(gate); };
  request->body_size = parser.content_length().value_or(0);
  if (const auto encoding = request->headers.find_value("transfer-encoding")) {
    if (to_lower_case(*encoding) != "chunked") {
      co_return make_http_error(kNotImplemented, "Transfer-Encoding {:?} is not supported",
                                *encoding);
    }
    request->body_size.reset();
  }
  // HTTP/1.0 has neither Expect nor chunks (RFC 9110, section 10.1.1; RFC 9112, section 6.1).
  const bool is_version_1_0 = parser.get().version() < 11;
  expects_continue_ =
      !is_version_1_0 && to_lower_case(request->headers.get_value("expect")) == "100-continue";
  is_reusable_ = parser.keep_alive() && !(is_version_1_0 && parser.chunked());
  co_return request;
}

Task<HttpResult<Bytes>> HttpConnection::read_piece() {
  if (std::exchange(expects_continue_, false)) co_await write_data("HTTP/1.1 100 Continue\r\n\r\n");
  auto& parser = *parser_->request;
  if (parser.is_done()) co_return Bytes();

  const size_t capacity =
      std::min(parser.content_length_remaining().value_or(piece_size_), piece_size_);
  const auto buffer = std::make_shared_for_overwrite<char[]>(capacity);
  auto& free_space = parser.get().body();
  free_space = {buffer.get(), capacity};
  while (!free_space.empty() && !parser.is_done()) {
    RECKON_CO_RETURN_IF_ERROR(co_await advance_body());
  }
  body_bytes_ += capacity - free_space.size();
  co_return Bytes(buffer, {buffer.get(), capacity - free_space.size()});
}

std::string HttpConnection::format_head(const HttpResponse& response) const {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  std::string head = fmt::format("HTTP/1.1 {} {}\r\nConnection: {}\r\n", response.status, reason,
                                 is_reusable_ ? "keep-alive" : "close");
  for (const auto& [name, value] : response.headers) {
    head.append(name).append(": ").append(value).append("\r\n");
  }
  if (started_text_size_) {
    head += "Transfer-Encoding: chunked\r\n";
  } else if (response.status != 204 && response.status != 304) {
    head += fmt::format("Content-Length: {}\r\n", response.text.size() + response.stream_size);
  }
  return head += "\r\n";
}

void HttpConnection::check_request_end() {
  // After an unanswered Expect, botocore 1.29 misreads the next response on the connection.
  if (!parser_->request->is_done() || expects_continue_) is_reusable_ = false;
}

Task<void> HttpConnection::write_keep_alive(HttpResponse start) {
  if (parser_->request->get().version() < 11) co_return;
  socket_.restart_timeout();
  std::string output = format_chunk(" ");
  if (!started_text_size_) {
    check_request_end();
    started_text_size_ = start.text.size();
    output = format_head(start) + format_chunk(start.text);
  }
  co_await write_data(output);
}

Task<void> HttpConnection::finish_started_response(const HttpResponse& response) {
  std::string output = format_chunk(response.text.substr(*started_text_size_));
  if (response.status == 200) {
    output += format_chunk("");
  } else {
    is_reusable_ = false;
  }
  body_bytes_ += response.text.size();
  co_await write_data(output);
}

Task<HttpResult<void>> HttpConnection::write_response(HttpResponse response) {
  socket_.restart_timeout();
  if (started_text_size_) {
    co_await finish_started_response(response);
    co_return {};
  }
  check_request_end();
  std::string output = format_head(response);
  if (is_head_request_) response = {};
  output += response.text;
  body_bytes_ += response.text.size();
  for (uint64_t size = 0; size < response.stream_size;) {
    HttpResult<Bytes> piece = co_await response.stream->read_piece();
    if (!piece) is_reusable_ = false;
    RECKON_CO_RETURN_IF_ERROR(piece);
    std::optional<size_t> sent_size = piece->size();
    if (response.stream_size <= kMaxCoalescedSize) {
      output += piece->view();
    } else {
      // A gate may delay the piece.
      const bool is_continued = !transfer_gate_ && !piece->empty();
      if (!co_await write_data(std::exchange(output, {}), nullptr, is_continued)) co_return {};
      sent_size = co_await write_piece(std::move(*piece), *response.stream);
      if (!sent_size) co_return {};
    }
    size += *sent_size;
    body_bytes_ += *sent_size;
  }
  co_await write_data(output);
  co_return {};
}

Task<std::optional<size_t>> HttpConnection::write_piece(Bytes piece, ByteSource& source) {
  size_t size = piece.size();
  const ClientSocket::StallHandler handler{source.get_stall_duration(),
                                           [&] { return source.should_release_buffers(); },
                                           [&](size_t kept_size) {
                                             piece = {};
                                             source.release_buffers(size - kept_size);
                                             size = kept_size;
                                           }};
  const bool is_sent = co_await write_data(piece.view(), &handler);
  co_return is_sent ? std::optional(size) : std::nullopt;
}

Task<bool> HttpConnection::write_data(std::string_view data,
                                      const ClientSocket::StallHandler* handler,
                                      bool is_continued) {
  ClientSocket::Output output = socket_.create_output(handler);
  output.is_continued = is_continued;
  Result<void> result;
  while (result && !data.empty() && output.handler == handler) {
    output.data = transfer_gate_ ? data.substr(0, kMaxGatedSize) : data;
    data.remove_prefix(output.data.size());
    if (transfer_gate_ && output.data.size() >= kMinGatedSize) {
      co_await transfer_gate_(output.data.size());
    }
    result = co_await socket_.write_output(output);
  }
  // After a reset, the requests that have arrived are still executed: ffmpeg pipelines its last
  // uploads and exits without reading the responses.
  if (has_error_code(result, ErrorCode::Timeout)) is_reusable_ = false;
  co_return result.has_value();
}

Task<void> HttpConnection::drain_input() {
  socket_.close_output();
  if (is_reusable_) co_return;
  do {
    parser_->input.clear();
  } while (co_await receive_input());
}

}  // namespace reckon
