#include "client/cache_read.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// A prime above any node count, so that the indexes below that count select distinct nodes.
constexpr uint64_t kCacheNodeStride = 2'654'435'761;

constexpr int kCacheTimeoutDivisor = 3;

class CacheReadOperation final : public Operation {
 public:
  CacheReadOperation(ClientSession& session, KeyLocation location, uint32_t cache_node_count,
                     ReadRequest request, Duration timeout,
                     Callback<std::optional<ReadResult>, Duration> on_done)
      : Operation(session, RequestKind::Read, location,
                  {.timeout = timeout,
                   .channel = Channel::Bulk,
                   .waits_for_transfer = is_content_chunk_key(request.key)},
                  request.range.length),
        cache_node_count_(cache_node_count),
        request_(std::move(request)),
        on_done_(std::move(on_done)) {
    request_.pool = location.pool;
    request_.range.length_limit = kMaxInlineSize;
    request_.content_range.reset();
  }

  static size_t get_data_size(const ReadResult& result) { return result.get_data_size(); }

  // A node that ignores `cached_version` answers with the current version if it is a member.
  void report_success(ReadResult result) {
    const bool is_complete =
        request_.cached_version->matches_record(request_.key, result.info) &&
        result.data.size() == request_.range.get_clamped_length(result.info.size_bytes);
    if (!is_complete) return report_error({});
    RECKON_COUNT_EVENT("client_read_cache_node");
    std::exchange(on_done_, nullptr)(std::move(result), get_remaining_time());
  }

 private:
  // All chunks of an object use one connection.
  ReplicaSet get_targets(const RoutingMap& map, PgId pg) const override {
    // The members' links must carry the version checks and the fills. A small cluster needs them
    // all.
    ReplicaSet members = map.get_replica_set(pg);
    if (map.get_map()->get_nodes().size() < 4 * members.size()) members.clear();
    const uint64_t first_index = get_session().client_id % cache_node_count_;
    ReplicaSet nodes;
    for (const uint64_t index : {first_index, (first_index + 1) % cache_node_count_}) {
      const std::optional<NodeId> node = select_cache_node(*map.get_map(), get_location().key_hash,
                                                           index, cache_node_count_, members);
      if (node && (nodes.empty() || nodes.front() != *node)) nodes.push_back(*node);
    }
    return nodes;
  }

  void send_request(Attempt& attempt) override {
    send_time_ = send_time_.value_or(attempt.send_time);
    send_message(this, attempt, request_);
  }

  std::optional<Error> find_early_error(MonotonicTime time) const override {
    if (is_transferring()) return std::nullopt;
    if (get_last_error()) return get_last_error();
    if (is_waiting_for_window() ||
        time - send_time_.value_or(get_start_time()) < durations::kMaxTimeout) {
      return std::nullopt;
    }
    return Error{ErrorCode::Timeout, "no reply from a cache node"};
  }

  // Only a member's error is final.
  void report_error(Error /*error*/) override {
    RECKON_COUNT_EVENT("client_cache_node_failed");
    get_session().context.hot_keys.set_cache_node_count(get_location().key_hash, 0);
    std::exchange(on_done_, nullptr)(std::nullopt, get_remaining_time());
  }

  const uint32_t cache_node_count_;
  ReadRequest request_;
  std::optional<MonotonicTime> send_time_;
  Callback<std::optional<ReadResult>, Duration> on_done_;
};

}  // namespace

std::optional<NodeId> select_cache_node(const ClusterMap& map, uint64_t key_hash, uint32_t index,
                                        uint32_t count, const ReplicaSet& excluded_nodes) {
  const std::span<const NodeInfo> nodes = map.get_nodes();
  // The first replacement is a node that has no index yet.
  for (uint64_t step = 0; step <= nodes.size() && !nodes.empty(); ++step) {
    const uint64_t rank = step == 0 ? index : index + count + step - 1;
    const NodeId node =
        nodes[(key_hash % nodes.size() + rank * kCacheNodeStride) % nodes.size()].id;
    if (map.is_eligible(node, Eligibility::UpAndIn) &&
        std::ranges::count(excluded_nodes, node) == 0) {
      return node;
    }
  }
  return std::nullopt;
}

void read_cache_node(RequestRouter& router, KeyLocation location, uint32_t cache_node_count,
                     ReadRequest request, Duration timeout,
                     Callback<std::optional<ReadResult>, Duration> on_done) {
  // Silent cache nodes take durations::kMaxTimeout, which would leave the members too little of a
  // short `timeout`.
  const Duration cache_timeout = timeout < kCacheTimeoutDivisor * durations::kMaxTimeout
                                     ? timeout / kCacheTimeoutDivisor
                                     : timeout;
  router.start_operation(*new CacheReadOperation(
      router.get_session(), location, cache_node_count, std::move(request), cache_timeout,
      [reserved_time = timeout - cache_timeout, on_done = std::move(on_done)](
          std::optional<ReadResult> result, Duration remaining_time) mutable {
        on_done(std::move(result), remaining_time + reserved_time);
      }));
}

}  // namespace reckon
