#pragma once

#include <absl/container/flat_hash_map.h>

#include "pg/context/append_pacer.h"
#include "pg/context/commit_times.h"
#include "pg/context/expiry_rules.h"
#include "pg/context/node_services.h"
#include "pg/context/peering_pacer.h"
#include "pg/context/reader_leases.h"
#include "pg/context/recovery_throttle.h"
#include "pg/context/reference_clock.h"
#include "pg/context/reserve_budget.h"
#include "pg/context/slot_table_cache.h"
#include "protocol/damage_report.h"
#include "protocol/peer_messages.h"
#include "rpc/messenger.h"
#include "store/store.h"

namespace reckon {

// What the pgs of one storage node share.
struct PgContext {
  Member self;
  PgOptions options;
  Scheduler& scheduler;
  Messenger& messenger;
  Store& store;
  NodeServices& services;
  MapPointer map;
  // The peers whose last reply to an append or a shard showed a full store, and when it arrived.
  absl::flat_hash_map<NodeId, MonotonicTime> full_peers;
  // The entries that this node has received from primaries.
  uint64_t received_entry_count = 0;
  SlotTableCache slot_tables;
  // The coded records with fewer than k shards that this node has found as their pg's primary.
  std::map<PgId, std::map<ShardId, DamagedObject>> undecodable_records;
  RecoveryThrottle recovery_throttle{scheduler, options};
  ReserveBudget reserve_budget{scheduler, store};
  ReaderLeases reader_leases{scheduler, store};
  ReferenceClock reference_clock{scheduler, messenger, map};
  PeeringPacer peering_pacer{scheduler, options};
  AppendPacer append_pacer{scheduler, options};
  // Bound the peering attempts for which a request waits, and all other work at the monitors.
  SendWindow urgent_window{scheduler, options.urgent_window};
  SendWindow background_window{scheduler, options.background_window};
  MonotonicTime next_peering_warning_time = MonotonicTime::min();
  RequestId last_request_id{.client_id = scheduler.generate_random()};
  // Returns Replica::get_min_age(), or 0 for a pg that this node does not have.
  std::function<Duration(PgId, Sequence)> get_observed_age;
  // What earlier processes recorded. It applies only to entries that precede this process.
  absl::flat_hash_map<PgId, CommitTimes> restored_commit_times;

  // For a mutation that this node makes on its own behalf.
  RequestId make_request_id() {
    ++last_request_id.number;
    last_request_id.creation_time = services.get_cluster_time();
    return last_request_id;
  }

  // `peer` must be in the map, as every member of a current replica set is.
  Destination get_destination(NodeId peer) const { return {peer, map->find_node(peer)->address}; }

  template <typename Request>
  Future<Result<typename Request::Reply>> call_peer(NodeId peer, const Request& request,
                                                    CallOptions call_options) {
    if (map->find_node(peer) != nullptr) {
      return messenger.call(get_destination(peer), request, call_options);
    }
    Future<Result<typename Request::Reply>> reply;
    reply.get_callback()(make_error(ErrorCode::Unavailable, "node {} is not in the map", peer));
    return reply;
  }

  // Runs `call`, a request to the monitors for which no client waits, within `background_window`.
  template <typename Reply>
  Task<Result<Reply>> call_in_background(Task<Result<Reply>> call) {
    SendPermit permit;
    co_await permit.acquire(background_window, scheduler.get_time());
    const MonotonicTime send_time = scheduler.get_time();
    Result<Reply> reply = co_await call;
    background_window.record_sample({send_time, scheduler.get_time()});
    co_return reply;
  }

  Future<> prefetch_object(PgId pg, std::string_view key) {
    Future<> prefetch;
    store.prefetch_object(pg, key, prefetch.get_callback());
    return prefetch;
  }

  Future<> sync_store() {
    Future<> durability;
    store.sync_changes(durability.get_callback());
    return durability;
  }
};

// Completions run in the middle of the pg's own work, which a resumed task must not re-enter.
template <typename T>
Callback<T> make_deferred_callback(Scheduler& scheduler, const Future<T>& future) {
  return [&scheduler, future](T value) {
    scheduler.defer(std::bind_front(future.get_callback(), std::move(value)));
  };
}

}  // namespace reckon
