#pragma once

#include "node/access_key_table.h"
#include "node/client_service.h"
#include "node/commit_time_file.h"
#include "node/datagram_service.h"
#include "node/feature_level_file.h"
#include "node/heartbeat_sender.h"
#include "node/lease_tracker.h"
#include "node/pool_activity_reporter.h"
#include "node/request_floor_tracker.h"
#include "node/self_test.h"
#include "node/stall_meter.h"
#include "node/store_reporter.h"
#include "pg/coding/shard_task_table.h"
#include "pg/collection/chunk_collector.h"
#include "pg/collection/dispute_service.h"
#include "pg/collection/lifecycle_scanner.h"
#include "pg/collection/object_expirer.h"
#include "rpc/forwarding_service.h"
#include "rpc/link_prober.h"

namespace reckon {

// One run of a storage node: it registers with the monitors, follows the map, and serves clients
// and peers. A fatal condition calls Scheduler::stop_with_error(). Not thread-safe.
//
// Start-up has four steps: a heartbeat fetches the access keys; the node listens; it registers and
// receives a boot id; and the map that contains the boot id creates the PgHost.
class StorageNode final : private NodeServices, private HeartbeatSender::Handler {
 public:
  // The referenced objects outlive the node. `file_system` is the node's directory, which the store
  // may share; the node keeps only the files "witness", "cluster-map" and "commit-times" in it.
  StorageNode(NodeOptions options, Scheduler& scheduler, Transport& transport,
              FileSystem& file_system, Store& store);

  // Loads the witness state and sends the first heartbeat. Blocks.
  Result<void> start();

  // Moves the node's pgs to its peers, then calls `on_done`, within `handover_timeout`. The caller
  // then ends the process.
  void hand_over(Callback<> on_done);

  // Returns null until the node has the map that contains its boot id.
  MapPointer get_map() const { return maps_.get_map(); }
  // Null while get_map() is.
  const PgHost* get_pg_host() const { return pg_host_.get(); }
  Messenger& get_messenger() { return messenger_; }

  // Calls `listener` with each map that the node applies.
  void add_map_listener(Callback<const MapPointer&> listener);

  // Fails with Unavailable, and the reason, unless the node is up and can serve.
  Result<void> check_health() const;
  void record_quarantine_removal() { options_.has_quarantine = false; }
  bool has_monitor_lease() const override { return lease_.has_lease(scheduler_.get_time()); }
  bool has_read_lease() const override { return options_.uses_read_leases && has_monitor_lease(); }
  const ClientStatistics& get_client_statistics() const { return clients_.get_statistics(); }
  const auto& get_datagram_statistics() const { return datagrams_.get_statistics(); }

 private:
  Future<bool> wait_for_read_lease(MonotonicTime time) override {
    if (options_.uses_read_leases) return lease_.wait_for_lease(time);
    Future<bool> has_lease;
    has_lease.get_callback()(false);
    return has_lease;
  }
  Future<bool> wait_for_leader_confirmation(MonotonicTime time) override {
    return leader_confirmations_.wait_for_lease(time);
  }
  ClusterTime get_cluster_time() override { return clock_.get_time(); }
  std::optional<ExpiryClockReading> get_expiry_clock() const override { return expiry_clock_; }
  Task<bool> wait_for_map(MapStamp stamp, NodeId peer, bool is_for_stage) override;
  Task<Result<PgRecord>> read_pg_record(ReadPgRecordRequest request) override;
  Task<Result<PgRecord>> activate_pg(ActivatePgRequest request) override;
  Task<Result<PgRecord>> update_holder(UpdateHolderRequest request) override;
  Task<Result<ReadSlotTablesRequest::Reply>> read_slot_tables(
      ReadSlotTablesRequest request) override;
  Task<Result<SlotTable>> update_slot_table(UpdateSlotTableRequest request) override;
  void record_peer_response(NodeId peer, Duration latency, bool has_answered) override;

  HeartbeatRequest build_heartbeat() override;
  void handle_heartbeat_reply(const HeartbeatReply& reply, MonotonicTime send_time) override;
  void handle_watch_reply(const WatchMapRequest::Reply& reply) override;

  void replace_access_keys(const AccessKeySet& key_set);
  // See KeyConfirmation.
  Task<bool> confirm_keys();
  Task<void> join_cluster();
  void handle_map(const MapPointer& map);
  void close_stalled_connections(const ClusterMap& previous_map, const ClusterMap& map);
  void raise_request_floor();
  bool is_disk_stalled() const {
    return std::max(store_.get_write_delay(), map_file_.get_write_delay()) >=
           options_.disk_stall_timeout;
  }
  Member get_member() const;

  Task<void> run_handover(Callback<> on_done);
  Task<void> move_pgs_to_peers(Callback<> on_moved);
  Task<void> wait_until_replaced(PgId pg);

  NodeOptions options_;
  Scheduler& scheduler_;
  FileSystem& file_system_;
  Store& store_;
  Messenger messenger_;
  ClusterClock clock_;
  RequestFloorTracker request_floor_;
  std::optional<ExpiryClockReading> expiry_clock_;
  AccessKeyTable keys_;
  LeaseTracker lease_{scheduler_};
  // Without read leases, has each lease with a duration of 0.
  LeaseTracker leader_confirmations_{scheduler_, 2 * options_.heartbeat_interval};
  LinkProber links_;
  ForwardingService forwarding_;
  PeerHealth peer_health_;
  FeatureLevelFile feature_level_{scheduler_, messenger_, file_system_};
  WitnessFile witness_;
  MapFile map_file_{scheduler_, file_system_};
  SelfTest self_test_;
  StallMeter stall_meter_{scheduler_};
  MonitorClient monitors_;
  MapFollower maps_;
  StoreReporter store_reporter_{options_, scheduler_, messenger_, store_,
                                witness_, map_file_,  maps_};
  HeartbeatSender heartbeats_;
  ClientService clients_;
  DatagramService datagrams_{options_, messenger_, maps_, clock_, keys_};
  PoolActivityReporter activity_reporter_{options_.node_id, scheduler_, store_, maps_,
                                          clients_,         monitors_};
  // Of the monitors, when the previous process ended. Each of their cold starts raises it.
  uint64_t initial_generation_ = 0;
  std::unique_ptr<PgHost> pg_host_;
  CommitTimeFile commit_time_file_{file_system_, options_.monotonic_clock_id};
  std::optional<ChunkCollector> chunk_collector_;
  std::optional<ExpiryService> expiry_service_;
  std::optional<ObjectExpirer> object_expirer_;
  std::optional<LifecycleScanner> lifecycle_scanner_;
  std::optional<DisputeService> dispute_service_;
  std::optional<ShardTaskTable> shard_tasks_;
  TaskScope tasks_;
};

}  // namespace reckon
