#include "bench/client_group.h"

#include "bench/object_value.h"

namespace reckon::bench {
namespace {

Object make_object(ObjectStat stat) { return {.stat = std::move(stat)}; }
Object make_object(Version version) { return {.stat = {.version = version}}; }

template <typename T>
Callback<Result<T>> adapt_callback(Callback<Reply> on_reply) {
  return [on_reply = std::move(on_reply)](Result<T> result) mutable {
    on_reply(result ? Reply(make_object(std::move(*result))) : forward_error(result));
  };
}

}  // namespace

ClientGroup::ConnectionPool::ConnectionPool(EventLoop& loop, const BenchOptions& options,
                                            const TlsTransportOptions& transport_options)
    : transport(loop, options.cluster.key, transport_options),
      messenger(loop, transport),
      context(loop, messenger,
              {.monitor_addresses = options.cluster.monitor_addresses,
               .reads_only_from_primary = options.reads_only_from_primary}) {}

ClientGroup::ClientGroup(EventLoop& loop, const BenchOptions& options, uint32_t thread_index)
    : options_(options) {
  TlsTransportOptions transport_options;
  transport_options.max_connection_count /= options.connection_pool_count;
  while (connection_pools_.size() <
         options.get_thread_share(options.connection_pool_count, thread_index)) {
    connection_pools_.emplace_back(loop, options, transport_options);
  }
  while (clients_.size() < options.get_thread_share(options.client_count, thread_index)) {
    clients_.emplace_back(connection_pools_[clients_.size() % connection_pools_.size()].context);
  }
}

Epoch ClientGroup::get_max_epoch() const {
  Epoch max_epoch;
  for (const ClientCore& client : clients_) {
    max_epoch = std::max(max_epoch, client.get_map_stamp().epoch);
  }
  return max_epoch;
}

void ClientGroup::fetch_maps(Callback<Result<void>> on_done) {
  struct Progress {
    size_t pending_count;
    Callback<Result<void>> on_done;
    Result<void> result;
  };
  const auto progress = std::make_shared<Progress>(Progress{clients_.size(), std::move(on_done)});
  for (ClientCore& client : clients_) {
    client.refresh_map(options_.timeout, [progress](Result<void> result) {
      if (progress->result) progress->result = std::move(result);
      if (--progress->pending_count == 0) progress->on_done(progress->result);
    });
  }
}

void ClientGroup::send_operation(size_t client_index, const Operation& operation,
                                 Callback<Reply> on_reply) {
  ClientCore& client = clients_[client_index];
  const Duration timeout = options_.timeout;
  switch (operation.kind) {
    case OperationKind::Get:
      return client.get(
          options_.pool, operation.key,
          {.offset = operation.offset, .length = operation.length, .timeout = timeout},
          std::move(on_reply));
    case OperationKind::Stat:
      return client.stat(options_.pool, operation.key, {.timeout = timeout},
                         adapt_callback<ObjectStat>(std::move(on_reply)));
    case OperationKind::Put:
      return client.put(options_.pool, operation.key,
                        make_content(operation.key, operation.value_id, operation.size_bytes),
                        {.tag = format_value_id(operation.value_id),
                         .if_absent = operation.if_absent,
                         .if_version = operation.if_version,
                         .timeout = timeout},
                        adapt_callback<Version>(std::move(on_reply)));
    case OperationKind::Delete:
      return client.remove(options_.pool, operation.key, {.timeout = timeout},
                           adapt_callback<Version>(std::move(on_reply)));
  }
}

BenchCounters ClientGroup::get_counters() const {
  BenchCounters total;
  for (const ConnectionPool& pool : connection_pools_) {
    const ClientCounters& counters = pool.context.get_counters();
    total += {.handshake_count = pool.transport.get_statistics().handshake_count,
              .map_update_bytes = counters.map_update_bytes,
              .full_map_fetch_count = counters.full_map_fetch_count,
              .monitor_request_count = counters.monitor_request_count,
              .retry_count = counters.retry_count,
              .hedge_count = counters.hedge_count,
              .rejection_count = counters.rejection_count};
  }
  return total;
}

size_t ClientGroup::get_connection_count() const {
  size_t count = 0;
  for (const ConnectionPool& pool : connection_pools_) {
    count += pool.transport.get_statistics().connection_count;
  }
  return count;
}

}  // namespace reckon::bench
