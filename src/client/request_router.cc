#include "client/request_router.h"

#include "client/cache_read.h"
#include "client/version_floor.h"
#include "common/event_counter.h"

namespace reckon {
namespace {

ReplicaSet select_primary(const RoutingMap& map, PgId pg) {
  ReplicaSet members = map.get_replica_set(pg);
  members.resize(std::min<size_t>(members.size(), 1));
  return members;
}

// Returns `selector`, or that of the next member if this client has a much longer queue at the
// selected one. Otherwise the slowest node would limit a busy client. See journal/data-path.md.
uint64_t avoid_long_queue(ClientSession& session, PgId pg, uint64_t selector) {
  // A shorter queue costs less than reading from a member that has not cached the object.
  constexpr uint64_t kMaxShortQueueCount = 16;
  const auto count_queued_requests = [&](uint64_t candidate) -> uint64_t {
    const ReplicaSet members = session.map_tracker.get_routing_map()->get_read_order(pg, candidate);
    if (members.empty()) return 0;
    return session.context.node_health.get_in_flight_count(members.front());
  };
  const uint64_t queued_count = count_queued_requests(selector);
  const bool is_long = queued_count > kMaxShortQueueCount &&
                       queued_count > kMaxShortQueueCount + 2 * count_queued_requests(selector + 1);
  return is_long ? selector + 1 : selector;
}

CallOptions add_transfer_wait(CallOptions options, std::string_view key) {
  options.waits_for_transfer =
      options.channel == Channel::Bulk && get_key_space(key) == KeySpace::Chunk;
  return options;
}

CallOptions add_transfer_wait(CallOptions options, const ReadRequest& request) {
  options = add_transfer_wait(options, request.key);
  options.waits_for_transfer |= request.content_range.has_value();
  return options;
}

// The pool of an operation: the name that the caller gave, and what it resolved to.
struct PoolBinding {
  std::string name;
  uint64_t version_floor = 0;
};

// The size of an object is unknown until the reply. So that large replies do not accumulate on
// Channel::Data, a pipelined read asks the node to omit large data, and is repeated on
// Channel::Bulk. A datagram does the same, and is repeated on a connection.
class ReadOperation final : public Operation {
 public:
  ReadOperation(RequestRouter& router, PoolBinding pool, KeyLocation location,
                uint64_t member_selector, ReadRequest request, CallOptions options,
                size_t expected_size_bytes, Callback<Result<ReadResult>> on_done)
      : Operation(router.get_session(), RequestKind::Read, location,
                  add_transfer_wait(options, request), expected_size_bytes),
        router_(router),
        pool_(std::move(pool)),
        request_(std::move(request)),
        member_selector_(member_selector),
        on_done_(std::move(on_done)) {
    request_.pool = location.pool;
    router.get_context().record_read(get_start_time());
    if (request_.range.length > datagram::kMaxDataSize &&
        !router.get_context().datagrams.expects_small_read()) {
      require_connection();
    }
  }

  static size_t get_data_size(const ReadResult& result) { return result.get_data_size(); }

  void report_success(ReadResult result) {
    const uint64_t length = request_.range.get_clamped_length(result.info.size_bytes);
    const bool is_data_omitted = (was_pipelined_ || was_datagram_ || result.cache_node_count > 0) &&
                                 result.data.empty() && length > 0;
    const CachedVersion version = CachedVersion::from_info(result.info);
    add_version_floor(result.info, pool_.version_floor);
    add_version_floor(result.purge_floor, pool_.version_floor);
    ClientContext& context = router_.get_context();
    if (result.is_hot) context.hot_keys.mark_hot(get_location().key_hash);
    if (request_.accepts_cache_nodes) {
      context.hot_keys.set_cache_node_count(get_location().key_hash, result.cache_node_count);
    }
    if (!is_data_omitted) {
      context.record_read_size(std::max(length, result.content.size()), request_.range.length);
      return std::exchange(on_done_, nullptr)(std::move(result));
    }
    if (result.cache_node_count > 0) return read_cached_data(std::move(result), version, length);
    // The clients of different zones already read from different members.
    if (result.is_hot && !request_.is_for_fence && context.options.zone.empty()) {
      member_selector_ = context.scheduler.generate_random();
    }
    auto* const repetition = new ReadOperation(
        router_, std::move(pool_), get_location(), member_selector_, std::move(request_),
        {get_remaining_time(), was_pipelined_ ? Channel::Bulk : Channel::Data}, length,
        std::move(on_done_));
    repetition->require_connection();
    router_.start_operation(*repetition);
  }

