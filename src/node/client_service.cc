#include "node/client_service.h"

#include "common/event_counter.h"
#include "node/narrow_access.h"
#include "pg/context/version_age.h"

namespace reckon {
namespace {

// No node is this far behind, although a monitor cold start skips millions of epochs.
constexpr uint64_t kMaxEpochLead = 1'000'000'000'000;
// Keeps a deadline from overflowing.
constexpr std::chrono::milliseconds kMaxRemainingTime = 1h;
constexpr Duration kKeyConfirmationTimeout = 1s;

size_t get_request_size(const ReadRequest& request) { return request.key.size(); }

size_t get_request_size(const MutateRequest& request) {
  const StoredObject& object = request.mutation.object;
  return object.key.size() + object.metadata.size() + object.data.size() +
         get_encoded_size(request.mutation.companions);
}

size_t get_request_size(const ListRequest& request) { return get_encoded_size(request); }

uint64_t get_read_size(const auto& /*body*/) { return 0; }

uint64_t get_read_size(const ReadResult& body) { return body.get_data_size(); }

// Only a key that may run a gateway can charge a request to another.
const std::string& select_charged_key(const AccessKey& key, const RequestHeader& header) {
  return key.role == Role::Client || header.user_name.empty() ? key.name : header.user_name;
}

// Returns what a gateway's user needs for the fenced `mutation`.
PoolAccess get_required_access(const Mutation& mutation) {
  if (get_key_space(mutation.object.key) != KeySpace::Object) return PoolAccess::Write;
  const auto spares_object = [&](const Condition& condition) {
    const bool is_probe =
        condition.kind == ConditionKind::HasVersion && condition.version == ObjectVersion{};
    return condition.key.empty() && (is_probe || condition.kind == ConditionKind::Absent);
  };
  return !mutation.fence->is_overwrite() && std::ranges::any_of(mutation.conditions, spares_object)
             ? PoolAccess::Write
             : PoolAccess::Delete;
}

tl::unexpected<Error> make_dispute_error() {
  return make_error(ErrorCode::Corrupt,
                    "the replicas disagreed on whether the object had been deleted; delete it, "
                    "overwrite it, or run `reckon scrub restore`");
}

tl::unexpected<Error> make_unconfirmed_denial(NodeId node_id, const Error& denial) {
  return make_error(ErrorCode::Unavailable,
                    "storage node {} cannot confirm its keys with the monitors; by them, {}",
                    node_id, denial.message);
}

// Returns ReplyHeader::peering_delay for a read that ends now.
Duration get_read_delay(const PgHost& host, PgId pg, MonotonicTime start_time) {
  return host.get_peering_delay(pg, start_time) +
         host.get_coded_reader().get_holder_delay(pg, start_time);
}

void add_version_age(ReadResult& result, const Replica* replica, PgContext& context) {
  if (replica == nullptr) return;
  if (result.info.sequence == 0) result.purge_floor = replica->get_max_purge_floor();
  result.min_age = measure_min_write_age(context, *replica, result.info);
}

}  // namespace

void ClientService::execute_request(const PoolInfo& pool, const AccessKey& key,
                                    ReadRequest& request, auto on_done) {
  const uint64_t key_hash = get_key_hash(request.key);
  const PgId pg = get_pg(pool, key_hash);
  std::optional<MonotonicTime> fence_time;
  if (request.is_for_fence) {
    stamp_time_ = std::max(scheduler_.get_time(), stamp_time_ + 1ns);
    fence_time = stamp_time_;
  }
  if (request.intent && key.role != Role::Client &&
      key.has_pool_access(pool.name, PoolAccess::Write)) {
    pg_host_->record_write_intent(pg, request.key, *request.intent, stamp_time_);
  }
  if (request.renews_reader_lease) {
    pg_host_->get_context().reader_leases.renew_lease(pg, request.key);
  }
  auto handle_object = [this, pg, read = HotObjectReferrer::describe_read(request, key_hash),
                        fence_time, content_range = request.content_range,
                        start_time = scheduler_.get_time(),
                        on_done = std::move(on_done)](Result<StoredObject> object) mutable {
    if (!object) return on_done(forward_error(object));
    if (object->info.is_disputed) return on_done(make_dispute_error());
    ReadResult result{std::move(object->info), std::move(object->metadata),
                      std::move(object->data)};
    hot_object_referrer_.mark_hot_object(pg, read, result);
    statistics_.reads.data_bytes += result.data.size();
    if (fence_time) {
      add_version_age(result, pg_host_->find_replica(pg), pg_host_->get_context());
      if (!clock_id_) clock_id_ = BootId{scheduler_.generate_random()};
      result.stamp = {*clock_id_, *fence_time};
    }
    if (!content_range || result.info.kind != ObjectKind::Manifest || result.is_hot) {
      return on_done(std::move(result), get_read_delay(*pg_host_, pg, start_time));
    }
    content_reader_.add_content(
        *pg_host_, pg, read.key_hash, *content_range, std::move(result),
        [this, pg, start_time, on_done = std::move(on_done)](ReadResult extended) mutable {
          statistics_.reads.data_bytes += extended.content.size();
          on_done(std::move(extended), get_read_delay(*pg_host_, pg, start_time));
        });
  };
  if (request.cached_version)
    return hot_object_cache_.read_object(pg, request, std::move(handle_object));
  pg_host_->read_object_for_reply(pg, std::move(request.key), request.range,
                                  std::move(handle_object));
}

void ClientService::execute_request(const PoolInfo& pool, const AccessKey& key,
                                    MutateRequest& request, auto on_done) {
  const PgId pg = get_pg(pool, get_key_hash(request.mutation.object.key));
  statistics_.mutations.data_bytes += request.mutation.object.data.size();
  // The times of another process order nothing here.
  if (std::optional<WriteFence>& fence = request.mutation.fence;
      fence && fence->read_stamp &&
      (fence->read_stamp->boot_id != clock_id_ || fence->read_stamp->time > stamp_time_)) {
    fence->read_stamp.reset();
  }
  const Mutation& mutation = request.mutation;
  const bool changes_object = get_key_space(mutation.object.key) == KeySpace::Object;
  const std::string_view object_name =
      changes_object ? std::string_view(mutation.object.key).substr(1) : request.header.object_name;
  // The responder in `on_done` owns `key`. Only a fenced mutation makes an S3 write visible.
  auto check_access = [this, &key, rights = keys_.find_key(key.name), pool_name = pool.name,
                       user_name = mutation.fence ? request.header.user_name : "",
                       object_name = std::string(mutation.fence ? object_name : ""),
                       access = mutation.fence ? get_required_access(mutation)
                                               : PoolAccess::Write]() -> Result<void> {
    RECKON_RETURN_IF_ERROR(
        check_key_rights(key, pool_name, PoolAccess::Write, scheduler_.get_time()));
    if (key.role == Role::Client) RECKON_RETURN_IF_ERROR(check_rights_unchanged(*rights));
    return check_gateway_user(user_name, pool_name, object_name, access);
  };
  Callback<> log_deletion;
  if (changes_object && !mutation.object.info.exists()) {
    log_deletion = [this, key_name = select_charged_key(key, request.header), pool_name = pool.name,
                    object_name = std::string(object_name)] {
      deletion_log_.record_deletion(key_name, pool_name, object_name, scheduler_.get_time());
    };
  }
  pg_host_->mutate_object(
      pg, std::move(request.mutation),
      [this, pg, start_time = scheduler_.get_time(), log_deletion = std::move(log_deletion),
       on_done = std::move(on_done)](Result<MutationResult> result) mutable {
        if (log_deletion && result && result->outcome == MutationOutcome::Applied) log_deletion();
        const Duration peering_delay =
            result ? pg_host_->get_peering_delay(pg, start_time) + result->reservation_delay : 0s;
        on_done(std::move(result), peering_delay);
      },
      std::move(check_access));
}

void ClientService::execute_request(const PoolInfo& /*pool*/, const AccessKey& /*key*/,
                                    ListRequest& request, auto on_done) {
  pg_host_->list_keys(std::move(request), std::move(on_done));
}

template <typename Request, typename Body>
Task<void> ClientService::execute_narrow_request(
    std::shared_ptr<const AccessKey> key, Request request,
    std::type_identity_t<Callback<Result<Body>, Duration>> on_done) {
  const MonotonicTime start_time = scheduler_.get_time();
  const PoolAccess access = classify_request(request).access;
  Duration peering_delay{};
  const auto execute = [&](Request permitted) {
    Future<Result<Body>> result;
    // The map and the keys may have changed since the request arrived.
    const Result<const PoolInfo*> pool = authorize_request(
        permitted.header.map_stamp, permitted.pool, *key, access, scheduler_.get_time());
    const Result<void> status = pool ? check_rights_unchanged(*key) : forward_error(pool);
    if (!status) {
      result.get_callback()(forward_error(status));
      return result;
    }
    // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): AnyInvocable owns its target.
    execute_request(**pool, *key, permitted,
                    [&peering_delay, set_result = make_deferred_callback(scheduler_, result)](
                        Result<Body> body, Duration delay = 0s) mutable {
                      peering_delay += delay;
                      set_result(std::move(body));
                    });
    return result;
  };
  NarrowAccess narrow_access(*pg_host_, *maps_.get_map()->find_pool(request.pool), *key);
  Result<Body> result = co_await narrow_access.serve_request(std::move(request), execute);
  if (has_error_code(result, ErrorCode::AccessDenied)) {
    const bool is_current =
        co_await keys_.wait_until_current(scheduler_, start_time, kKeyConfirmationTimeout);
    if (!is_current || !check_rights_unchanged(*key)) {
      result = make_unconfirmed_denial(options_.node_id, result.error());
    }
  }
  on_done(std::move(result), peering_delay);
}

template <typename Request>
void ClientService::dispatch_request(const PoolInfo& pool, const AccessKey& key, Request& request,
                                     auto on_done) {
  constexpr PoolAccess kFullAccess =
      std::is_same_v<Request, MutateRequest> ? PoolAccess::Delete : PoolAccess::Read;
  // authorize_request() has just found the key.
  std::shared_ptr<const AccessKey> current = keys_.find_key(key.name);
  if (current->has_pool_access(pool.name, kFullAccess)) {
    return execute_request(pool, key, request, std::move(on_done));
  }
  tasks_.spawn(execute_narrow_request(std::move(current), std::move(request), std::move(on_done)));
}

template <typename Body>
void ClientService::send_result(const RequestHeader& request,
                                const Responder<ClientReply<Body>>& responder,
                                std::type_identity_t<Result<Body>> result, Duration queue_delay,
                                Duration peering_delay) {
  ClientReply<Body> reply{headers_.build_header(request, responder.get_connection())};
  reply.header.queue_delay = std::chrono::floor<std::chrono::milliseconds>(queue_delay);
  reply.header.peering_delay = std::chrono::floor<std::chrono::milliseconds>(peering_delay);
  if (result) {
    reply.body = std::move(*result);
  } else {
    reply.header.error = std::move(result.error());
  }
  count_reply(reply.header);
  responder.send_reply(reply);
}

template <typename Body>
Task<void> ClientService::refuse_after_key_confirmation(RequestHeader header, PoolId pool,
                                                        PoolAccess access,
                                                        Responder<ClientReply<Body>> responder) {
  const MonotonicTime arrival_time = scheduler_.get_time();
  co_await keys_.wait_until_current(scheduler_, arrival_time, kKeyConfirmationTimeout);
  key_waits_.release_request(0);
  const Result<const PoolInfo*> result =
      authorize_request(header.map_stamp, pool, responder.get_peer_key(), access, arrival_time);
  send_result(header, responder,
              result ? make_error(ErrorCode::Unavailable,
                                  "storage node {} has just received the key's rights; retry",
                                  options_.node_id)
                     : forward_error(result));
}

template <typename Request>
void ClientService::serve_request(RequestClass& request_class, Request& request,
                                  ResponderOf<Request>& responder, Duration map_delay) {
  const RequestHeader& header = request.header;
  const AccessKey& key = responder.get_peer_key();
  const std::string& key_name = select_charged_key(key, header);
  const bool is_from_proxy = responder.is_forwarded() || &key_name != &key.name;
  const MonotonicTime start_time = scheduler_.get_time();
  const auto trace = tracker_.begin_request(RequestTracker::describe_request(request),
                                            {key_name, responder.get_connection(), is_from_proxy},
                                            start_time, map_delay);
  const auto refuse_request = [&](tl::unexpected<Error> error, Duration queue_delay) {
    tracker_.finish_request(trace, start_time, std::nullopt);
    send_result(header, responder, std::move(error), queue_delay);
  };
  const Result<const PoolInfo*> pool =
      authorize_request(header.map_stamp, request.pool, key, request_class.access, start_time);
  if (has_error_code(pool, ErrorCode::Unavailable) && key_waits_.admit_request(0)) {
    tracker_.finish_request(trace, start_time, std::nullopt);
    return tasks_.spawn(refuse_after_key_confirmation({header.map_stamp, header.client_id},
                                                      request.pool, request_class.access,
                                                      std::move(responder)));
  }
  if (!pool) return refuse_request(forward_error(pool), 0s);

  const size_t size_bytes = get_request_size(request);
  AdmissionCounter& admission = request_class.admission;
  if (!admission.admit_request(size_bytes) &&
      !admission.admit_request(size_bytes, request_class.scheduler.is_below_share(key_name))) {
    return refuse_request(make_overload_error(admission),
                          request_class.scheduler.get_queue_delay());
  }
  auto on_done = [this, &request_class, header = RequestHeader{header.map_stamp, header.client_id},
                  size_bytes, start_time, trace, responder = std::move(responder)](
                     Result<decltype(Request::Reply::body)> result, Duration peering_delay = 0s,
                     Duration queue_delay = 0s) {
    request_class.admission.release_request(size_bytes);
    const MonotonicTime time = scheduler_.get_time();
    request_class.statistics.record_latency(time - start_time);
    if (result) {
      using enum BackgroundPacer::SampleKind;
      pg_host_->get_context().recovery_throttle.record_latency(
          request_class.access == PoolAccess::Read ? Read : Write,
          time - start_time - peering_delay, time);
    }
    tracker_.finish_request(trace, time,
                            result ? std::optional(get_read_size(*result)) : std::nullopt);
    send_result(header, responder, std::move(result), queue_delay, peering_delay);
  };
  if (&request_class == &mutations_) {
    bulk_mutations_.scheduler.record_urgent_request(
        pg_host_->get_context().store.get_write_delay());
  }
  if (fair_scheduler_.detect_key_contention(key_name, start_time) ||
      &request_class == &bulk_mutations_) {
    return schedule_request(request_class, std::move(request), key, trace, std::move(on_done));
  }
  dispatch_request(**pool, key, request, std::move(on_done));
}

template <typename Request, typename Function>
void ClientService::schedule_request(RequestClass& request_class, Request request,
                                     const AccessKey& key, RequestTracker::TraceHandle trace,
                                     Function on_done) {
  tracker_.begin_queue_wait(trace);
  const auto remaining_time = std::min(request.header.remaining_time, kMaxRemainingTime);
  const MonotonicTime deadline =
      scheduler_.get_time() + (remaining_time > 0ms ? remaining_time : kMaxRemainingTime);
  const std::string key_name = select_charged_key(key, request.header);
  size_t size_bytes = get_request_size(request);
  if constexpr (std::is_same_v<Request, ReadRequest>) {
    size_bytes += fair_scheduler_.estimate_read_size(key_name, request.range);
  }
  // The responder in `on_done` owns `key`.
  auto start = [this, &request_class, &key, key_name = key_name, trace,
                request = std::move(request),
                on_done = std::move(on_done)](RequestScheduler::Grant grant) mutable {
    tracker_.end_queue_wait(trace, grant.queue_delay);
    if (!grant.id) return on_done(make_expiry_error(grant.queue_delay), 0s, grant.queue_delay);
    auto finish = [&, grant, key_name = std::move(key_name), on_done = std::move(on_done)](
                      Result<decltype(Request::Reply::body)> result, Duration peering_delay = 0s) {
      request_class.scheduler.finish_request(*grant.id, result.has_value());
      if constexpr (std::is_same_v<Request, ReadRequest>) {
        if (result) fair_scheduler_.record_read_size(key_name, result->get_data_size());
      }
      on_done(std::move(result), peering_delay, grant.queue_delay);
    };
    // The map may have changed during the wait.
    const Result<const PoolInfo*> pool = authorize_request(
        request.header.map_stamp, request.pool, key, request_class.access, scheduler_.get_time());
    if (!pool) return finish(forward_error(pool));
    dispatch_request(**pool, key, request, std::move(finish));
  };
  request_class.scheduler.submit_request(key_name, size_bytes, deadline, std::move(start));
}

template <typename Request>
Task<void> ClientService::serve_after_catch_up(RequestClass& request_class, Request request,
                                               ResponderOf<Request> responder) {
  // A node that has not joined is behind every client.
  const Epoch epoch = std::max(request.header.map_stamp.epoch, Epoch{1});
  if (maps_.get_map() && epoch.value - maps_.get_epoch().value > kMaxEpochLead) {
    co_return send_result(
        request.header, responder,
        make_error(ErrorCode::InvalidArgument,
                   "request epoch {} does not exist; storage node {} has epoch {}", epoch,
                   options_.node_id, maps_.get_epoch()));
  }
  const size_t size_bytes = get_request_size(request);
  if (!map_waits_.admit_request(size_bytes)) {
    co_return send_result(request.header, responder, make_overload_error(map_waits_));
  }
  RECKON_COUNT_EVENT("node_request_waited_for_map");
  const MonotonicTime arrival_time = scheduler_.get_time();
  const bool has_caught_up = co_await maps_.wait_for_epoch(epoch, options_.map_wait_timeout);
  map_waits_.release_request(size_bytes);
  if (!has_caught_up) co_return send_result(request.header, responder, make_behind_error(epoch));
  serve_request(request_class, request, responder, scheduler_.get_time() - arrival_time);
}

template <typename Request>
void ClientService::register_request(Messenger& messenger) {
  messenger.register_handler<Request>(
      {Role::Client, Role::Admin, Role::Gateway},
      [this](Request&& request, ResponderOf<Request>&& responder) {
        RequestClass& request_class = classify_request(request);
        if (pg_host_ != nullptr && request.header.map_stamp.epoch <= maps_.get_epoch()) {
          return serve_request(request_class, request, responder);
        }
        tasks_.spawn(serve_after_catch_up(request_class, std::move(request), std::move(responder)));
      });
}

ClientService::ClientService(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger,
                             MapFollower& maps, const ClusterClock& clock,
                             const AccessKeyTable& keys, RequestTracker::IpLookup find_ip)
    : options_(options),
      scheduler_(scheduler),
      maps_(maps),
      keys_(keys),
      headers_(options.map_resend_interval, scheduler, maps, clock),
      hot_object_referrer_(options.hot_objects, messenger, pg_host_),
      hot_object_cache_(options.hot_objects, scheduler, messenger, maps),
      tracker_(options, scheduler, messenger, maps, std::move(find_ip)),
      reads_{PoolAccess::Read, AdmissionCounter(options.read_limits), statistics_.reads,
             fair_scheduler_.get_read_scheduler()},
      mutations_{PoolAccess::Write, AdmissionCounter(options.mutation_limits),
                 statistics_.mutations, fair_scheduler_.get_write_scheduler(/*is_bulk=*/false)},
      bulk_mutations_{PoolAccess::Write, AdmissionCounter(options.mutation_limits),
                      statistics_.mutations, fair_scheduler_.get_write_scheduler(/*is_bulk=*/true)},
      map_waits_(options.map_wait_limits) {
  register_request<ReadRequest>(messenger);
  register_request<ListRequest>(messenger);
  register_request<MutateRequest>(messenger);
  messenger.register_handler<GetMapRequest>({Role::Client, Role::Node, Role::Admin, Role::Gateway},
                                            std::bind_front(&ClientService::handle_get_map, this));
}

void ClientService::handle_get_map(const GetMapRequest& request,
                                   const Responder<ReplyHeader>& responder) {
  const bool is_from_peer = responder.get_peer_key().role == Role::Node;
  if (is_from_peer && !maps_.verify_stamp(request.map_stamp)) return;

  const Epoch epoch = request.map_stamp.epoch;
  ReplyHeader reply = headers_.build_bare_header();
  if (!maps_.get_map()) {
    reply.error = make_behind_error(epoch).value();
  } else if (const Result<void> checked = check_client_stamp(request.map_stamp); !checked) {
    reply.error = checked.error();
  } else {
    reply.map_update = request.needs_every_epoch ? maps_.get_history().make_node_update(epoch)
                                                 : maps_.get_history().make_client_update(epoch);
    reply.max_map_age = maps_.get_max_map_age();
  }
  if (!is_from_peer) count_reply(reply);
  responder.send_reply(reply);
}

// A client is not trusted, so a conflicting hash fails its request and does not stop the node.
Result<void> ClientService::check_client_stamp(MapStamp stamp) const {
  if (stamp == maps_.get_map()->get_stamp()) return {};
  Result<void> result = maps_.get_history().check_stamp(stamp);
  if (!result) RECKON_COUNT_EVENT("node_client_map_conflict");
  return result;
}

Result<const PoolInfo*> ClientService::authorize_request(MapStamp stamp, PoolId pool_id,
                                                         const AccessKey& key, PoolAccess access,
                                                         MonotonicTime time) const {
  RECKON_RETURN_IF_ERROR(check_client_stamp(stamp));
  const PoolInfo* const pool = maps_.get_map()->find_pool(pool_id);
  if (pool == nullptr) {
    return make_error(ErrorCode::PoolNotFound, "pool id {} does not exist at epoch {}", pool_id,
                      maps_.get_epoch());
  }
  RECKON_RETURN_IF_ERROR(check_key_rights(key, pool->name, access, time));
  return pool;
}

Result<void> ClientService::check_key_rights(const AccessKey& key, const std::string& pool_name,
                                             PoolAccess access, MonotonicTime time) const {
  const std::shared_ptr<const AccessKey> current = keys_.find_key(key.name);
  if (current && current->secret == key.secret &&
      current->has_access_to_any_prefix(pool_name, access)) {
    return {};
  }
  const auto denial = make_error(ErrorCode::AccessDenied, "key {:?} may not {} pool {:?}", key.name,
                                 describe_access(access), pool_name);
  if (keys_.is_current(time)) return denial;
  return make_unconfirmed_denial(options_.node_id, denial.value());
}

Result<void> ClientService::check_rights_unchanged(const AccessKey& key) const {
  const std::shared_ptr<const AccessKey> current = keys_.find_key(key.name);
  if (current && (current.get() == &key || *current == key)) return {};
  return make_error(ErrorCode::Unavailable, "the rights of key {:?} have changed; retry", key.name);
}

// The error is not AccessDenied, because a gateway can learn of a new key before this node.
Result<void> ClientService::check_gateway_user(const std::string& user_name,
                                               const std::string& pool_name,
                                               std::string_view object_name,
                                               PoolAccess access) const {
  if (user_name.empty()) return {};
  const std::shared_ptr<const AccessKey> user = keys_.find_key(user_name);
  if (user && user->has_access(pool_name, object_name, access)) return {};
  return make_error(ErrorCode::Unavailable,
                    "storage node {} has no key {:?} that may {} {:?} in pool {:?}",
                    options_.node_id, user_name, describe_access(access), object_name, pool_name);
}

tl::unexpected<Error> ClientService::make_overload_error(const AdmissionCounter& admission) const {
  RECKON_COUNT_EVENT("node_request_shed");
  return make_error(ErrorCode::Overloaded,
                    "storage node {} has {} such requests of {} bytes in flight; retry later",
                    options_.node_id, admission.get_request_count(), admission.get_total_bytes());
}

tl::unexpected<Error> ClientService::make_expiry_error(Duration queue_delay) const {
  RECKON_COUNT_EVENT("node_request_expired_in_queue");
  return make_error(ErrorCode::Overloaded,
                    "the request timed out after {} ms in the queue of storage node {}",
                    queue_delay / 1ms, options_.node_id);
}

tl::unexpected<Error> ClientService::make_behind_error(Epoch request_epoch) const {
  return make_error(ErrorCode::Unavailable,
                    "storage node {} is catching up (epoch={}, request_epoch={}); retry later",
                    options_.node_id, maps_.get_epoch(), request_epoch);
}

void ClientService::count_reply(const ReplyHeader& header) {
  if (header.error) ++statistics_.error_counts[header.error->code];
  if (header.map_update.encoded.empty()) return;
  statistics_.map_update_bytes += header.map_update.encoded.size();
  if (is_full_map(header.map_update)) ++statistics_.full_map_count;
}

}  // namespace reckon
