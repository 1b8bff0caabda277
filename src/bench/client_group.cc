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

ClientGroup::ConnectionPool::ConnectionPool(EventLoop& loop, const BenchOptions& options)
    : transport(loop, options.cluster.key),
      messenger(loop, transport),
      context(loop, messenger,
              {.monitor_addresses = options.cluster.monitor_addresses,
               .contact_addresses = options.cluster.contact_addresses,
               .zone = options.cluster.zone,
               .reads_only_from_primary = options.reads_only_from_primary,
               .uses_datagrams = options.uses_datagrams}) {}

BenchCounters ClientGroup::ConnectionPool::get_counters() const {
  const ClientCounters& counters = context.get_counters();
  const TransportStatistics statistics = transport.get_statistics();
  return {.handshake_count = statistics.handshake_count,
          .map_update_bytes = counters.map_update_bytes,
          .full_map_fetch_count = counters.full_map_fetch_count,
          .monitor_request_count = counters.monitor_request_count,
          .retry_count = counters.retry_count,
          .hedge_count = counters.hedge_count,
          .rejection_count = counters.rejection_count,
          .resumption_count = statistics.resumption_count,
          .send_count = statistics.sent_request_count + context.datagrams.get_call_count()};
}

ClientGroup::ClientGroup(EventLoop& loop, const BenchOptions& options, uint32_t thread_index)
    : loop_(loop), options_(options) {
  while (connection_pools_.size() <
         options.get_thread_share(options.connection_pool_count, thread_index)) {
    connection_pools_.push_back(std::make_unique<ConnectionPool>(loop, options));
  }
  loop.set_emulated_process_count(connection_pools_.size());
  while (clients_.size() < options.get_thread_share(options.client_count, thread_index)) {
    ConnectionPool& pool = *connection_pools_[clients_.size() % connection_pools_.size()];
    clients_.push_back(std::make_unique<Client>(pool, next_serial_number_++));
  }
}

Epoch ClientGroup::get_max_epoch() const {
  Epoch max_epoch;
  for (const auto& client : clients_) {
    max_epoch = std::max(max_epoch, client->core.get_map_stamp().epoch);
  }
  return max_epoch;
}

void ClientGroup::fetch_maps(size_t client_count, Callback<Result<void>> on_done) {
  struct Progress {
    size_t pending_count;
    Callback<Result<void>> on_done;
    Result<void> result;
  };
  const auto progress = std::make_shared<Progress>(Progress{client_count, std::move(on_done)});
  for (const auto& client : std::span(clients_).first(client_count)) {
    client->core.refresh_map(options_.timeout, [progress](Result<void> result) {
      if (progress->result) progress->result = std::move(result);
      if (--progress->pending_count == 0) progress->on_done(progress->result);
    });
  }
}

void ClientGroup::send_operation(size_t client_index, const Operation& operation,
                                 ReplyHandler on_reply) {
  Client& client = *clients_[client_index];
  ++client.in_flight_count;
  start_operation(client.core, operation,
                  [this, &client, on_reply = std::move(on_reply)](const Reply& reply) mutable {
                    on_reply(reply, client.serial_number, client.core.get_map_stamp());
                    --client.in_flight_count;
                    remove_client_if_finished(client);
                  });
}

void ClientGroup::start_operation(ClientCore& client, const Operation& operation,
                                  Callback<Reply> on_reply) {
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

void ClientGroup::replace_all_clients() {
  for (size_t index = 0; index < clients_.size(); ++index) replace_client(index);
}

void ClientGroup::start_replacements(MonotonicTime start_time, Duration mean_lifetime) {
  const MonotonicTime time =
      start_time + std::chrono::round<Duration>(
                       mean_lifetime * absl::Exponential<double>(random_, clients_.size()));
  replacement_timer_.start(time - loop_.get_time(), [this, time, mean_lifetime] {
    // A busy loop runs the timer late, which must not lower the rate of replacements.
    const auto mean_interval = std::max<Duration>(mean_lifetime / clients_.size(), 1ns);
    const int64_t overdue_count = (loop_.get_time() - time) / mean_interval;
    for (int64_t count = 0; count <= std::min(overdue_count, std::ssize(clients_)); ++count) {
      replace_client(absl::Uniform<size_t>(random_, 0, clients_.size()));
    }
    start_replacements(time + overdue_count * mean_interval, mean_lifetime);
  });
}

void ClientGroup::replace_client(size_t index) {
  std::unique_ptr<ConnectionPool>& pool = connection_pools_.at(index);
  Client& client = *clients_[index];
  client.retired_pool = std::exchange(pool, std::make_unique<ConnectionPool>(loop_, options_));
  retired_clients_[client.serial_number] =
      std::exchange(clients_[index], std::make_unique<Client>(*pool, next_serial_number_++));
  remove_client_if_finished(client);
}

void ClientGroup::remove_client_if_finished(const Client& client) {
  if (!client.retired_pool || client.in_flight_count > 0) return;
  // A completion callback must not destroy its ClientCore.
  loop_.defer([this, serial_number = client.serial_number] {
    exited_counters_ +=
        retired_clients_.extract(serial_number).mapped()->retired_pool->get_counters();
    ++exited_counters_.exited_client_count;
  });
}

BenchCounters ClientGroup::get_counters() const {
  BenchCounters total = exited_counters_;
  for (const auto& pool : connection_pools_) total += pool->get_counters();
  for (const auto& [number, client] : retired_clients_)
    total += client->retired_pool->get_counters();
  return total;
}

size_t ClientGroup::get_connection_count() const {
  size_t count = 0;
  for (const auto& pool : connection_pools_)
    count += pool->transport.get_statistics().connection_count;
  return count;
}

}  // namespace reckon::bench
