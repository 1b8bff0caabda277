#include "node/request_tracker.h"

#include "map/placement.h"
#include "protocol/large_object.h"

namespace reckon {
namespace {

// Keeps the cost of sample_stages() independent of the backlog.
constexpr size_t kMaxSampledTraceCount = 256;

std::string format_record_field(std::string_view stored_key) {
  if (get_key_space(stored_key) != KeySpace::Chunk) return "upload";
  if (get_extent_id(stored_key) == kPartListExtentId) {
    return fmt::format("part-{}", get_part_number(stored_key));
  }
  return fmt::format("chunk-{}", get_chunk_index(stored_key));
}

// The key of a chunk or an upload marker has only a hash of `object_name`.
std::string format_object_fields(std::string_view stored_key, std::string_view object_name) {
  if (get_key_space(stored_key) == KeySpace::Object) {
    return fmt::format("object={:?}", stored_key.substr(1));
  }
  const bool is_name_valid =
      !object_name.empty() && hash_object_name(object_name) == get_key_hash(stored_key);
  return fmt::format("object={} record={}",
                     is_name_valid ? fmt::format("{:?}", object_name) : "(unknown)",
                     format_record_field(stored_key));
}

}  // namespace

RequestTracker::Description RequestTracker::describe_request(const ReadRequest& request) {
  const RequestHeader& header = request.header;
  return {Operation::Get, request.pool, request.key, 0, header.object_name, header.trace_id};
}

RequestTracker::Description RequestTracker::describe_request(const ListRequest& request) {
  return {.operation = Operation::List, .pool = request.pool, .trace_id = request.header.trace_id};
}

RequestTracker::Description RequestTracker::describe_request(const MutateRequest& request) {
  const StoredObject& object = request.mutation.object;
  const bool writes_chunk = object.info.exists() && get_key_space(object.key) == KeySpace::Chunk;
  return {
      object.info.exists() ? Operation::Put : Operation::Delete,
      request.pool,
      object.key,
      object.data.size(),
      writes_chunk ? object.metadata.view().substr(0, kMaxNameSize) : request.header.object_name,
      request.header.trace_id};
}

RequestTracker::TraceHandle RequestTracker::begin_request(const Description& description,
                                                          const Sender& sender, MonotonicTime time,
                                                          Duration map_delay) {
  if (unused_traces_.empty()) unused_traces_.emplace_front();
  const auto trace = unused_traces_.begin();
  executing_traces_.splice(executing_traces_.end(), unused_traces_, trace);
  trace->origin.key_name = sender.key_name;
  trace->origin.ip = find_ip_(sender.connection);
  trace->origin.is_proxy = sender.is_proxy;
  trace->operation = description.operation;
  trace->pool = description.pool;
  trace->stored_key = description.stored_key;
  trace->object_name = description.object_name;
  trace->trace_id = description.trace_id;
  trace->written_bytes = description.written_bytes;
  trace->arrival_time = trace->attributed_time = time - map_delay;
  trace->stage_durations = {};
  trace->slow_peer.reset();
  trace->attribute_time(RequestStage::Map, time);
  return trace;
}

void RequestTracker::begin_queue_wait(TraceHandle trace) {
  queued_traces_.splice(queued_traces_.end(), executing_traces_, trace);
}

void RequestTracker::end_queue_wait(TraceHandle trace, Duration queue_delay) {
  executing_traces_.splice(executing_traces_.end(), queued_traces_, trace);
  trace->attribute_time(RequestStage::Queue, trace->attributed_time + queue_delay);
}

void RequestTracker::finish_request(TraceHandle trace, MonotonicTime time,
                                    std::optional<uint64_t> read_bytes) {
  const Duration latency = time - trace->arrival_time;
  const uint64_t latency_ns = latency / 1ns;
  sampler_.record_request(trace->origin, trace->pool,
                          {.read_count = trace->is_mutation() ? 0U : 1U,
                           .write_count = trace->is_mutation() ? 1U : 0U,
                           .read_bytes = read_bytes.value_or(0),
                           .written_bytes = read_bytes ? trace->written_bytes : 0,
                           .error_count = read_bytes ? 0U : 1U,
                           .total_latency_ns = latency_ns,
                           .max_latency_ns = latency_ns});
  if (latency >= options_.slow_request_threshold && slow_log_.admit_record(time)) {
    trace->attribute_time(RequestStage::Execution, time);
    log_slow_request(*trace, read_bytes.has_value());
  }
  unused_traces_.splice(unused_traces_.begin(), executing_traces_, trace);
}

void RequestTracker::sample_stages(const PgHost& pg_host, MonotonicTime time) {
  size_t sampled_count = 0;
  for (Trace& trace : executing_traces_) {
    if (++sampled_count > kMaxSampledTraceCount) return;
    const PoolInfo* const pool = maps_.get_map()->find_pool(trace.pool);
    if (pool == nullptr || trace.operation == Operation::List) continue;
    Pg* const pg = pg_host.find_pg(get_pg(*pool, get_key_hash(trace.stored_key)));
    if (pg == nullptr) continue;
    const RequestWait wait = trace.is_mutation() ? identify_mutation_wait(*pg)
                                                 : identify_read_wait(*pg, trace.stored_key);
    trace.attribute_time(wait.stage, time);
    if (wait.peer) trace.slow_peer = wait.peer;
  }
}

void RequestTracker::log_slow_request(const Trace& trace, bool has_succeeded) {
  constexpr std::array kOperationNames{"get", "list", "put", "delete"};
  std::array<StageDuration, kRequestStageCount> stages;
  for (size_t index = 0; index < stages.size(); ++index) {
    stages[index] = {get_stage_name(static_cast<RequestStage>(index)),
                     trace.stage_durations[index]};
  }
  std::string details = trace.slow_peer ? fmt::format("peer=node-{} ", *trace.slow_peer) : "";
  details += has_succeeded ? "result=ok" : "result=error";
  if (const PoolInfo* const pool = maps_.get_map()->find_pool(trace.pool)) {
    details += fmt::format(" pool={:?}", pool->name);
    if (trace.operation != Operation::List) {
      details += fmt::format(" pg={} {}", get_pg(*pool, get_key_hash(trace.stored_key)),
                             format_object_fields(trace.stored_key, trace.object_name));
    }
  }
  if (trace.trace_id != 0) details += fmt::format(" id={:016X}", trace.trace_id);
  const RequestOrigin& origin = trace.origin;
  const std::string address = fmt::format("{}{}", origin.is_proxy ? "via:" : "",
                                          origin.ip ? origin.format_address() : "unknown");
  slow_log_.write_record({kOperationNames.at(static_cast<size_t>(trace.operation)), origin.key_name,
                          address, details, stages});
}

}  // namespace reckon
