#pragma once

#include "node/load_sampler.h"
#include "node/map_follower.h"
#include "pg/host/request_stage.h"
#include "runtime/slow_request_log.h"

namespace reckon {

// Keeps a trace of each client request in progress, for the LoadSampler and the slow-request log.
// Traces and their buffers are reused, so a request allocates nothing; the admission limits bound
// their count. See journal/request-tracking.md.
class RequestTracker {
 public:
  // Returns the sender's address for a Responder's connection.
  using IpLookup = std::function<std::optional<IpAddress>(ConnectionId)>;

  enum class Operation : uint8_t { Get, List, Put, Delete };

  struct Description {
    Operation operation = Operation::Get;
    PoolId pool;
    // Empty for a listing.
    std::string_view stored_key;
    uint64_t written_bytes = 0;
    // If `stored_key` lacks it, and the request has it.
    std::string_view object_name;
    uint64_t trace_id = 0;
  };

  struct Sender {
    std::string_view key_name;
    ConnectionId connection;
    bool is_proxy = false;
  };

  struct Trace {
    RequestOrigin origin;
    Operation operation = Operation::Get;
    PoolId pool;
    std::string stored_key;
    std::string object_name;
    uint64_t trace_id = 0;
    uint64_t written_bytes = 0;
    MonotonicTime arrival_time;
    // `stage_durations` cover the time from `arrival_time` to this.
    MonotonicTime attributed_time;
    std::array<Duration, kRequestStageCount> stage_durations{};
    std::optional<NodeId> slow_peer;

    bool is_mutation() const { return operation >= Operation::Put; }
    void attribute_time(RequestStage stage, MonotonicTime time) {
      stage_durations[static_cast<size_t>(stage)] += time - std::exchange(attributed_time, time);
    }
  };

  using TraceHandle = std::list<Trace>::iterator;

  RequestTracker(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger,
                 const MapFollower& maps, IpLookup find_ip)
      : options_(options),
        maps_(maps),
        find_ip_(std::move(find_ip)),
        sampler_(scheduler, messenger) {}

  static Description describe_request(const ReadRequest& request);
  static Description describe_request(const ListRequest& request);
  static Description describe_request(const MutateRequest& request);

  // The request has waited `map_delay` for a map before `time`.
  TraceHandle begin_request(const Description& description, const Sender& sender,
                            MonotonicTime time, Duration map_delay);
  void begin_queue_wait(TraceHandle trace);
  void end_queue_wait(TraceHandle trace, Duration queue_delay);
  // Invalidates `trace`. `read_bytes` is empty if the request has failed.
  void finish_request(TraceHandle trace, MonotonicTime time, std::optional<uint64_t> read_bytes);

  // Attributes the time since the previous call, for the oldest requests, to what they now wait
  // for.
  void sample_stages(const PgHost& pg_host, MonotonicTime time);

  PoolLoads take_pool_loads() { return sampler_.take_pool_loads(); }

 private:
  void log_slow_request(const Trace& trace, bool has_succeeded);

  const NodeOptions& options_;
  const MapFollower& maps_;
  IpLookup find_ip_;
  LoadSampler sampler_;
  SlowRequestLog slow_log_;
  std::list<Trace> unused_traces_;
  std::list<Trace> queued_traces_;
  // In the order in which they started to execute.
  std::list<Trace> executing_traces_;
};

}  // namespace reckon
