/*
 * The copies of one pg's history while the operator raises and lowers the replica count, nodes go
 * down, and a cold start loses commits. Follows src/map/replica_count_change.cc,
 * src/monitor/pools/pool_converter.cc and src/monitor/state/pg_record_table.cc. peering.pml has the
 * activations themselves. Defining a WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

#define NODES 4
#define MAX_COUNT 3
#define COMMANDS 3
#define LIVENESS_CHANGES 2

/* The replicated state of the monitors. `next_count` equals `replica_count` without a change. */
typedef MonitorState {
  byte replica_count = 2;
  byte next_count = 2;
  byte target_count = 2;
  bool has_changed_slice;
  byte members = 3;
  /* The stores that the record lists, and those of them that have reported the whole history. */
  byte holders = 3;
  byte complete_holders = 3;
  /* The lowest target since the last completed change: the number of copies that is promised. */
  byte promised_count = 2
}

MonitorState state;
/* What a cold start recovers. */
MonitorState confirmed;
byte up_nodes = BIT(NODES) - 1;
/* The stores that have the whole history. */
byte copies = 3;
/* The target for which the leader has decided on a step that it has not yet committed, or 0. */
byte checked_target;
byte command_count, liveness_change_count;
bool has_cold_started;

hidden byte i, replica_set;

#define IS_CHANGING (state.next_count != state.replica_count)
#define PG_COUNT (state.has_changed_slice -> state.next_count : state.replica_count)
#define IS_FORWARD (state.next_count > state.replica_count -> \
  state.target_count > state.replica_count : state.target_count < state.replica_count)
#define STEP_COUNT (IS_FORWARD -> state.next_count : state.replica_count)

#ifdef WITHOUT_MEMBER_CHECK
#define HAS_MEMBERS true
#else
#define HAS_MEMBERS (COUNT(state.members) == STEP_COUNT)
#endif

#ifdef WITHOUT_COPY_CHECK
#define HAS_COPIES true
#else
#define HAS_COPIES (COUNT(state.complete_holders) >= STEP_COUNT)
#endif

inline copy_state(source, destination) {
  destination.replica_count = source.replica_count;
  destination.next_count = source.next_count;
  destination.target_count = source.target_count;
  destination.has_changed_slice = source.has_changed_slice;
  destination.members = source.members;
  destination.holders = source.holders;
  destination.complete_holders = source.complete_holders;
  destination.promised_count = source.promised_count
}

inline start_next_change() {
  state.has_changed_slice = false;
  state.next_count = state.replica_count + (state.target_count > state.replica_count) -
    (state.target_count < state.replica_count)
}

inline release_holders() {
  if
#ifdef WITHOUT_HISTORY_BEFORE_RELEASE
  :: true ->
#else
  :: (state.members & ~state.complete_holders) == 0 ->
#endif
    state.holders = state.members;
    state.complete_holders = state.complete_holders & state.members
  :: else
  fi
}

proctype run_node(byte n) {
end:
  do
  :: d_step {
      liveness_change_count < LIVENESS_CHANGES -> liveness_change_count++; up_nodes = up_nodes ^ BIT(n)
    }
  /* A member copies only in an activation that has started, which no cold start loses. */
  :: d_step {
      HAS(state.members & confirmed.members & up_nodes & ~copies, n) && copies & up_nodes ->
      copies = copies | BIT(n)
    }
  :: d_step {
      HAS(state.members & copies & ~state.complete_holders, n) ->
      state.complete_holders = state.complete_holders | BIT(n);
      release_holders()
    }
  /* A released store deletes its copy, even if the release is not confirmed. */
  :: d_step {
      HAS(copies & ~state.holders, n) ->
      copies = copies & ~BIT(n);
      assert(COUNT(copies) >= MIN(state.promised_count, confirmed.promised_count))
    }
  /* `reckon pool set --replicas` */
  :: d_step {
      n > 0 && n <= MAX_COUNT && n != state.target_count && command_count < COMMANDS ->
      command_count++;
      state.target_count = n;
      state.promised_count = MIN(state.promised_count, n);
      if
      :: !IS_CHANGING -> start_next_change()
      :: else
      fi
    }
  od
}

proctype run_monitors() {
end:
  do
  /* The replica set is the first PG_COUNT nodes that are up. Released stores have deleted by then. */
  :: d_step {
      COUNT(up_nodes) >= PG_COUNT && (copies & ~state.holders) == 0 ->
      replica_set = 0;
      for (i : 0 .. NODES - 1) {
        replica_set = replica_set | (HAS(up_nodes, i) && COUNT(replica_set) < PG_COUNT) << i
      }
      state.members = replica_set;
      state.holders = state.holders | replica_set;
      state.complete_holders = state.complete_holders & ~replica_set | copies & replica_set;
      release_holders()
    }
  :: d_step { copy_state(state, confirmed) }
  :: d_step {
      !has_cold_started ->
      has_cold_started = true;
      checked_target = 0;
      copy_state(confirmed, state);
      /* The epoch jump ends each activation, so only what the stores still have counts. */
      state.complete_holders = state.complete_holders & copies;
      copy_state(state, confirmed);
      assert(COUNT(copies) >= state.promised_count)
    }
  /* The leader finds that the pgs that already have the count of the step are complete. */
  :: d_step {
      IS_CHANGING && checked_target == 0 && (PG_COUNT != STEP_COUNT || HAS_MEMBERS && HAS_COPIES) ->
#ifndef WITHOUT_TARGET_CONFIRMATION
      copy_state(state, confirmed);
#endif
      checked_target = state.target_count
    }
  :: d_step {
      checked_target != 0 ->
      if
#ifndef WITHOUT_TARGET_CHECK_AT_COMMIT
      :: checked_target != state.target_count
      :: checked_target == state.target_count && PG_COUNT != STEP_COUNT ->
#else
      :: PG_COUNT != STEP_COUNT ->
#endif
        state.has_changed_slice = !state.has_changed_slice
      :: else ->
        state.replica_count = STEP_COUNT;
        state.promised_count = MIN(state.replica_count, state.target_count);
        start_next_change();
        /* `reckon pool list` now shows the count. */
        assert(COUNT(copies) >= state.replica_count && COUNT(state.members) == state.replica_count)
      fi;
      checked_target = 0
    }
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. NODES - 1) { run run_node(n) }
    run run_monitors()
  }
}