 private:
  // `head` is the result without its data. It was current during the call, which orders the read.
  void read_cached_data(ReadResult head, CachedVersion version, uint64_t length) {
    router_.get_context().record_read_size(length, request_.range.length);
    const uint32_t cache_node_count = head.cache_node_count;
    ReadRequest request{.header = request_.header,
                        .key = request_.key,
                        .range = {request_.range.offset, length},
                        .cached_version = version};
    read_cache_node(router_, get_location(), cache_node_count, std::move(request),
                    get_remaining_time(),
                    [this, self = boost::intrusive_ptr(this), head = std::move(head), length](
                        std::optional<ReadResult> cached, Duration remaining_time) mutable {
                      if (cached) {
                        // A member that omits the data because of `length_limit` may omit the
                        // metadata too.
                        head.metadata = std::move(cached->metadata);
                        head.data = std::move(cached->data);
                        return std::exchange(on_done_, nullptr)(std::move(head));
                      }
                      request_.accepts_cache_nodes = false;
                      router_.start_operation(*new ReadOperation(
                          router_, std::move(pool_), get_location(),
                          router_.get_context().scheduler.generate_random(), std::move(request_),
                          {remaining_time, Channel::Bulk}, length, std::move(on_done_)));
                    });
  }

  ReplicaSet get_targets(const RoutingMap& map, PgId pg) const override {
    const ClientContext& context = get_session().context;
    const bool needs_primary = request_.intent && context.scheduler.get_time() - get_start_time() <
                                                      WriteIntent::kMaxStartTimeError;
    if (needs_primary || context.options.reads_only_from_primary) {
      return select_primary(map, pg);
    }
    return map.get_read_order(pg, member_selector_);
  }

  void send_request(Attempt& attempt) override {
    was_pipelined_ |= is_pipelined(attempt);
    request_.range.length_limit = is_pipelined(attempt)
                                      ? get_session().context.options.max_pipelined_read_size
                                      : kMaxInlineSize;
    was_datagram_ |= attempt.is_datagram();
    if (attempt.is_datagram()) request_.range.length_limit = datagram::kMaxDataSize;
    if (request_.content_range) {
      // A relay buffers whole replies, so it gets none that is longer than one chunk.
      const bool is_restricted = request_.range.length_limit < kMaxInlineSize;
      request_.content_range->length_limit = std::min(
          is_restricted || attempt.is_relayed() ? request_.range.length_limit : UINT64_MAX,
          ReadRequest::kMaxContentSize / kMaxInlineSize * get_session().context.options.chunk_size);
    }
    send_message(this, attempt, request_);
  }

  void report_error(Error error) override {
    if (error.code == ErrorCode::PoolNotFound) {
      RECKON_COUNT_EVENT("client_read_resolved_again");
      return router_.read_key(pool_.name, std::move(request_), {get_remaining_time()},
                              std::move(on_done_));
    }
    std::exchange(on_done_, nullptr)(tl::unexpected(make_public_error(std::move(error))));
  }

  RequestRouter& router_;
  PoolBinding pool_;
  ReadRequest request_;
  uint64_t member_selector_;
  bool was_pipelined_ = false;
  bool was_datagram_ = false;
  Callback<Result<ReadResult>> on_done_;
};

class MutateOperation final : public Operation {
 public:
  MutateOperation(RequestRouter& router, PoolBinding pool, KeyLocation location,
                  MutateRequest request, CallOptions options,
                  Callback<Result<MutationResult>> on_done)
      : Operation(router.get_session(), RequestKind::Mutation, location,
                  add_transfer_wait(options, request.mutation.object.key),
                  request.mutation.object.data.size()),
        router_(router),
        pool_(std::move(pool)),
        request_(std::move(request)),
        on_done_(std::move(on_done)) {
    request_.pool = location.pool;
    if (request_.mutation.object.data.size() > datagram::kMaxDataSize) require_connection();
    // A version from an earlier pool wraps around to a value that no object has.
    for (Condition& condition : request_.mutation.conditions) {
      condition.version -= pool_.version_floor;
    }
  }

  static size_t get_data_size(const MutationResult& /*result*/) { return 0; }

  void report_success(MutationResult result) {
    result.sequence += pool_.version_floor;
    if (std::optional<FenceConflict>& conflict = result.conflict) {
      add_version_floor(conflict->sequence, pool_.version_floor);
      add_version_floor(conflict->original_version, pool_.version_floor);
      add_version_floor(conflict->overwrite_sequence, pool_.version_floor);
    }
    report_result(result);
  }

