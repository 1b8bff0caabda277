#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/units.h"
#include "http/http_error.h"
#include "reckon/bytes.h"
#include "runtime/task.h"

namespace reckon {

// Headers or query parameters, in order.
class FieldList {
 public:
  using Field = std::pair<std::string, std::string>;

  // A repeated header is one field whose values are joined by commas (RFC 9110, section 5.3).
  void merge_field(std::string name, std::string_view value);
  void add_field(std::string name, std::string value) {
    fields_.emplace_back(std::move(name), std::move(value));
  }

  std::optional<std::string_view> find_value(std::string_view name) const;
  // Empty if the field is absent.
  std::string_view get_value(std::string_view name) const { return find_value(name).value_or(""); }
  bool contains(std::string_view name) const { return find_value(name).has_value(); }

  size_t size() const { return fields_.size(); }
  auto begin() const { return fields_.begin(); }
  auto end() const { return fields_.end(); }

 private:
  std::vector<Field> fields_;
};

// A sequence of bytes that is read piece by piece.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Returns about 1 MiB at most, or no bytes at the end. Must not be called after the end or an
  // error.
  virtual Task<HttpResult<Bytes>> read_piece() = 0;
  // Asks the source to buffer at most `size_bytes` for each further piece.
  virtual void limit_piece_size(uint64_t /*size_bytes*/) {}

  // A consumer has stalled once it has waited this long for its client to take one piece.
  virtual Duration get_stall_duration() const { return 1s; }
  // For a consumer that has stalled. Returns whether release_buffers() is worth its cost.
  virtual bool should_release_buffers() const { return false; }
  // The consumer has dropped the last piece. The next one starts with its last `unread_size` bytes.
  virtual void release_buffers(size_t /*unread_size*/) {}
};

// Without percent-encoding. Dot segments in `path` are ordinary text.
struct RequestTarget {
  std::string path;
  FieldList query;
};

HttpResult<RequestTarget> parse_request_target(std::string_view text);

// The kernel measures the times of an HttpRequest in ticks, which have at most this length.
inline constexpr Duration kInputTimeError = 10ms;

// Completes when a connection may transfer the next `size_bytes` of a large body.
using TransferGate = std::function<Future<>(size_t size_bytes)>;

struct HttpRequest {
  std::string method;
  RequestTarget target;
  // The names are in lower case.
  FieldList headers;
  // Absent for a chunked body.
  std::optional<uint64_t> body_size = 0;
  std::function<bool()> is_connection_closed = [] { return false; };
  // Such input can hide a close that follows it.
  std::function<bool()> has_unread_input = [] { return false; };
  // The connection has read input that no request has consumed.
  std::function<bool()> has_buffered_input = [] { return false; };
  bool uses_tls = false;
  // Unique in this process.
  uint64_t connection_id = 0;
  // This host received the start of the request no earlier, even if the process was paused then.
  MonotonicTime arrival_time;
  // It received that start no later.
  MonotonicTime max_arrival_time = MonotonicTime::max();
  // Returns when it last received data on the connection.
  std::function<MonotonicTime()> get_last_input_time = [] { return MonotonicTime(); };
  // An operation that can outlast the client's read timeout calls it after each step. The status
  // of its response may then be sent early, as 200.
  std::function<Task<void>()> report_progress = []() -> Task<void> { co_return; };
  // Applies to the body of this request and to that of its response.
  std::function<void(TransferGate)> set_transfer_gate = [](const TransferGate&) {};
};

struct HttpResponse {
  unsigned status = 200;
  // No name or value may contain a line break.
  FieldList headers;
  // The body is `text`, unless there is a `stream`, which has `stream_size` bytes.
  std::string text;
  std::unique_ptr<ByteSource> stream;
  uint64_t stream_size = 0;
};

}  // namespace reckon
