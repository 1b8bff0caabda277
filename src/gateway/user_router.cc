#include "gateway/user_router.h"

#include "common/event_counter.h"

namespace reckon::gateway {
namespace {

// The windows bound the work in a thread's loop, where a small request costs about as much as
// 64 KiB of data. The minimums keep a cluster busy that is slower than the targets.
constexpr RequestSchedulerOptions make_window_options(Duration target_latency,
                                                      uint64_t min_window_bytes) {
  return {.min_request_bytes = 64 * kKiB,
          .min_window_bytes = min_window_bytes,
          .max_credit_bytes = 5 * kMiB,
          .target_latency = target_latency};
}

constexpr FairSchedulerOptions kSchedulerOptions{
    .read = make_window_options(3ms, 512 * kKiB),
    .small_write = make_window_options(10ms, 512 * kKiB),
    .bulk_write = make_window_options(10ms, kMiB)};

}  // namespace

const FairSchedulerOptions& get_scheduler_options() { return kSchedulerOptions; }

template <typename T, typename Function>
void UserRouter::schedule_request(RequestScheduler& queue, uint64_t size_bytes, Duration timeout,
                                  Callback<Result<T>> on_done, Function send) {
  const MonotonicTime time = get_context().scheduler.get_time();
  if (!scheduler_.detect_key_contention(user_name_, time)) return send(timeout, std::move(on_done));
  auto start = [&, timeout, on_done = std::move(on_done),
                send = std::move(send)](RequestScheduler::Grant grant) mutable {
    if (!grant.id) {
      RECKON_COUNT_EVENT("gateway_request_expired_in_queue");
      return on_done(make_error(ErrorCode::Unavailable,
                                "the request timed out after {} ms in the gateway's queue",
                                grant.queue_delay / 1ms));
    }
    send(timeout - grant.queue_delay,
         [&, id = *grant.id, on_done = std::move(on_done)](Result<T> result) mutable {
           queue.finish_request(id, result.has_value());
           if constexpr (std::is_same_v<T, ReadResult>) {
             if (result) scheduler_.record_read_size(user_name_, result->data.size());
           }
           on_done(std::move(result));
         });
  };
  queue.submit_request(user_name_, size_bytes, time + timeout, std::move(start));
}

void UserRouter::send_read(std::string_view pool, ReadRequest request, CallOptions options,
                           Callback<Result<ReadResult>> on_done) {
  request.header.user_name = user_name_;
  const uint64_t size_bytes = scheduler_.estimate_read_size(user_name_, request.range);
  schedule_request(scheduler_.get_read_scheduler(), size_bytes, options.timeout, std::move(on_done),
                   [this, pool = std::string(pool), request = std::move(request),
                    channel = options.channel](Duration timeout, auto on_result) mutable {
                     get_root().send_read(pool, std::move(request), {timeout, channel},
                                          std::move(on_result));
                   });
}

void UserRouter::send_mutation(std::string_view pool, MutateRequest request, Duration timeout,
                               Callback<Result<MutationResult>> on_done) {
  request.header.user_name = user_name_;
  const StoredObject& object = request.mutation.object;
  RequestScheduler& queue = scheduler_.get_write_scheduler(scheduler_.is_bulk_write(object));
  const uint64_t size_bytes = object.data.size();
  schedule_request(queue, size_bytes, timeout, std::move(on_done),
                   [this, pool = std::string(pool), request = std::move(request)](
                       Duration remaining_time, auto on_result) mutable {
                     get_root().send_mutation(pool, std::move(request), remaining_time,
                                              std::move(on_result));
                   });
}

void UserRouter::send_listing(NodeId node, ListRequest request, ListTimeouts timeouts,
                              Callback<Result<ListResult>> on_done) {
  request.header.user_name = user_name_;
  schedule_request(scheduler_.get_read_scheduler(), 0, timeouts.timeout, std::move(on_done),
                   [this, node, request = std::move(request), timeouts](Duration remaining_time,
                                                                        auto on_result) mutable {
                     timeouts.timeout = remaining_time;
                     get_root().send_listing(node, std::move(request), timeouts,
                                             std::move(on_result));
                   });
}

}  // namespace reckon::gateway
