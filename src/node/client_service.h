#pragma once

#include "node/access_key_table.h"
#include "node/client_statistics.h"
#include "node/content_reader.h"
#include "node/deletion_log.h"
#include "node/hot_object_cache.h"
#include "node/hot_object_referrer.h"
#include "node/reply_header_builder.h"
#include "node/request_tracker.h"

namespace reckon {

// Serves the requests in protocol/client_messages.h. Each request for a pool passes these steps:
//   1. wait until the node's epoch is at least the request's;
//   2. check the map hash, the pool and the key's rights;
//   3. admission control;
//   4. wait in the RequestScheduler of its class, if it is large or access keys compete;
//   5. NarrowAccess, if the key has rights on only a part of the pool, or may not delete;
//   6. execute_request(), in which the PgHost checks ownership.
class ClientService {
 public:
  ClientService(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger,
                MapFollower& maps, const ClusterClock& clock, const AccessKeyTable& keys,
                RequestTracker::IpLookup find_ip);

  // Call this when the first map is applied. `pg_host` is destroyed before this object.
  void attach_pg_host(PgHost& pg_host) { pg_host_ = &pg_host; }
  void set_slow_nodes(std::vector<SlowNode> nodes) { headers_.set_slow_nodes(std::move(nodes)); }
  void record_write_delay(Duration delay) { headers_.record_write_delay(delay); }

  const ClientStatistics& get_statistics() const { return statistics_; }
  // Call this several times a second after attach_pg_host(), for the logs of requests.
  PoolLoads take_pool_loads() { return tracker_.take_pool_loads(); }
  void sample_request_stages() {
    tracker_.sample_stages(*pg_host_, scheduler_.get_time());
    deletion_log_.write_due_records(scheduler_.get_time());
  }

 private:
  // What one type of request needs, and what it counts toward.
  struct RequestClass {
    PoolAccess access;
    AdmissionCounter admission;
    OperationStatistics& statistics;
    RequestScheduler& scheduler;
  };

  template <typename Request>
  using ResponderOf = Responder<typename Request::Reply>;

  RequestClass& classify_request(const auto& /*read_or_list*/) { return reads_; }
  RequestClass& classify_request(const MutateRequest& request) {
    return fair_scheduler_.is_bulk_write(request.mutation.object) ? bulk_mutations_ : mutations_;
  }

  template <typename Request>
  void register_request(Messenger& messenger);
  template <typename Request>
  Task<void> serve_after_catch_up(RequestClass& request_class, Request request,
                                  ResponderOf<Request> responder);
  template <typename Body>
  Task<void> refuse_after_key_confirmation(RequestHeader header, PoolId pool, PoolAccess access,
                                           Responder<ClientReply<Body>> responder);
  template <typename Request>
  void serve_request(RequestClass& request_class, Request& request, ResponderOf<Request>& responder,
                     Duration map_delay = 0s);
  template <typename Body>
  void send_result(const RequestHeader& request, const Responder<ClientReply<Body>>& responder,
                   std::type_identity_t<Result<Body>> result, Duration queue_delay = 0s,
                   Duration peering_delay = 0s);
  // Calls `on_done` with the Result of the reply's body, and the times for which `request` has
  // waited for peering and in the scheduler.
  template <typename Request, typename Function>
  void schedule_request(RequestClass& request_class, Request request, const AccessKey& key,
                        RequestTracker::TraceHandle trace, Function on_done);

  // Each consumes `request` and calls `on_done` once, with the Result of the reply's body.
  template <typename Request>
  void dispatch_request(const PoolInfo& pool, const AccessKey& key, Request& request, auto on_done);
  template <typename Request, typename Body = decltype(Request::Reply::body)>
  Task<void> execute_narrow_request(std::shared_ptr<const AccessKey> key, Request request,
                                    std::type_identity_t<Callback<Result<Body>, Duration>> on_done);
  void execute_request(const PoolInfo& pool, const AccessKey& key, ReadRequest& request,
                       auto on_done);
  void execute_request(const PoolInfo& pool, const AccessKey& key, MutateRequest& request,
                       auto on_done);
  void execute_request(const PoolInfo& pool, const AccessKey& key, ListRequest& request,
                       auto on_done);

  void handle_get_map(const GetMapRequest& request, const Responder<ReplyHeader>& responder);
  Result<void> check_client_stamp(MapStamp stamp) const;
  Result<const PoolInfo*> authorize_request(MapStamp stamp, PoolId pool_id, const AccessKey& key,
                                            PoolAccess access, MonotonicTime time) const;
  // `key` authenticated the request, and may have been changed or revoked since. A denial is
  // Unavailable unless the keys have every change that was acknowledged before `time`.
  Result<void> check_key_rights(const AccessKey& key, const std::string& pool_name,
                                PoolAccess access, MonotonicTime time) const;
  // Fails with Unavailable if the rights of `key`, an entry of `keys_`, have changed since.
  Result<void> check_rights_unchanged(const AccessKey& key) const;
  Result<void> check_gateway_user(const std::string& user_name, const std::string& pool_name,
                                  std::string_view object_name, PoolAccess access) const;
  tl::unexpected<Error> make_overload_error(const AdmissionCounter& admission) const;
  tl::unexpected<Error> make_expiry_error(Duration queue_delay) const;
  tl::unexpected<Error> make_behind_error(Epoch request_epoch) const;
  void count_reply(const ReplyHeader& header);

  const NodeOptions& options_;
  Scheduler& scheduler_;
  MapFollower& maps_;
  const AccessKeyTable& keys_;
  PgHost* pg_host_ = nullptr;
  // For ReadStamp. It is random, because the boot ids of the monitors recur on other nodes.
  std::optional<BootId> clock_id_;
  // Of the last ReadStamp. Two writes with equal times would not wait for each other.
  MonotonicTime stamp_time_ = MonotonicTime::min();
  ReplyHeaderBuilder headers_;
  HotObjectReferrer hot_object_referrer_;
  HotObjectCache hot_object_cache_;
  ClientStatistics statistics_;
  RequestTracker tracker_;
  DeletionLog deletion_log_;
  FairScheduler fair_scheduler_{options_.scheduler, scheduler_};
  RequestClass reads_;
  RequestClass mutations_;
  RequestClass bulk_mutations_;
  AdmissionCounter map_waits_;
  AdmissionCounter key_waits_{options_.map_wait_limits};
  ContentReader content_reader_;
  TaskScope tasks_;
};

}  // namespace reckon
