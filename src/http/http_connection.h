#pragma once

#include "http/client_socket.h"
#include "http/http_message.h"

namespace reckon {

// The server side of HTTP/1.1 on one socket. Requests are answered one at a time, in order. As a
// ByteSource it supplies the body of the current request.
class HttpConnection final : public ByteSource {
 public:
  // See HttpRequest::connection_id.
  explicit HttpConnection(ClientSocket& socket, uint64_t id = 0);
  ~HttpConnection() override;

  // Returns false if the connection ends, times out or cannot be reused before another request
  // starts.
  Task<bool> wait_for_request();
  Task<HttpResult<HttpRequest>> read_request();
  // The first call answers "Expect: 100-continue".
  Task<HttpResult<Bytes>> read_piece() override;
  void limit_piece_size(uint64_t size_bytes) override {
    piece_size_ = std::min(piece_size_, size_bytes);
  }

  // Keeps the client from timing out. The first call for a request sends `start`, which has the
  // status 200 and the start of the body, and later calls send a space. The final response must
  // have a `text` with that start. If it has another status, the body is left incomplete, so that
  // no client takes it for a success. Does nothing for HTTP/1.0, which has no chunks.
  Task<void> write_keep_alive(HttpResponse start);

  // Fails if `response.stream` fails. The client then sees a body shorter than Content-Length.
  Task<HttpResult<void>> write_response(HttpResponse response);
  // Makes the next response the last.
  void disable_reuse() { is_reusable_ = false; }

  // Returns the bytes transferred for the bodies of the current request and its response.
  uint64_t get_body_bytes() const { return body_bytes_; }

  // After a final response, discards the input until the client closes. Closing with unread input
  // would reset the connection, and the client could lose the response.
  Task<void> drain_input();

 private:
  // Keeps Boost.Beast out of this header.
  struct Parser;

  Task<HttpResult<size_t>> receive_data(std::span<char> buffer);
  Task<HttpResult<void>> receive_input();
  Task<HttpResult<void>> skip_empty_lines();
  MonotonicTime get_arrival_time() const;
  // Runs the parser once, and receives more input if it needs some.
  Task<HttpResult<void>> advance_parser();
  // The same, but receives a body of known size directly in the free space of the current piece.
  Task<HttpResult<void>> advance_body();
  std::string format_head(const HttpResponse& response) const;
  void check_request_end();
  Task<void> finish_started_response(const HttpResponse& response);
  // Returns whether the data was sent.
  Task<bool> write_data(std::string_view data, const ClientSocket::StallHandler* handler = nullptr,
                        bool is_continued = false);
  // Returns how much of `piece` was sent, or nothing after a failure. `source`
  // has returned it, and gets the remainder back if the client stalls.
  Task<std::optional<size_t>> write_piece(Bytes piece, ByteSource& source);

  ClientSocket& socket_;
  const uint64_t id_;
  std::unique_ptr<Parser> parser_;
  uint64_t body_bytes_ = 0;
  uint64_t piece_size_ = 0;
  // Of the current request. May be empty.
  TransferGate transfer_gate_;
  // Received since `transfer_gate_` was last passed.
  size_t ungated_input_bytes_ = 0;
  // While the parser's input has this size, it starts with the data of the last read.
  size_t last_read_size_ = 0;
  // Set once write_keep_alive() has sent this many bytes of the response's text.
  std::optional<size_t> started_text_size_;
  bool is_head_request_ = false;
  bool expects_continue_ = false;
  bool is_reusable_ = true;
};

}  // namespace reckon
