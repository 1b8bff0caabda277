#pragma once

#include "unit/store/store_harness.h"
#include "unit/store/store_model.h"

namespace reckon {

// Applies random changes to a store and to the model, and keeps the model after each change.
class ModelDriver {
 public:
  ModelDriver(StoreHarness& harness, uint64_t seed) : harness_(harness), random_(seed) {}

  // Makes later changes use one pool whose pgs split.
  void enable_splits() { has_splits_ = true; }
  void apply_random_change();

  // Checks the index, the replica states and the request tables against the model.
  void check_state();
  // Reads every object. An object may be Corrupt only if `may_be_corrupt` is set.
  void check_contents(bool may_be_corrupt = false);

  // After a restart, checks that the store has the state after a prefix of the changes that
  // includes the synced ones, and continues from that state.
  void adopt_recovered_state();
  // After a restart with a corrupt log, checks that each pg has one of its earlier states, less
  // some pending entries and stages, and continues from there. If the log `was_idle`, that must be
  // the last state, and a pg that lost an entry must report it.
  void adopt_rolled_back_state(bool was_idle);

 private:
  StoreModel read_model();
  PgId draw_pg();
  std::string draw_name(PgId pg);
  void split_pg(PgId pg);
  void check_totals(PgId pg, const ModelReplica& replica);
  StoredObject make_object(PgId pg, Sequence sequence);
  LogEntry make_entry(PgId pg, Sequence sequence);
  void change_entries(PgId pg, ModelReplica& replica);
  void change_stages(PgId pg, ModelReplica& replica);
  void add_stage(PgId pg, ModelReplica& replica);
  void change_history(PgId pg, ModelReplica& replica);
  void check_replica(PgId pg, const ModelReplica& replica);
  void drop_interrupted_pgs();

  StoreHarness& harness_;
  SeededRandom random_;
  StoreModel model_;
  std::vector<StoreModel> history_{StoreModel()};
  // The index in `history_` of the last state that a completed sync followed.
  size_t durable_index_ = 0;
  uint64_t last_id_ = 0;
  bool has_splits_ = false;
};

}  // namespace reckon
