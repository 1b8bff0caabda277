#pragma once

#include "client/request_router.h"

namespace reckon::gateway {

// Names one S3 request in each request that it sends to a storage node; see RequestHeader.
// Destroying it cancels only its tasks, and none of those requests.
class TracingRouter final : public RequestRouter {
 public:
  TracingRouter(RequestRouter& next_router, uint64_t trace_id, std::string object_name)
      : RequestRouter(&next_router.get_root()),
        next_router_(next_router),
        trace_id_(trace_id),
        object_name_(std::move(object_name)) {}

  void send_read(std::string_view pool, ReadRequest request, CallOptions options,
                 Callback<Result<ReadResult>> on_done) override {
    add_trace(request.header, request.key);
    next_router_.send_read(pool, std::move(request), options, std::move(on_done));
  }
  void send_mutation(std::string_view pool, MutateRequest request, Duration timeout,
                     Callback<Result<MutationResult>> on_done) override {
    add_trace(request.header, request.mutation.object.key);
    next_router_.send_mutation(pool, std::move(request), timeout, std::move(on_done));
  }
  void send_listing(NodeId node, ListRequest request, ListTimeouts timeouts,
                    Callback<Result<ListResult>> on_done) override {
    add_trace(request.header, request.range.prefix);
    next_router_.send_listing(node, std::move(request), timeouts, std::move(on_done));
  }

 private:
  void add_trace(RequestHeader& header, std::string_view stored_key) const {
    header.trace_id = trace_id_;
    // The reader of a copy's source has set its own name.
    if (get_key_space(stored_key) != KeySpace::Object && header.object_name.empty()) {
      header.object_name = object_name_;
    }
  }

  RequestRouter& next_router_;
  const uint64_t trace_id_;
  const std::string object_name_;
};

}  // namespace reckon::gateway
