#include "node/storage_node.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/context/layout_check.h"
#include "protocol/latency_limit.h"
#include "runtime/undecided_key.h"

namespace reckon {

StorageNode::StorageNode(NodeOptions options, Scheduler& scheduler, Transport& transport,
                         FileSystem& file_system, Store& store)
    : options_(std::move(options)),
      scheduler_(scheduler),
      file_system_(file_system),
      store_(store),
      messenger_(scheduler, transport),
      clock_(scheduler),
      links_(scheduler, messenger_),
      forwarding_(messenger_, [this] { return get_map(); }),
      peer_health_(options_.peer_health, scheduler.get_time()),
      witness_(scheduler, options_.witness_write_delay),
      self_test_(options_, scheduler, transport, witness_),
      monitors_(options_, store.get_store_id(), scheduler, messenger_, witness_),
      maps_(options_, scheduler, messenger_),
      heartbeats_(options_, scheduler, messenger_, monitors_, maps_, *this),
      clients_(options_, scheduler, messenger_, maps_, clock_, keys_,
               [this](ConnectionId connection) { return datagrams_.find_peer_ip(connection); }) {
  clock_.advance_time(store.get_request_floor() + kRequestLifetime);
  maps_.add_listener([this](const MapPointer& map) { handle_map(map); });
  maps_.set_preparer([this](const MapPointer& map) { return pg_host_->prepare_map(map); });
  accept_forwarded_messages(messenger_, std::bind_front(&AccessKeyTable::find_key, &keys_));
  messenger_.register_handler<ProbeRequest>(
      {Role::Monitor}, [this](ProbeRequest, const Responder<ProbeRequest::Reply>& responder) {
        responder.send_reply({options_.node_id, maps_.get_boot_id()});
      });
}

Result<void> StorageNode::start() {
  RECKON_RETURN_IF_ERROR(witness_.load_state(file_system_));
  clock_.advance_time(witness_.get_cluster_time());
  initial_generation_ = witness_.get_state().highest_commit.ballot.generation;
  commit_time_file_.load_samples(store_);
  const Result<MapUpdate> saved_map = map_file_.load_map();
  RECKON_RETURN_IF_ERROR(saved_map);
  RECKON_RETURN_IF_ERROR(monitors_.add_report_addresses(*saved_map));
  // Most monitors may then be empty, and know no node key.
  if (store_reporter_.awaits_rebuilt_monitors()) heartbeats_.record_key_acceptance();
  store_reporter_.start_reports();
  monitors_.schedule_witness_reports();
  heartbeats_.restart_heartbeats();
  return {};
}

void StorageNode::add_map_listener(Callback<const MapPointer&> listener) {
  maps_.add_listener(std::move(listener));
}

Result<void> StorageNode::check_health() const {
  if (!pg_host_) return make_error(ErrorCode::Unavailable, "not yet registered with the monitors");
  if (is_disk_stalled()) return make_error(ErrorCode::Unavailable, "the disk is stalled");
  if (!maps_.get_map()->get_liveness(options_.node_id).is_up) {
    return make_error(ErrorCode::Unavailable, "marked down at epoch {}", maps_.get_epoch());
  }
  return {};
}

// This and activate_pg() put the pool and the members of an activation into the map file of each
// node that it seals or stages, before it commits. A stalled disk is exempt from that for a seal,
// as a node that is down is.
Task<bool> StorageNode::wait_for_map(MapStamp stamp, NodeId peer, bool is_for_stage) {
  if (!co_await maps_.catch_up_with_peer(stamp, peer)) co_return false;
  if (is_for_stage) {
    co_await map_file_.wait_until_saved();
  } else if (!is_disk_stalled()) {
    co_await map_file_.wait_until_saved(options_.disk_stall_timeout - map_file_.get_write_delay());
  }
  co_return true;
}

Task<Result<PgRecord>> StorageNode::read_pg_record(ReadPgRecordRequest request) {
  return monitors_.call_leader(request);
}

Task<Result<PgRecord>> StorageNode::activate_pg(ActivatePgRequest request) {
  MapPointer map = maps_.get_map();
  co_await map_file_.wait_until_saved();
  co_return co_await monitors_.activate_pg(std::move(map), std::move(request));
}

Task<Result<PgRecord>> StorageNode::update_holder(UpdateHolderRequest request) {
  return monitors_.call_leader(std::move(request));
}

Task<Result<ReadSlotTablesRequest::Reply>> StorageNode::read_slot_tables(
    ReadSlotTablesRequest request) {
  return monitors_.call_leader(std::move(request));
}

Task<Result<SlotTable>> StorageNode::update_slot_table(UpdateSlotTableRequest request) {
  return monitors_.call_leader(std::move(request));
}

void StorageNode::record_peer_response(NodeId peer, Duration latency, bool has_answered) {
  peer_health_.record_response(peer, latency, has_answered, scheduler_.get_time());
}

HeartbeatRequest StorageNode::build_heartbeat() {
  raise_request_floor();
  witness_.record_cluster_time(clock_.get_time());
  clients_.record_write_delay(store_.get_write_delay());
  const StoreUsage usage = store_.get_usage();
  NodeReport report{.usage = {usage.capacity_bytes, usage.used_bytes, usage.live_bytes,
                              usage.object_count, usage.is_full || usage.is_out_of_space},
                    .is_disk_stalled = is_disk_stalled(),
                    .latencies = self_test_.measure_latencies(store_.get_write_delay()),
                    .has_corrupt_objects = store_.get_statistics().corrupt_object_count > 0,
                    .failing_peers = peer_health_.list_failing_peers(scheduler_.get_time()),
                    .link_faults = links_.list_faults(),
                    .has_quarantine = options_.has_quarantine};
  if (pg_host_) {
    const ClientStatistics& statistics = clients_.get_statistics();
    const uint64_t traffic_count = statistics.reads.data_bytes + statistics.mutations.data_bytes +
                                   pg_host_->get_context().received_entry_count;
    report.cpu =
        stall_meter_.build_report(traffic_count, get_map()->get_liveness(options_.node_id).is_slow);
    report.peering_pgs = pg_host_->list_peering_pgs();
    report.has_overdue_peering = pg_host_->has_overdue_peering(report.peering_pgs);
    report.recovery = pg_host_->get_context().recovery_throttle.get_progress();
    report.damage = pg_host_->get_damage_report();
    report.has_corrupt_objects |= pg_host_->get_shard_service().has_corrupt_shards();
    clients_.sample_request_stages();
  }
  return {.cluster_id = options_.cluster_id,
          .node_id = options_.node_id,
          .boot_id = maps_.get_boot_id(),
          .map_stamp = get_map() ? get_map()->get_stamp() : maps_.get_history().get_stamp(),
          .cluster_time = clock_.get_time(),
          .access_key_version = keys_.get_version(),
          .report = std::move(report),
          .accepts_access_key_delta = true};
}

void StorageNode::handle_heartbeat_reply(const HeartbeatReply& reply, MonotonicTime send_time) {
  self_test_.record_heartbeat_reply(reply, send_time);
  messenger_.set_timeout_extension(compute_timeout_extension(reply.max_link_delay));
  const Result<void> is_included = store_reporter_.check_rebuild_number(reply.commit_stamp);
  if (!is_included) return scheduler_.stop_with_error(is_included.error());
  if (!witness_.admit_stamp(reply.commit_stamp)) return;
  store_reporter_.stop_reports();
  if (!maps_.get_map()) {
    const Result<void> saved = store_reporter_.save_rebuild_number(reply.commit_stamp);
    if (!saved) return scheduler_.stop_with_error(saved.error());
  }
  clock_.advance_time(reply.cluster_time);
  if (reply.expiry_time && (!expiry_clock_ || expiry_clock_->request_time < send_time)) {
    expiry_clock_ = {*reply.expiry_time, send_time};
  }
  maps_.apply_update(reply.map_update);
  if (!maps_.verify_stamp(reply.map_stamp)) return;
  // A later map may have come from a peer, and from another lineage.
  if (get_map() && get_map()->get_stamp() == reply.map_stamp) {
    witness_.record_monitor_count(get_map()->get_monitors().size());
  }
  if (reply.access_keys) replace_access_keys(*reply.access_keys);
  if (reply.access_key_delta && keys_.apply_delta(*reply.access_key_delta)) {
    messenger_.get_transport().close_revoked_connections();
  }
  for (const NodeId peer : reply.absent_peers) links_.remove_link(peer);
  if (reply.has_reached_leader) {
    clients_.set_slow_nodes(reply.slow_nodes);
    if (const MonotonicTime now = scheduler_.get_time(); pg_host_) {
      pg_host_->get_context().recovery_throttle.record_latency(
          BackgroundPacer::SampleKind::Heartbeat, now - send_time, now);
    }
    if (keys_.get_version() > 0) keys_.record_confirmation(send_time, scheduler_.get_time());
  }
  if (reply.lease) {
    maps_.record_current_epoch(reply.lease->epoch, send_time);
    lease_.add_lease(*reply.lease, send_time);
    if (!options_.uses_read_leases) {
      leader_confirmations_.add_lease({.epoch = reply.lease->epoch, .duration = {}}, send_time);
    }
    monitors_.schedule_witness_reports();
  }
}

void StorageNode::handle_watch_reply(const WatchMapRequest::Reply& reply) {
  if (witness_.admit_stamp(reply.commit_stamp)) maps_.apply_update(reply.map_update);
}

void StorageNode::replace_access_keys(const AccessKeySet& key_set) {
  const bool is_first_set = keys_.get_version() == 0;
  if (!keys_.replace_keys(key_set)) return;
  if (is_first_set) {
    tasks_.spawn(join_cluster());
  } else {
    messenger_.get_transport().close_revoked_connections();
  }
}

Task<bool> StorageNode::confirm_keys() {
  const uint64_t version = keys_.get_version();
  const bool is_current = co_await keys_.wait_until_current(scheduler_, scheduler_.get_time(), 0s);
  co_return is_current&& keys_.get_version() == version;
}

Task<void> StorageNode::join_cluster() {
  // Callers take ProtocolError for the answer of an earlier release.
  messenger_.set_unhandled_error({ErrorCode::Unavailable, "the storage node is starting"});
  messenger_.get_transport().set_key_confirmation([this](Callback<bool> on_done) {
    tasks_.spawn(forward_result(confirm_keys(), std::move(on_done)));
  });
  const Result<void> listening = messenger_.get_transport().listen(
      {options_.node_id, options_.listen_address}, [this](std::string_view name) {
        const std::shared_ptr<const AccessKey> key = keys_.find_key(name);
        return key || keys_.is_current(scheduler_.get_time()) ? key : get_undecided_key();
      });
  if (!listening) co_return scheduler_.stop_with_error(listening.error());

  // A monitor cold start can undo a registration before its map arrives.
  do {
    // The map with the new boot id may precede the reply, and would look like another process's.
    maps_.set_boot_id(BootId{});
    const auto registration = co_await monitors_.register_node();
    if (!registration) co_return scheduler_.stop_with_error(registration.error());
    const Result<void> supported = check_min_feature_level(registration->feature_level);
    if (!supported) co_return scheduler_.stop_with_error(supported.error());
    const auto level = co_await feature_level_.require_level(registration->feature_level);
    if (!level) co_return scheduler_.stop_with_error(level.error());
    spdlog::info("registered node={} boot_id={} address={}", options_.node_id,
                 registration->boot_id, options_.advertised_address);
    maps_.set_boot_id(registration->boot_id);
    heartbeats_.restart_heartbeats();
  } while (!co_await maps_.wait_for_epoch(Epoch{1}, options_.leader_timeout));
}

void StorageNode::handle_map(const MapPointer& map) {
  map_file_.save_map(map);
  monitors_.update_addresses(*map);
  links_.advance_map(map);
  peer_health_.advance_map(map, scheduler_.get_time());
  self_test_.set_node_state(map->get_liveness(options_.node_id));
  if (pg_host_) {
    close_stalled_connections(*pg_host_->get_context().map, *map);
  } else {
    NodeServices& services = *this;
    pg_host_ = std::make_unique<PgHost>(get_member(), options_.pg, scheduler_, messenger_, store_,
                                        services);
    if (witness_.get_state().highest_commit.ballot.generation > initial_generation_) {
      pg_host_->get_context().peering_pacer.record_power_on(*map);
    }
    commit_time_file_.start_saving(pg_host_->get_context());
    clients_.attach_pg_host(*pg_host_);
    chunk_collector_.emplace(*pg_host_);
    expiry_service_.emplace(*pg_host_);
    object_expirer_.emplace(pg_host_->get_context(), *expiry_service_);
    lifecycle_scanner_.emplace(*pg_host_, *expiry_service_);
    dispute_service_.emplace(*pg_host_);
    shard_tasks_.emplace(*pg_host_);
    messenger_.set_unhandled_error(
        {ErrorCode::ProtocolError, "this server's release does not support the request"});
    messenger_.register_handler<ConfirmEmptyRequest>(
        {Role::Monitor}, [this](ConfirmEmptyRequest request, Responder<ListResult> responder) {
          pg_host_->list_keys(std::move(request.listing),
                              [responder = std::move(responder)](const Result<ListResult>& result) {
                                responder.send_result(result);
                              });
        });
  }
  pg_host_->advance_map(map);
  // Only now have the pgs sealed the activations that this epoch ends.
  lease_.advance_epoch(map->get_epoch());
  leader_confirmations_.advance_epoch(map->get_epoch());
}

// TCP's retransmission backoff would otherwise delay the peering that follows an outage.
void StorageNode::close_stalled_connections(const ClusterMap& previous_map, const ClusterMap& map) {
  Transport& transport = messenger_.get_transport();
  const bool has_returned = has_come_up(previous_map, map, options_.node_id);
  for (const NodeInfo& node : map.get_nodes()) {
    if (has_returned || has_come_up(previous_map, map, node.id)) {
      transport.close_stalled_connections({node.id, node.address});
    }
  }
  if (!has_returned) return;
  for (const Address& address : monitors_.get_addresses()) {
    transport.close_stalled_connections(address);
  }
}

void StorageNode::raise_request_floor() {
  const ClusterTime floor = request_floor_.advance_floor(scheduler_.get_time(), clock_.get_time());
  if (floor > store_.get_request_floor()) store_.raise_request_floor(floor);
}

Member StorageNode::get_member() const {
  return {options_.node_id, store_.get_store_id(), maps_.get_boot_id()};
}

void StorageNode::hand_over(Callback<> on_done) { tasks_.spawn(run_handover(std::move(on_done))); }

Task<void> StorageNode::run_handover(Callback<> on_done) {
  lease_.release_leases();
  const Future<bool> has_moved;
  Timer timer(scheduler_);
  timer.start(options_.handover_timeout, std::bind_front(has_moved.get_callback(), false));
  TaskScope scope;
  scope.spawn(move_pgs_to_peers(std::bind_front(has_moved.get_callback(), true)));
  if (co_await has_moved) {
    spdlog::info("handover complete");
  } else {
    RECKON_COUNT_EVENT("node_handover_timeout");
    spdlog::warn("handover timed out; the remaining pgs recover as after a crash");
  }
  on_done();
}

Task<void> StorageNode::move_pgs_to_peers(Callback<> on_moved) {
  if (!pg_host_) co_return on_moved();
  const StopNodeRequest request{options_.node_id, maps_.get_boot_id()};
  while (!co_await monitors_.call_leader(request)) {
    co_await sleep_for(scheduler_, options_.heartbeat_interval);
  }
  for (const PgId pg : store_.list_pgs()) {
    // After a large change of the map, an empty pg may peer minutes later.
    const Replica* const replica = pg_host_->find_replica(pg);
    if (replica == nullptr || replica->has_log_entries() ||
        pg_host_->get_context().peering_pacer.draw_empty_pg_delay() == 0s) {
      co_await wait_until_replaced(pg);
    }
  }
  on_moved();
}

// Until a later activation is committed, this node's answer to a seal request spares the new
// primary the wait for its lease.
Task<void> StorageNode::wait_until_replaced(PgId pg) {
  Backoff backoff(2ms, options_.heartbeat_interval);
  while (true) {
    const Result<PgRecord> record = co_await read_pg_record({pg});
    if (has_error_code(record, ErrorCode::PoolNotFound)) co_return;
    if (const MapPointer map = get_map(); is_outside_layout(*map, pg)) {
      const std::vector<PgId> pgs = list_overlapping_pgs(*map->find_pool(pg.pool), pg);
      for (const PgId successor : pgs) co_await wait_until_replaced(successor);
      co_return;
    }
    if (record && std::ranges::count(record->get_latest_activation().members, get_member()) == 0) {
      co_return;
    }
    co_await sleep_for(scheduler_, backoff.get_next_delay(scheduler_));
  }
}

}  // namespace reckon
