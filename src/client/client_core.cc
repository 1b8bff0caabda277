#include "client/client_core.h"

#include "client/object_requests.h"
#include "client/stream_reader.h"
#include "client/stream_writer.h"

namespace reckon {
namespace {

template <typename T>
Task<Result<T>> return_error(Error error) {
  co_return tl::unexpected(std::move(error));
}

}  // namespace

void ClientCore::put(std::string_view pool, std::string_view key, Bytes data,
                     const PutOptions& options, Callback<Result<Version>> on_done) {
  if (data.size() > router_.get_context().options.chunk_size) {
    return router_.run_task(
        put_large_object(router_, {std::string(pool), std::string(key)}, std::move(data), options),
        std::move(on_done));
  }
  Result<Mutation> mutation = make_put_mutation(key, options);
  if (mutation) set_inline_data(mutation->object, std::move(data));
  submit_mutation(pool, std::move(mutation), options.timeout, std::move(on_done));
}

void ClientCore::remove(std::string_view pool, std::string_view key, const RemoveOptions& options,
                        Callback<Result<Version>> on_done) {
  submit_mutation(pool, make_remove_mutation(key, options), options.timeout, std::move(on_done));
}

void ClientCore::submit_mutation(std::string_view pool, Result<Mutation> mutation, Duration timeout,
                                 Callback<Result<Version>> on_done) {
  if (!mutation) {
    return router_.run_task(return_error<Version>(mutation.error()), std::move(on_done));
  }
  router_.mutate_key(pool, std::move(*mutation), timeout,
                     [on_done = std::move(on_done)](const Result<MutationResult>& result) mutable {
                       on_done(get_mutation_version(result));
                     });
}

void ClientCore::get(std::string_view pool, std::string_view key, const GetOptions& options,
                     Callback<Result<Object>> on_done) {
  Result<ReadRequest> request = make_read_request(key, options);
  if (!request) return router_.run_task(return_error<Object>(request.error()), std::move(on_done));
  request->content_range = {options.offset, options.length.value_or(UINT64_MAX)};
  router_.read_key(pool, std::move(*request), {options.timeout},
                   [this, path = ObjectPath{std::string(pool), std::string(key)}, options,
                    on_done = std::move(on_done)](Result<ReadResult> head) mutable {
                     if (!head || !head->needs_chunk_reads()) {
                       return on_done(make_object(std::move(head)));
                     }
                     router_.run_task(
                         get_large_object(router_, std::move(path), options, std::move(*head)),
                         std::move(on_done));
                   });
}

void ClientCore::stat(std::string_view pool, std::string_view key, const StatOptions& options,
                      Callback<Result<ObjectStat>> on_done) {
  stat_object(router_, pool, key, options, std::move(on_done));
}

void stat_object(RequestRouter& router, std::string_view pool, std::string_view key,
                 const StatOptions& options, Callback<Result<ObjectStat>> on_done) {
  Result<ReadRequest> request = make_read_request(key, {.length = 0});
  if (!request) {
    return router.run_task(return_error<ObjectStat>(request.error()), std::move(on_done));
  }
  router.read_key(pool, std::move(*request), {options.timeout},
                  [on_done = std::move(on_done)](Result<ReadResult> head) mutable {
                    on_done(make_object(std::move(head)).map(&Object::stat));
                  });
}

void ClientCore::refresh_map(Duration timeout, Callback<Result<void>> on_done) {
  const RetrySchedule schedule(router_.get_context(), timeout);
  router_.run_task(
      router_.get_session().map_tracker.refresh_map(schedule.get_start_time(), schedule),
      std::move(on_done));
}

MapPointer ClientCore::get_map() const {
  const RoutingMapPointer& routing_map = router_.get_session().map_tracker.get_routing_map();
  return routing_map ? routing_map->get_map() : nullptr;
}

}  // namespace reckon
