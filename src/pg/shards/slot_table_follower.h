#pragma once

#include "pg/peering/pg_table.h"
#include "pg/shards/shard_service.h"
#include "runtime/backoff.h"
#include "runtime/on_demand_task.h"

namespace reckon {

// Reads from the monitor leader the slot tables of the pgs of which this node is a member or has a
// shard set. It keeps the former in PgContext::slot_tables, and has released sets dropped.
class SlotTableFollower {
 public:
  SlotTableFollower(PgContext& context, const PgTable& pgs, ShardService& service);

  // Seeks a table of `pg` with a version above `version`, at the leader and the other members.
  // Returns true only if the leader has shown, after this call, that none exists.
  Task<bool> seek_later_table(PgId pg, uint64_t version);
  // Has the next maintenance read the table of `pg`.
  void mark_stale(PgId pg) { stale_pgs_[pg]; }
  void run_maintenance();

 private:
  // By pg, those that wait for the next read. They learn whether the leader has answered.
  using Waiters = std::map<PgId, std::vector<Callback<bool>>>;

  bool is_member(PgId pg) const;
  void handle_notification(const NotifySlotChangesRequest& request);
  void mark_all_stale();
  Task<void> read_stale_tables();
  Task<bool> read_tables(const Waiters& batch);
  void examine_set(PgId set, const SlotTable& table);
  Task<void> drop_unserved_sets();
  // Returns whether it has dropped all of `sets`, whose pgs have `primary`.
  Task<bool> drop_surveyed_sets(NodeId primary, std::map<PgId, SlotTable> sets);
  Task<void> ask_member(NodeId node_id, PgId pg, uint64_t version, Callback<bool> on_found);

  PgContext& context_;
  const PgTable& pgs_;
  ShardService& service_;
  Waiters stale_pgs_;
  // By shard set, the last version of the leader's table that did not allow its drop.
  std::map<PgId, uint64_t> examined_versions_;
  // The released sets that no request to this process has named, and the tables that release them.
  std::map<PgId, SlotTable> unserved_sets_;
  MonotonicTime next_poll_time_;
  Backoff survey_backoff_;
  OnDemandTask surveyor_{context_.scheduler, [this] { return drop_unserved_sets(); }};
  OnDemandTask reader_{context_.scheduler, [this] { return read_stale_tables(); }};
};

}  // namespace reckon
