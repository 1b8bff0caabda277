#include "monitor/monitor.h"

#include "common/stored_value.h"
#include "datagram/seed_service.h"
#include "monitor/admin/feature_level_gate.h"
#include "monitor/admin/key_users.h"
#include "monitor/leader_router.h"
#include "monitor/liveness/heartbeat_service.h"
#include "monitor/liveness/monitor_registration.h"
#include "monitor/state/commit_confirmer.h"
#include "monitor/state/map_publisher.h"
#include "monitor/state/suspended_access.h"
#include "monitor/state/witness_set.h"
#include "protocol/clock_messages.h"
#include "rpc/forwarding_service.h"
#include "runtime/undecided_key.h"

namespace reckon {
namespace {

std::string get_role_name(paxos::ReplicaRole role) {
  if (role == paxos::ReplicaRole::Learner) return "learner";
  return role == paxos::ReplicaRole::Leader ? "leader" : "follower";
}

// Connects the Paxos replica to the replicated state and to the services that use it.
class ReplicatedMonitor final : public Monitor, private paxos::StateMachine {
 public:
  ReplicatedMonitor(MonitorOptions options, Scheduler& scheduler, Transport& transport,
                    FileSystem& file_system)
      : options_(std::move(options)),
        messenger_(scheduler, transport),
        state_(options_.map_history),
        replica_(scheduler, messenger_, file_system, *this, options_.paxos),
        context_{options_, scheduler, messenger_, replica_, state_},
        publisher_(context_, [this] { return heartbeats_.get_cluster_time(); }),
        relay_limiter_(scheduler, transport),
        forwarding_(
            messenger_, [this] { return state_.get_map(); }, &relay_limiter_),
        heartbeats_(context_, std::bind_front(&LeaderRouter::route_relay, &router_)),
        router_(context_) {
    serve_key_name(context_);
    messenger_.register_handler<GetMaxFeatureLevelRequest>(
        {Role::Monitor}, [](GetMaxFeatureLevelRequest, const auto& responder) {
          responder.send_reply(kMaxFeatureLevel);
        });
    messenger_.register_handler<GetZoneRequest>(
        {Role::Monitor},
        [this](GetZoneRequest, const auto& responder) { responder.send_reply(options_.zone); });
    messenger_.register_handler<ReadWallClockRequest>(
        {Role::Node}, [&scheduler](ReadWallClockRequest, const auto& responder) {
          responder.send_reply(scheduler.get_wall_time());
        });
    messenger_.register_handler<GetMonitorStatusRequest>(
        {Role::Admin, Role::Monitor},
        [this](GetMonitorStatusRequest /*request*/, const auto& responder) {
          responder.send_reply(get_monitor_status());
        });
    messenger_.register_handler<DeclareMonitorLostRequest>(
        {Role::Admin, Role::Monitor},
        [this](DeclareMonitorLostRequest request, const auto& responder) {
          responder.send_result(declare_monitor_lost(request, responder.get_peer_key()));
        });
  }

  Result<void> start_serving() {
    RECKON_RETURN_IF_ERROR(replica_.start());
    feature_level_gate_.start_following();
    if (!options_.mount_point.path.empty() || !options_.zone.empty()) {
      tasks_.spawn(register_monitor(context_));
    }
    return messenger_.get_transport()
        .listen({options_.id, options_.listen_address},
                [this](std::string_view name) { return find_key(name); })
        .map([this] { seeds_.listen(options_.listen_address); });
  }

  Messenger& get_messenger() override { return messenger_; }
  bool is_leader() const override { return replica_.is_leader(); }
  paxos::Status get_paxos_status() const override { return replica_.get_status(); }
  MapPointer get_map() const override { return state_.get_map(); }

  const PgRecord* find_pg_record(PgId pg) const override {
    return state_.get_pg_records().find_record(pg);
  }

  const SlotTable* find_slot_table(PgId pg) const override {
    return state_.get_slot_tables().find_table(pg);
  }

