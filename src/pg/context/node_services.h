#pragma once

#include "protocol/expiry_time.h"
#include "protocol/pg_record_messages.h"
#include "protocol/slot_messages.h"
#include "runtime/task.h"

namespace reckon {

// What the pgs need from the storage node that hosts them.
class NodeServices {
 public:
  virtual ~NodeServices() = default;

  // Returns whether the node holds an unexpired lease and has applied the epoch named in it.
  virtual bool has_monitor_lease() const = 0;
  // As above, but false if the node is configured to confirm every read.
  virtual bool has_read_lease() const = 0;
  // Returns whether such a lease expires, or has expired, after `time`. Waits for one only while
  // leases keep arriving late.
  virtual Future<bool> wait_for_read_lease(MonotonicTime time) = 0;
  // Only if the node is configured to confirm every read: returns whether it has applied the epoch
  // of a lease that it requested after `time`. That holds even if its clock has stopped.
  virtual Future<bool> wait_for_leader_confirmation(MonotonicTime time) = 0;

  // Never decreases, and is at least the store's request floor plus kRequestLifetime.
  virtual ClusterTime get_cluster_time() = 0;
  // Returns the last reading that a heartbeat has brought.
  virtual std::optional<ExpiryClockReading> get_expiry_clock() const = 0;

  // Waits, for a bounded time, until the node has applied `stamp.epoch`, which `peer` has. Returns
  // whether it has. Does not suspend if the node's map is already as new and saved. Only with
  // `is_for_stage` does it wait for a stalled disk.
  virtual Task<bool> wait_for_map(MapStamp stamp, NodeId peer, bool is_for_stage) = 0;

  // Each sends the request to the monitor leader, following redirections, for a bounded time.
  virtual Task<Result<PgRecord>> read_pg_record(ReadPgRecordRequest request) = 0;
  virtual Task<Result<PgRecord>> update_holder(UpdateHolderRequest request) = 0;
  virtual Task<Result<ReadSlotTablesRequest::Reply>> read_slot_tables(
      ReadSlotTablesRequest request) = 0;
  virtual Task<Result<SlotTable>> update_slot_table(UpdateSlotTableRequest request) = 0;
  // If the swap happened, succeeds only once every monitor has its commit, or every member has
  // witnessed it.
  virtual Task<Result<PgRecord>> activate_pg(ActivatePgRequest request) = 0;

  // Records one exchange with `peer` that needed its disk: the time that it took, and whether the
  // peer answered. The node derives failure reports for the monitors from these.
  virtual void record_peer_response(NodeId peer, Duration latency, bool has_answered) = 0;
};

}  // namespace reckon
