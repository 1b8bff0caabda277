#pragma once

#include "protocol/peer_messages.h"
#include "store/store.h"

namespace reckon {

// One store's copy of a pg, kept consistent with the newest pg record that this process has seen.
class Replica {
 public:
  Replica(Store& store, PgId pg) : store_(store), pg_(pg) {}

  PgId get_pg() const { return pg_; }
  const PgRecord& get_record() const { return record_; }
  // Valid until the store is next changed.
  const ReplicaState& get_state() const { return store_.get_replica(pg_); }

  // Installs the stage that won, resolves the pending entries of ended activations, and adopts the
  // purge floor. Ignores a stale record.
  void apply_record(const PgRecord& record);

  // Returns whether applying `record` would install or remove a stage.
  bool has_stage_decided_by(const PgRecord& record) const;

  // Commits up to `committed` if the pending entries belong to `activation`.
  void apply_watermark(ActivationId activation, Sequence committed);

  // Returns the last pending version of `key`, or null. Valid until the store is next changed.
  const ObjectInfo* find_pending_version(std::string_view key) const;
  // Returns whether the tail of an undecided stage has an entry for `key`.
  bool has_staged_version(std::string_view key) const;

  // Returns the claims to report to the monitors. They omit placeholders, so that no holder is
  // released while it may have the only intact copy of an object.
  RangeSet get_intact_claims() const;

  // Returns whether the record no longer lists this store, and no staged attempt can add it again.
  bool is_released() const;

 private:
  void resolve_pending_entries();
  void apply_purge_floor();

  Store& store_;
  PgId pg_;
  PgRecord record_;
};

}  // namespace reckon
