#pragma once

#include "gateway/server/request_handler.h"
#include "gateway/server/request_statistics.h"
#include "gateway/services.h"
#include "http/certificate_source.h"
#include "http/http_connection.h"
#include "runtime/slow_request_log.h"
#include "sdk/client_loop.h"

namespace reckon::gateway {

// What a worker needs besides its HTTP connections and those to storage nodes.
inline constexpr size_t kWorkerDescriptorCount = PollClock::kMaxPauseTimerCount + 16;

// A thread that serves HTTP connections and runs a client on the same event loop, so that a request
// never changes threads (journal/s3-gateway-threads.md). The public methods are for other threads.
class Worker {
 public:
  Worker(const ClientConfig& config, SharedState& shared, const CertificateSource& certificates);

  // Decrements SharedState::connection_count when the connection ends. If `exceeds_limit`, the
  // connection replaces an idle one or is refused.
  void add_connection(FileDescriptor socket, uint64_t id, Address peer_address, bool exceeds_limit);

  // Ends the thread once it has no request in progress.
  void request_stop();
  // Must precede the destruction of any worker, because workers post to each other's loops.
  void join_thread() { thread_.join(); }

  const RequestStatistics& get_statistics() const { return statistics_; }

 private:
  struct ConnectionState {
    // It is idle, is sending its headers or has been refused.
    bool is_evictable() const { return socket != nullptr && !request.admission; }

    // Null once the connection is evicted.
    ClientSocket* socket;
    // When it was accepted or last finished an admitted request.
    MonotonicTime last_use_time;
    RequestContext request;
  };

  ConnectionState* select_connection_to_evict();
  bool evict_idle_connection();
  void refuse_connection(const FileDescriptor& socket) const;
  Task<void> serve_connection(FileDescriptor descriptor, uint64_t id, Address peer_address);
  Task<void> serve_request(const ClientSocket& socket, HttpConnection& connection,
                           RequestContext& context);
  void add_common_headers(FieldList& headers, const std::string& request_id) const;
  // Sends nothing if `output_time`, which it updates, is recent.
  Task<void> send_keep_alive(HttpConnection& connection, const RequestContext& context,
                             const std::string& request_id, MonotonicTime& output_time);
  Task<void> stop_when_idle();

  ClientLoop client_;
  EventLoop& loop_ = client_.event_loop;
  PollClock poll_clock_;
  LeaderConnection leader_;
  Services services_;
  const CertificateSource& certificates_;
  RequestStatistics statistics_;
  SlowRequestLog slow_log_;
  // By ascending `last_use_time`.
  std::list<ConnectionState> connections_;
  size_t active_request_count_ = 0;
  bool is_stopping_ = false;
  TaskScope tasks_;
  std::thread thread_;
};

}  // namespace reckon::gateway