 private:
  ReplicaSet get_targets(const RoutingMap& map, PgId pg) const override {
    return select_primary(map, pg);
  }

  void send_request(Attempt& attempt) override {
    ClientSession& session = get_session();
    const ClusterTime cluster_time = session.map_tracker.get_cluster_time(attempt.send_time);
    // Safety rule S4 in docs/guarantees.md: the id may change only while no send can have been
    // executed.
    if (!may_have_executed()) {
      RequestId& id = request_.mutation.request_id;
      if (id.number == 0) id = {session.client_id, ++session.last_request_number};
      id.creation_time = cluster_time;
    } else {
      const auto age =
          std::chrono::floor<ClusterTime::duration>(attempt.send_time - get_start_time());
      request_.mutation.start_time = cluster_time - std::min(age, cluster_time.time_since_epoch());
    }
    if (std::optional<WriteFence>& fence = request_.mutation.fence) {
      const Duration delay = attempt.send_time - std::exchange(age_time_, attempt.send_time);
      fence->request_age =
          std::clamp<Duration>(fence->request_age + delay, 0s, WriteFence::kMaxRequestAge);
    }
    send_message(this, attempt, request_);
  }

  // After a step of the cluster time, an id that may not change stays refused. The step is backward
  // after `reckon monitor recover`.
  std::optional<Error> find_early_error(MonotonicTime time) const override {
    const std::optional<Error>& error = get_last_error();
    if (!error || error->code != ErrorCode::RequestExpired || !may_have_executed()) return {};
    const ClusterTime now = get_session().map_tracker.get_cluster_time(time);
    const auto [earlier, later] = std::minmax(request_.mutation.request_id.creation_time, now);
    return later - earlier > kRequestLifetime ? error : std::nullopt;
  }

  void report_error(Error error) override {
    // If a send may have been executed, the code is OutcomeUnknown instead.
    if (error.code == ErrorCode::PoolNotFound) {
      RECKON_COUNT_EVENT("client_mutation_resolved_again");
      for (Condition& condition : request_.mutation.conditions) {
        condition.version += pool_.version_floor;
      }
      return router_.send_mutation(pool_.name, std::move(request_), get_remaining_time(),
                                   std::move(on_done_));
    }
    report_result(tl::unexpected(make_public_error(std::move(error))));
  }

  void report_result(Result<MutationResult> result) {
    // A send to a silent node keeps this object alive, which must not pin the caller's data.
    request_.mutation.object.data = {};
    std::exchange(on_done_, nullptr)(std::move(result));
  }

