/*
 * Which logs a cold start may continue, and which a storage node may follow, when monitors start on
 * empty, old or foreign directories, or a replaced process runs again. Follows
 * src/paxos/{candidate,cold_start,commit_history}.cc and src/node/monitor_client.cc.
 *
 * Logs form a tree, and a log is named by its last entry. Each commit or cold start is one entry and
 * one step. One witness stands for the storage nodes. Defining a WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

#define MONITORS 3
#define ALL_MONITORS (BIT(MONITORS) - 1)

/* An empty directory, that of `cluster init`, and that of another cluster. */
#define EMPTY 0
#define INITIAL 1
#define FOREIGN 2

byte prefix[ENTRIES];
byte generation[ENTRIES];
byte log_index[ENTRIES];
/* The generation of the last cold start that was entitled to lose commits. */
byte loss_generation[ENTRIES];
byte entry_count = 3;

byte log[MONITORS] = INITIAL;
/* EMPTY without a leader. */
byte leader_log;
byte witness_stamp = INITIAL;
byte min_generation;

/* History, for the properties only: the monitors on an empty directory, and on a wrong one. */
byte emptied_monitors;
byte reverted_monitors;
bool exceeds_fault_model;

hidden byte i, latest, state_count, joined;

#define POSITION(e) (generation[e] * ENTRIES + log_index[e])
#define HAS_WITNESSED_COMMIT(e) HAS(prefix[e], witness_stamp)
#ifdef WITHOUT_HISTORY_CHECK
#define ACCOUNTS_FOR_WITNESS(e) true
#else
#define ACCOUNTS_FOR_WITNESS(e) \
  (HAS_WITNESSED_COMMIT(e) || generation[witness_stamp] < loss_generation[e])
#endif

inline commit_entry(parent, monitors) {
  prefix[entry_count] = prefix[parent] | BIT(entry_count);
  generation[entry_count] = generation[parent];
  log_index[entry_count] = log_index[parent] + 1;
  loss_generation[entry_count] = loss_generation[parent];
  leader_log = entry_count;
  entry_count++;
  for (i : 0 .. MONITORS - 1) { log[i] = (HAS(monitors, i) -> leader_log : log[i]) }
  emptied_monitors = emptied_monitors & ~(monitors);
  reverted_monitors = reverted_monitors & ~(monitors)
}

/* The operator declares each monitor without state lost, but does not accept a loss of data. */
#define IS_COMPLETE (COUNT(joined) + replaced_count == MONITORS && state_count + replaced_count >= 2)
#ifdef WITHOUT_WITNESSES_AFTER_LOSS
#define NEEDS_WITNESS false
#else
#define NEEDS_WITNESS !IS_COMPLETE
#endif

/* A cold start of `monitors` and of `replaced_count` former processes of an absent monitor. */
proctype run_cold_start(byte monitors; byte replaced_count) {
end:
  do
  :: d_step {
      entry_count < ENTRIES ->
      latest = EMPTY;
      state_count = 0;
      joined = 0;
      for (i : 0 .. MONITORS - 1) {
        if
#ifdef WITHOUT_CLUSTER_ID
        :: HAS(monitors, i) ->
#else
        :: HAS(monitors, i) && log[i] != FOREIGN ->
#endif
          joined = joined | BIT(i);
          state_count = state_count + (log[i] != EMPTY);
          latest = (POSITION(log[i]) > POSITION(latest) -> log[i] : latest)
        :: else
        fi
      }
      if
      :: COUNT(joined) + replaced_count >= 2 && state_count > 0 &&
         (!(NEEDS_WITNESS) ||
          POSITION(witness_stamp) <= POSITION(latest) && ACCOUNTS_FOR_WITNESS(latest)) ->
        assert(exceeds_fault_model || HAS_WITNESSED_COMMIT(latest));
        commit_entry(latest, joined);
        if
        :: NEEDS_WITNESS ->
          min_generation = MAX(min_generation, generation[latest]) + 1;
          generation[leader_log] = min_generation
        :: else -> generation[leader_log]++
        fi;
        loss_generation[leader_log] = (IS_COMPLETE -> loss_generation[latest] : generation[leader_log])
      :: else
      fi
    }
  od
}

proctype run_commits(byte monitors) {
end:
  do
  :: d_step {
      entry_count < ENTRIES && leader_log != EMPTY -> latest = leader_log; commit_entry(latest, monitors)
    }
  od
}

/* Monitor `m` restarts on a directory whose log ends at `e`. */
proctype run_restarts(byte m; byte e) {
end:
  do
  :: d_step {
      e < log[m] ->
      log[m] = e;
      leader_log = EMPTY;
      if
      :: e == EMPTY -> emptied_monitors = emptied_monitors | BIT(m)
      :: else -> reverted_monitors = reverted_monitors | BIT(m)
      fi;
      exceeds_fault_model = exceeds_fault_model ||
                            reverted_monitors && COUNT(reverted_monitors | emptied_monitors) > 1
    }
  od
}

init {
  byte first, second;
  atomic {
    prefix[INITIAL] = BIT(INITIAL);
    log_index[INITIAL] = 1;
    prefix[FOREIGN] = BIT(FOREIGN);
    generation[FOREIGN] = 2;
    for (first : 1 .. ALL_MONITORS) {
      run run_cold_start(first, 0);
#ifdef WITHOUT_ADDRESS_CHECK
      run run_cold_start(first & ~BIT(0), 1);
#endif
      if
      :: COUNT(first) >= 2 -> run run_commits(first)
      :: else
      fi
    }
    for (first : 0 .. MONITORS - 1) {
      for (second : 0 .. ENTRIES - 2) { run run_restarts(first, second) }
    }
  }
end:
  /* Whatever the faults, the witness follows no leader that lacks its commit. */
  do
  :: d_step {
      leader_log != EMPTY && generation[leader_log] >= min_generation &&
      ACCOUNTS_FOR_WITNESS(leader_log) ->
      assert(HAS_WITNESSED_COMMIT(leader_log));
      witness_stamp = leader_log;
      min_generation = generation[leader_log]
    }
  od
}
