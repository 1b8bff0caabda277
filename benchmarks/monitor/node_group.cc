#include "node_group.h"

#include "map/map_update.h"
#include "map/placement.h"
#include "protocol/pg_record_messages.h"
#include "protocol/preferred_monitor.h"

namespace reckon {
namespace {

// As in NodeOptions and MonitorOptions.
constexpr Duration kHeartbeatInterval = 100ms;
constexpr uint32_t kHeartbeatsPerProbe = 10;
constexpr Duration kLeaderTimeout = 3s;
constexpr Duration kLeaseDuration = 300ms;

constexpr size_t kMaxKnownUpdateCount = 64;
// Placing more pgs in one loop iteration would delay the heartbeats.
constexpr uint32_t kPgSliceSize = 256;

std::vector<Member> list_members(const ClusterMap& map, PgId pg) {
  return get_members(map, compute_replica_set(map, pg));
}

// Returns NodeProcessProgress::down_zone_index.
uint32_t find_down_zone(const ClusterMap& map, uint32_t node_count) {
  for (uint32_t index = 0; index <= kZoneCount && map.get_nodes().size() == node_count; ++index) {
    const auto matches_zone = [&](const NodeInfo& node) {
      return map.get_liveness(node.id).is_up == (get_zone_index(node.id) != index);
    };
    if (std::ranges::all_of(map.get_nodes(), matches_zone)) return index;
  }
  return NodeProcessProgress::kOtherLiveness;
}

}  // namespace

NodeGroup::NodeGroup(const Setup& setup, Progress& progress, uint32_t index)
    : setup_(setup), progress_(progress), index_(index) {
  for (NodeId id{index}; id.value < setup.arguments.node_count;
       id.value += setup.count_node_processes()) {
    nodes_.emplace_back(loop_, setup, id);
  }
}

void NodeGroup::run_nodes() {
  for (Node& node : nodes_) tasks_.spawn(run_node(node));
  tasks_.spawn(peer_changed_pgs());
  tasks_.spawn(verify_slots());
  RECKON_ASSERT(loop_.run());
}

Task<void> NodeGroup::run_node(Node& node) {
  while (!progress_.may_register) co_await sleep_for(loop_, kHeartbeatInterval);
  const uint32_t id = node.id.value;
  const NodeInfo info{
      .id = node.id,
      .address = fmt::format("127.1.{}.{}:{}", id / 250, 1 + id % 250, setup_.arguments.base_port),
      .rack = fmt::format("rack{}", id / kRackSize),
      .host = fmt::format("host{}", id),
      .weight = kUnitWeight,
      .store_id = StoreId{loop_.generate_random()},
      .zone = fmt::format("zone{}", get_zone_index(node.id))};
  RECKON_ASSERT(node.transport.listen({node.id, info.address}, [this](std::string_view /*name*/) {
    return std::make_shared<const AccessKey>(setup_.monitor_key);
  }));
  node.messenger.register_handler<NotifySlotChangesRequest>(
      {Role::Monitor}, [this, &node](NotifySlotChangesRequest request, const auto& responder) {
        responder.send_reply({});
        tasks_.spawn(read_changed_tables(node, std::move(request.versions)));
      });
  // The leader asks the nodes to witness its commits while a monitor lags.
  node.messenger.register_handler<PersistCommitStampRequest>(
      {Role::Monitor}, [this, &node](PersistCommitStampRequest /*request*/, const auto& responder) {
        if (!is_silent(node)) responder.send_reply({.is_admitted = true});
      });
  for (const Address& address : setup_.addresses) node.transport.connect(address, Channel::Control);
  node.leader.set_monitor(setup_.addresses[node.monitor_index]);
  const auto reply =
      co_await node.call_leader(RegisterNodeRequest{.node = info, .process_nonce = 1});
  ++progress_.operation_count;

  co_await sleep_for(loop_, Duration(loop_.generate_random() % kHeartbeatInterval.count()));
  for (uint32_t count = id;; ++count) {
    co_await sleep_for(loop_, kHeartbeatInterval);
    if (is_silent(node)) continue;
    if (!std::exchange(node.has_reached_leader, false)) {
      node.monitor_index = (node.monitor_index + 1) % kMonitorCount;
    } else if (node.monitor_index != node.preferred_index && count % kHeartbeatsPerProbe == 0) {
      tasks_.spawn(send_heartbeat(node, node.preferred_index, reply.boot_id));
    } else if (node.monitor_index != node.preferred_index && count % kHeartbeatsPerProbe == 1) {
      const size_t index = select_fallback_monitor(node.id, kMonitorCount, node.preferred_index);
      if (index != node.monitor_index) tasks_.spawn(send_heartbeat(node, index, reply.boot_id));
    }
    tasks_.spawn(send_heartbeat(node, node.monitor_index, reply.boot_id));
  }
}

Task<void> NodeGroup::send_heartbeat(Node& node, uint32_t monitor_index, BootId boot_id) {
  const HeartbeatRequest request{
      .node_id = node.id,
      .boot_id = boot_id,
      .map_stamp = node.map_stamp,
      .access_key_version = 1,
      .report = {.usage = {.capacity_bytes = 16384 * kGiB, .used_bytes = 10240 * kGiB},
                 .latencies = {.round_trip_time = 6ms, .write_latency = 1ms},
                 .cpu = CpuReport{}}};
  const bool is_probe = monitor_index != node.monitor_index;
  const Address& address = setup_.addresses[monitor_index];
  const MonotonicTime send_time = loop_.get_time();
  const Result<HeartbeatReply> reply =
      co_await node.messenger.call(address, request, {kLeaderTimeout, Channel::Control});
  const Duration latency = loop_.get_time() - send_time;
  if (is_probe) {
    if (!reply || !reply->has_reached_leader || latency >= kHeartbeatInterval / 2) co_return;
    node.monitor_index = monitor_index;
  }
  ++progress_.heartbeat_count;
  if (!reply || is_silent(node)) co_return;
  progress_.renewal_count += reply->lease && latency < kLeaseDuration - kHeartbeatInterval;
  raise_maximum(progress_.max_heartbeat_latency, latency);
  if (reply->has_reached_leader && address == setup_.addresses[node.monitor_index]) {
    node.has_reached_leader = true;
    node.preferred_index =
        select_preferred_monitor(node.id, kMonitorCount, reply->commit_stamp.ballot.proposer.value);
    node.leader.set_monitor(address);
  }
  apply_update(node, reply->map_update);
  if (!node.is_watching[node.monitor_index]) tasks_.spawn(watch_map(node));
}

Task<void> NodeGroup::watch_map(Node& node) {
  const uint32_t monitor_index = node.monitor_index;
  node.is_watching[monitor_index] = true;
  const auto reply =
      co_await node.messenger.call(setup_.addresses[monitor_index], WatchMapRequest{node.map_stamp},
                                   {WatchMapRequest::kMaxWait + kLeaderTimeout, Channel::Control});
  node.is_watching[monitor_index] = false;
  if (reply && !is_silent(node)) apply_update(node, reply->map_update);
}

void NodeGroup::apply_update(Node& node, const MapUpdate& update) {
  if (update.encoded.empty()) return;
  if (update_stamps_.size() > kMaxKnownUpdateCount) update_stamps_.clear();
  const auto [entry, is_new] = update_stamps_.try_emplace(std::string(update.encoded.view()));
  if (is_new) {
    const MapUpdateContent content = decode_map_update(update).value();
    for (const MapDelta& delta : content.deltas) map_ = apply_delta(map_, delta).value();
    entry->second = content.deltas.back().stamp;
    NodeProcessProgress& progress = progress_.node_processes[index_];
    if (progress.epoch.exchange(map_->get_epoch()) != map_->get_epoch()) {
      progress.down_zone_index = find_down_zone(*map_, setup_.arguments.node_count);
    }
  }
  node.map_stamp = std::ranges::max(node.map_stamp, entry->second, {}, &MapStamp::epoch);
}

bool NodeGroup::is_silent(const Node& node) const {
  return get_zone_index(node.id) == progress_.silent_zone_index;
}

NodeGroup::Node& NodeGroup::select_caller() {
  while (true) {
    Node& node = nodes_[++caller_index_ % nodes_.size()];
    if (!is_silent(node)) return node;
  }
}

Task<void> NodeGroup::peer_changed_pgs() {
  for (MapPointer peered_map = make_empty_map({});; co_await sleep_for(loop_, kPollInterval)) {
    const MapPointer map = map_;
    if (!map || map == peered_map) continue;
    if (!map->get_pools().empty()) {
      co_await visit_pgs([&](PgId pg) { return peer_pg(pg, peered_map, map); });
    }
    peered_map = map;
    progress_.node_processes[index_].peered_epoch = map->get_epoch();
  }
}

template <typename Function>
Task<void> NodeGroup::visit_pgs(Function visit) {
  const uint32_t process_count = setup_.count_node_processes();
  const PoolInfo pool = map_->get_pools().front();
  TaskScope visits;
  uint32_t visit_count = 0;
  for (uint32_t ordinal = index_; ordinal < get_pg_count(pool); ordinal += process_count) {
    if (++visit_count % kPgSliceSize == 0) co_await sleep_for(loop_, 1us);
    while (visits.get_task_count() * process_count >= setup_.arguments.concurrency) {
      co_await sleep_for(loop_, 1ms);
    }
    visits.spawn(visit(get_pg_at(pool, ordinal)));
  }
  while (visits.get_task_count() > 0) co_await sleep_for(loop_, kPollInterval);
}

// A swap under a later map than `map` may be outdated by one that equals `map`. The next round then
// misses the pg, but only if a node is marked down and up again, which the results show.
Task<void> NodeGroup::peer_pg(PgId pg, MapPointer previous_map, MapPointer map) {
  if (list_members(*previous_map, pg) == list_members(*map, pg)) co_return;
  while (true) {
    Node& primary = select_caller();
    const PgRecord record = co_await primary.call_leader(ReadPgRecordRequest{pg});
    ++progress_.operation_count;
    const std::vector<Member> members = list_members(*map_, pg);
    if (members.empty() || record.get_latest_activation().members == members) co_return;
    const Activation activation{
        {map_->get_epoch(), ++attempt_count_}, members, record.writable.start_after + 100'000};
    const RangeSet history{{{0, activation.start_after}}};
    const PgRecord swapped = co_await primary.call_leader(
        ActivatePgRequest{.pg = pg,
                          .expected_activation = record.get_latest_activation().id,
                          .activation = activation,
                          .member_ranges = std::vector(members.size(), history),
                          .sealed_members = record.writable.members,
                          .expected_purge_floor = record.purge_floor});
    ++progress_.operation_count;
    if (swapped.get_latest_activation() == activation) co_return;
    co_await sleep_for(loop_, kHeartbeatInterval);
  }
}

Task<void> NodeGroup::verify_slots() {
  while (!progress_.may_verify_slots) co_await sleep_for(loop_, kHeartbeatInterval);
  co_await visit_pgs([this](PgId pg) { return verify_slot(pg); });
}

Task<void> NodeGroup::verify_slot(PgId pg) {
  Node& primary = select_caller();
  const PgRecord record = co_await primary.call_leader(ReadPgRecordRequest{pg});
  UpdateSlotTableRequest request{pg, {record.writable.id, 1, {0}}};
  const SlotTable table = co_await primary.call_leader(std::move(request));
  RECKON_ASSERT(table.version == 2);
  ++progress_.operation_count;
}

Task<void> NodeGroup::read_changed_tables(Node& node, std::map<PgId, uint64_t> versions) {
  while (!versions.empty()) {
    ReadSlotTablesRequest request;
    while (!versions.empty() &&
           request.known_versions.size() < ReadSlotTablesRequest::kMaxPgCount) {
      request.known_versions[versions.extract(versions.begin()).key()] = 0;
    }
    const auto tables = co_await node.call_leader(std::move(request));
    progress_.read_table_count += tables.size();
  }
}

}  // namespace reckon