  RequestRouter& router_;
  PoolBinding pool_;
  MutateRequest request_;
  // The time as of which WriteFence::request_age counts.
  MonotonicTime age_time_ = get_start_time();
  Callback<Result<MutationResult>> on_done_;
};

// The cluster time stands still during an outage. A request id with a time that is too far ahead is
// refused, and cannot change after a send that may have been executed.
bool needs_cluster_time(const RequestRouter& router) {
  return !router.get_session().map_tracker.is_cluster_time_recent(
      router.get_context().scheduler.get_time());
}

Task<Result<MutationResult>> mutate_after_poll(RequestRouter& router, std::string pool,
                                               MutateRequest request, Duration timeout) {
  const RetrySchedule schedule(router.get_context(), timeout);
  RECKON_CO_RETURN_IF_ERROR(
      co_await router.get_session().map_tracker.refresh_cluster_time(schedule));
  const Future<Result<MutationResult>> result;
  router.send_mutation(pool, std::move(request), schedule.get_remaining_time(),
                       result.get_callback());
  co_return co_await result;
}

}  // namespace

RequestRouter::RequestRouter(ClientContext& context)
    : session_(std::make_unique<ClientSession>(context, [this] {
        for (Operation& operation : operations_) operation.handle_path_change();
      })) {}

RequestRouter::~RequestRouter() {
  tasks_.cancel_all();
  operations_.clear_and_dispose([](Operation* operation) { operation->cancel(); });
}

template <typename T, typename Function>
void RequestRouter::retry_with_pool(std::string_view pool, Duration timeout,
                                    Callback<Result<T>> on_done, Function retry) {
  const RetrySchedule schedule(get_context(), timeout);
  run_task(session_->map_tracker.wait_for_pool(std::string(pool), schedule),
           [schedule, pool = std::string(pool), on_done = std::move(on_done),
            retry = std::move(retry)](const Result<PoolInfo>& found_pool) mutable {
             if (!found_pool) return on_done(forward_error(found_pool));
             // Unlike `found_pool->name`, `pool` may be pinned to an id.
             retry(pool, schedule.get_remaining_time(), std::move(on_done));
           });
}

void RequestRouter::send_read(std::string_view pool, ReadRequest request, CallOptions options,
                              Callback<Result<ReadResult>> on_done) {
  const PoolInfo* const pool_info = session_->map_tracker.find_pool(pool);
  if (pool_info == nullptr) {
    return retry_with_pool(pool, options.timeout, std::move(on_done),
                           [=, this](std::string_view name, Duration timeout, auto on_result) {
                             read_key(name, request, {timeout, options.channel},
                                      std::move(on_result));
                           });
  }
  const uint64_t key_hash = get_key_hash(request.key);
  if (const uint32_t cache_node_count = get_context().hot_keys.get_cache_node_count(key_hash);
      cache_node_count > 0 && request.range.length > 0 && is_content_chunk_key(request.key)) {
    return read_cache_node(*this, {pool_info->id, key_hash}, cache_node_count,
                           {.header = request.header,
                            .key = request.key,
                            .range = request.range,
                            .cached_version = CachedVersion()},
                           options.timeout,
                           [this, pool = std::string(pool), request, channel = options.channel,
                            on_done = std::move(on_done)](std::optional<ReadResult> cached,
                                                          Duration remaining_time) mutable {
                             if (cached) return on_done(std::move(*cached));
                             read_key(pool, std::move(request), {remaining_time, channel},
                                      std::move(on_done));
                           });
  }
  request.accepts_cache_nodes = get_key_space(request.key) == KeySpace::Object &&
                                !request.is_for_fence &&
                                !get_context().options.reads_only_from_primary;
  // The chunks of an object share `key_hash`. Each has its own preferred member, so that a stream
  // uses every member and each chunk is cached once.
  uint64_t member_selector =
      get_key_space(request.key) == KeySpace::Chunk ? hash_object_name(request.key) : key_hash;
  if (request.is_for_fence) {
    member_selector = request.member_index;
  } else {
    if (get_context().hot_keys.record_read(member_selector) ||
        get_context().hot_keys.is_hot(key_hash)) {
      member_selector = get_context().scheduler.generate_random();
    }
    const PgId pg = get_pg(*pool_info, key_hash);
    member_selector = session_->map_tracker.get_routing_map()->prefer_zone(
        pg, member_selector, get_context().options.zone);
    member_selector = avoid_long_queue(*session_, pg, member_selector);
  }
  const size_t expected_size_bytes = std::min<uint64_t>(
      request.range.length,
      options.channel == Channel::Bulk ? kMaxInlineSize : get_context().mean_read_size_bytes);
  start_operation(*new ReadOperation(*this, {std::string(pool), pool_info->version_floor},
                                     {pool_info->id, key_hash}, member_selector, std::move(request),
                                     options, expected_size_bytes, std::move(on_done)));
}

void RequestRouter::send_mutation(std::string_view pool, MutateRequest request, Duration timeout,
                                  Callback<Result<MutationResult>> on_done) {
  const PoolInfo* const pool_info = session_->map_tracker.find_pool(pool);
  if (pool_info == nullptr) {
    return retry_with_pool(pool, timeout, std::move(on_done),
                           [=, this](std::string_view name, Duration remaining, auto on_result) {
                             send_mutation(name, request, remaining, std::move(on_result));
                           });
  }
  if (needs_cluster_time(*this)) {
    return run_task(mutate_after_poll(*this, std::string(pool), std::move(request), timeout),
                    std::move(on_done));
  }
  const KeyLocation location{pool_info->id, get_key_hash(request.mutation.object.key)};
  const Channel channel = choose_channel(request.mutation.object.data.size());
  start_operation(*new MutateOperation(*this, {std::string(pool), pool_info->version_floor},
                                       location, std::move(request), {timeout, channel},
                                       std::move(on_done)));
}

Future<Result<ReadResult>> RequestRouter::read_key(std::string_view pool, ReadRequest request,
                                                   CallOptions options) {
  Future<Result<ReadResult>> result;
  read_key(pool, std::move(request), options, result.get_callback());
  return result;
}

Future<Result<MutationResult>> RequestRouter::mutate_key(std::string_view pool, Mutation mutation,
                                                         Duration timeout) {
  Future<Result<MutationResult>> result;
  mutate_key(pool, std::move(mutation), timeout, result.get_callback());
  return result;
}

void RequestRouter::start_operation(Operation& operation) {
  operations_.push_back(operation);
  operation.start();
}

}  // namespace reckon