  MonitorStatistics get_statistics() const override {
    const paxos::Status status = replica_.get_status();
    MonitorStatistics statistics{.is_voting = status.role != paxos::ReplicaRole::Learner,
                                 .monitor_count = replica_.get_members().size(),
                                 .quorum_count = status.quorum.size()};
    if (const Leadership* const leadership = router_.get_leadership()) {
      statistics.held_down_node_count = leadership->liveness.get_held_down_nodes().size();
      statistics.are_witnesses_confirmed = are_witnesses_confirmed(state_);
      if (const auto& cluster = leadership->status.get_recent_status()) {
        statistics.pgs = cluster->pgs;
        statistics.is_healthy = cluster->health == Health::Ok;
        statistics.warning_count = cluster->warnings.size();
      }
    }
    return statistics;
  }

 private:
  Bytes apply_command(const Bytes& encoded) override {
    const Result<MonitorCommand> command = decode_stored<MonitorCommand>(encoded);
    const Result<void> result = command ? state_.apply_command(*command) : forward_error(command);
    if (!result) {
      context_.scheduler.stop_with_error(
          {result.error().code, "cannot apply a committed command: " + result.error().message});
    } else if (const auto* const change = std::get_if<StateChange>(&*command)) {
      if (change->map_delta) publisher_.schedule_publication();
      if (change->cluster_record) messenger_.get_transport().close_revoked_connections();
    }
    heartbeats_.get_expiry_clock().follow_state();
    return {};
  }

  void skip_identifiers(uint64_t count) override {
    state_.skip_identifiers(count);
    publisher_.schedule_publication();
  }

  paxos::SnapshotEncoder capture_snapshot() const override { return state_.capture_snapshot(); }

  Result<void> load_snapshot(const Bytes& snapshot) override {
    if (Result<void> loaded =
            state_.load_snapshot(snapshot).and_then([this] { return check_configured_cluster(); });
        !loaded) {
      // The snapshot is from a later release or another cluster, so fetching it again would not
      // help.
      context_.scheduler.stop_with_error(loaded.error());
      return loaded;
    }
    publisher_.schedule_publication();
    messenger_.get_transport().close_revoked_connections();
    heartbeats_.get_expiry_clock().follow_state();
    return {};
  }

  Result<void> check_configured_cluster() const {
    if (options_.cluster_id == ClusterId{} || options_.cluster_id == get_cluster_id()) return {};
    return make_error(ErrorCode::InvalidArgument,
                      "the state of monitor {} belongs to cluster {:016x}, but `cluster_id` is "
                      "{:016x}; check --dir and `monitors`",
                      options_.id, get_cluster_id(), options_.cluster_id);
  }

  paxos::WitnessSet get_witnesses() const override { return select_witnesses(*state_.get_map()); }

  std::vector<paxos::WitnessSet> predict_witnesses(std::span<const Bytes> commands) const override {
    std::vector<MapDelta> deltas;
    for (const Bytes& encoded : commands) {
      const Result<MonitorCommand> command = decode_stored<MonitorCommand>(encoded);
      const auto* const change = command ? std::get_if<StateChange>(&*command) : nullptr;
      if (change != nullptr && change->map_delta) deltas.push_back(*change->map_delta);
    }
    return select_later_witnesses(state_.get_map(), std::move(deltas));
  }

  ClusterId get_cluster_id() const override {
    return state_.get_map() ? state_.get_map()->get_cluster_id() : ClusterId{};
  }

  void start_leading() override {
    feature_level_gate_.start_leading([this] {
      router_.start_leadership();
      heartbeats_.get_expiry_clock().start_leading();
    });
  }
  void stop_leading() override {
    feature_level_gate_.stop_leading();
    heartbeats_.get_expiry_clock().stop_leading();
    router_.end_leadership();
  }

  std::shared_ptr<const AccessKey> find_key(std::string_view name) const {
    if (name == options_.monitor_key.name) return std::make_shared<AccessKey>(options_.monitor_key);
    const std::vector<AccessKey>& keys = state_.get_cluster_record().access_keys.keys;
    const auto key = std::ranges::lower_bound(keys, name, {}, &AccessKey::name);
    if (key != keys.end() && key->name == name) return std::make_shared<AccessKey>(*key);
    // Such a key may read the status. The handlers of all other admin requests refuse it.
    const AccessKey* const suspended = find_suspended_key(state_.get_cluster_record(), name);
    if (suspended && suspended->role == Role::Admin) return std::make_shared<AccessKey>(*suspended);
    // A monitor on an empty or old disk, or outside the quorum, lacks keys that are valid.
    return replica_.get_status().is_current ? nullptr : get_undecided_key();
  }

  // Without a quorum, `key` may be an admin key whose revocation this monitor lacks. The witnesses
  // would expose that revocation, so only a monitor key can waive them.
  Result<DeclareMonitorLostRequest::Reply> declare_monitor_lost(
      const DeclareMonitorLostRequest& request, const AccessKey& key) {
    if (key.role != Role::Monitor) {
      RECKON_RETURN_IF_ERROR(check_key_not_suspended(state_.get_cluster_record(), key.name));
      if (request.accepts_data_loss) {
        return make_error(ErrorCode::AccessDenied,
                          "--accept-data-loss needs a key of role monitor, not key {:?}; pass a "
                          "monitor's file as --config",
                          key.name);
      }
    }
    RECKON_RETURN_IF_ERROR(replica_.declare_member_lost(request.id, request.accepts_data_loss));
    return DeclareMonitorLostRequest::Reply{};
  }

  MonitorStatus get_monitor_status() const {
    const paxos::Status status = replica_.get_status();
    return {.id = options_.id,
            .role = get_role_name(status.role),
            .applied_index = status.applied_index,
            .waiting_for = status.waiting_for,
            .members = list_monitors(replica_),
            .map = state_.get_history().make_client_update(Epoch{})};
  }

  const MonitorOptions options_;
  Messenger messenger_;
  ReplicatedState state_;
  paxos::Replica replica_;
  const MonitorContext context_;
  MapPublisher publisher_;
  datagram::SeedService seeds_{context_.scheduler, messenger_.get_transport(),
                               [this](std::string_view name) { return find_key(name); },
                               [this] { return state_.get_map(); }};
  RelayLimiter relay_limiter_;
  ForwardingService forwarding_;
  HeartbeatService heartbeats_;
  LeaderRouter router_;
  FeatureLevelGate feature_level_gate_{context_};
  TaskScope tasks_;
};

}  // namespace

Result<void> create_monitor_state(FileSystem& file_system, MonitorId id, const ClusterSeed& seed) {
  const paxos::Members members = make_members(seed.monitors);
  if (!members.contains(id)) {
    return make_error(ErrorCode::InvalidArgument, "monitor {} is not in the list of monitors", id);
  }
  MapEditor editor(seed.cluster_id);
  RECKON_RETURN_IF_ERROR(editor.set_monitors(seed.monitors));
  RECKON_RETURN_IF_ERROR(editor.set_initial_feature_level(seed.feature_level));
  ClusterRecord record{.access_keys = {.version = 1, .keys = seed.access_keys}};
  std::ranges::sort(record.access_keys.keys, {}, &AccessKey::name);

  ReplicatedState state;
  RECKON_RETURN_IF_ERROR(state.apply_command(
      StateChange{.map_delta = editor.build_delta(), .cluster_record = std::move(record)}));
  return paxos::create_replica_directory(file_system, members, state.save_snapshot());
}

Result<std::unique_ptr<Monitor>> Monitor::start(MonitorOptions options, Scheduler& scheduler,
                                                Transport& transport, FileSystem& file_system) {
  options.monitor_key.role = Role::Monitor;
  options.paxos.id = options.id;
  options.paxos.seed_members = make_members(options.monitors);
  auto monitor =
      std::make_unique<ReplicatedMonitor>(std::move(options), scheduler, transport, file_system);
  RECKON_RETURN_IF_ERROR(monitor->start_serving());
  return monitor;
}

}  // namespace reckon
