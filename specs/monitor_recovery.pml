/*
 * Paxos among monitors whose disks can come back old or empty: elections, recovery through a
 * majority of voters, and the cold start with storage nodes as witnesses. Follows
 * src/paxos/{candidate,acceptor,leader,cold_start}.cc. README.md lists the abstractions.
 *
 * Each ballot proposes one entry, which publishes one map. Logs therefore form a tree, and a log is
 * named by its last entry. A membership change is a further entry of its ballot.
 * Defining a WITHOUT_* macro removes one rule.
 */

/* If CHANGES is 1, the last monitor is added or removed, before any restart or election. */
#ifndef CHANGES
#define CHANGES 0
#define FIRST_MEMBERS MONITORS
#endif

#define MEMBERS(m) (entry[monitor[m].log].members)
#define IS_MEMBER(m) HAS(MEMBERS(m), m)
#define MAJORITY(members) (COUNT(members) / 2 + 1)
#define EPOCHS_PER_GENERATION 10

#include "macros.pml"

#define BALLOT(generation, round, proposer) ((generation) * 32 + (round) * 8 + (proposer))
#define GENERATION(ballot) ((ballot) / 32)
#define NEXT_GENERATION(generation, proposer) \
  ((generation) + MONITORS - ((generation) + MONITORS - 1 - (proposer)) % MONITORS)
#define NEXT_BALLOT(ballot, proposer) (((ballot) / 8 + 1) * 8 + (proposer))

/* Entry 0 stands for an empty directory and entry 1 for a new cluster. Monitor 0 proposes entry 2. */
#define EMPTY 0
#define CREATED 1
#define ENTRIES (ELECTIONS + CHANGES + 3)
#define IS_LATER(left, right) \
  (entry[left].ballot * 256 + entry[left].prefix > entry[right].ballot * 256 + entry[right].prefix)
#define IS_FENCED(e) (GENERATION(entry[e].ballot) < witness_generation)
#define CONTAINS(log, other) HAS(entry[log].prefix, other)

mtype = { Idle, Electing, ColdStarting, Leading, Recovering, CatchingUp };

typedef Entry {
  byte ballot;
  byte prefix; /* This entry and its predecessors; 0 until its ballot has completed phase 1. */
  byte members;
  byte epoch;
  byte skipped_generation
}

typedef Monitor {
  /* On disk. Incarnation i is the one after the i-th restart of any monitor. */
  byte promise;
  byte log;
  byte known_incarnations;
  /* In memory. */
  bool is_voter;
  byte incarnation;
  byte cold_start_entry;
  /* The round that this monitor runs. */
  mtype phase;
  byte proposal;
  byte members; /* Whose majority counts. */
  byte vote[MONITORS]; /* 1 + the incarnation that voted, or 0. */
  byte latest_log;
  byte highest_promise;
  byte awaited_monitors;
  bool awaits_witness;
  bool may_have_lost_commits
}

Entry entry[ENTRIES];
Monitor monitor[MONITORS];
/* Any R nodes include one that reports to a cold start. One witness stands for that node. */
byte witness_stamp;
byte witness_generation;
byte entry_count = 3;
byte last_ballot_entry;
byte change_count;
byte restart_count;
byte incarnations_of[MONITORS];

/* History, for the properties and the fault bounds only. */
byte committed; /* Entries committed in their own ballot. */
byte published; /* Those and their predecessors. */
byte damaged_monitors;
bool has_disk_fault;

hidden byte i, j, count, value;

inline check_properties() {
  for (i : 2 .. ENTRIES - 1) {
    for (j : 2 .. ENTRIES - 1) {
      /* Whether entry j is published or its leader supersedes the one that committed entry i. */
      value = HAS(published, j) || (HAS(committed, i) && entry[j].prefix && IS_LATER(j, i));
      if
      :: i != j && HAS(published, i) && value ->
        /* No epoch has two maps. */
        assert(entry[i].epoch != entry[j].epoch);
        /* Only a cold start after a disk fault loses a commit, and never one that R nodes saw. */
        assert(CONTAINS(j, i) || CONTAINS(i, j) ||
               (has_disk_fault && entry[j].skipped_generation > 0 &&
                (!CONTAINS(witness_stamp, i) || IS_FENCED(j))) ||
               (HAS(published, j) && entry[i].skipped_generation > entry[j].skipped_generation))
      :: else
      fi
    }
  }
}

inline end_round(m) {
  monitor[m].phase = (monitor[m].is_voter -> Idle : Recovering);
  for (i : 0 .. MONITORS - 1) { monitor[m].vote[i] = 0 }
  monitor[m].proposal = 0;
  monitor[m].members = 0;
  monitor[m].latest_log = 0;
  monitor[m].highest_promise = 0;
  monitor[m].awaited_monitors = 0;
  monitor[m].awaits_witness = false;
  monitor[m].may_have_lost_commits = false
}

inline raise_promise(id, new_promise) {
  if
  :: new_promise > monitor[id].promise ->
    monitor[id].promise = new_promise;
    if
    :: monitor[id].proposal != 0 -> end_round(id)
    :: else
    fi
  :: else
  fi
}

inline receive_reply(id, voter) {
  monitor[id].known_incarnations = monitor[id].known_incarnations | monitor[voter].known_incarnations;
  if
  :: monitor[voter].is_voter ||
     (monitor[id].phase == Leading && monitor[voter].cold_start_entry == monitor[id].proposal) ->
    monitor[id].vote[voter] = monitor[voter].incarnation + 1
  :: else -> monitor[id].vote[voter] = 0
  fi
}

inline receive_state_reply(id, sender) {
  receive_reply(id, sender);
  if
  :: IS_LATER(monitor[sender].log, monitor[id].latest_log) ->
    monitor[id].latest_log = monitor[sender].log
  :: else
  fi
}

#ifdef WITHOUT_INCARNATIONS
#define IS_COUNTABLE(m, voter) (monitor[m].vote[voter] != 0)
#else
#define IS_COUNTABLE(m, voter) (monitor[m].vote[voter] != 0 && \
  (monitor[m].known_incarnations & incarnations_of[voter]) >> monitor[m].vote[voter] == 0)
#endif
#define VOTE(m, voter) (HAS(monitor[m].members, voter) && IS_COUNTABLE(m, voter % MONITORS))
#define HAS_MAJORITY(m) \
  (VOTE(m, 0) + VOTE(m, 1) + VOTE(m, 2) + VOTE(m, 3) + VOTE(m, 4) >= MAJORITY(monitor[m].members))

#define KEEPS_MEMBERS(m) (entry[monitor[m].latest_log].members == monitor[m].members)

inline start_ballot(id, new_phase, new_ballot) {
  entry[entry_count].ballot = new_ballot;
  end_round(id);
  monitor[id].promise = entry[entry_count].ballot;
  monitor[id].phase = new_phase;
  monitor[id].proposal = entry_count;
  monitor[id].members = MEMBERS(id);
  last_ballot_entry = (entry_count - change_count == ELECTIONS + 2 -> entry_count : 0);
  entry_count++
}

inline start_leading(m) {
  value = monitor[m].proposal;
  j = monitor[m].latest_log;
  entry[value].prefix = entry[j].prefix | BIT(value);
  entry[value].members = entry[value].members ^ entry[j].members;
  entry[value].skipped_generation =
    (monitor[m].may_have_lost_commits -> GENERATION(entry[value].ballot) : entry[j].skipped_generation);
  entry[value].epoch = entry[j].epoch + 1;
#ifndef WITHOUT_EPOCH_SKIP
  entry[value].epoch = entry[value].epoch +
    (entry[value].skipped_generation - entry[j].skipped_generation) * EPOCHS_PER_GENERATION;
#endif
  end_round(m);
  monitor[m].phase = Leading;
  monitor[m].proposal = value;
  monitor[m].log = value;
  monitor[m].members = MEMBERS(m);
  receive_reply(m, m);
  check_properties()
}

inline join_cold_start(id, proposed_entry) {
#ifdef WITHOUT_COMMIT_BEFORE_VOTING
  monitor[id].is_voter = true
#else
  monitor[id].cold_start_entry = (monitor[id].is_voter -> 0 : proposed_entry)
#endif
}

inline start_voting(m) {
  monitor[m].is_voter = true;
  monitor[m].cold_start_entry = 0;
  damaged_monitors = damaged_monitors & ~BIT(m);
  if
  :: monitor[m].proposal == 0 -> end_round(m)
  :: else
  fi
}

/* `present` is the set of monitors that `m` hears from. */
inline start_cold_start(m, present) {
  count = 0; /* Monitors with state. */
  j = 0;     /* Voters. */
  value = 0; /* The highest generation. */
  for (i : 0 .. MONITORS - 1) {
    count = count + (HAS(present, i) && monitor[i].log != EMPTY);
    j = j + (HAS(present, i) && monitor[i].is_voter);
    value = MAX(value, HAS(present, i) * GENERATION(monitor[i].promise))
  }
  value = MAX(value, ((present) != MEMBERS(m)) * witness_generation);
  if
  :: HAS(present, m) && count >= MAJORITY(MEMBERS(m)) && j < MAJORITY(MEMBERS(m)) ->
    start_ballot(m, ColdStarting, BALLOT(NEXT_GENERATION(value, m), 0, m));
    join_cold_start(m, monitor[m].proposal);
    monitor[m].latest_log = monitor[m].log;
    monitor[m].awaited_monitors = (present) & ~BIT(m);
    monitor[m].awaits_witness = (present) != MEMBERS(m);
    monitor[m].may_have_lost_commits = count < COUNT(MEMBERS(m))
  :: else
  fi
}

inline restart(m) {
  restart_count++;
  monitor[m].incarnation = restart_count;
  incarnations_of[m] = incarnations_of[m] | BIT(restart_count);
  monitor[m].cold_start_entry = 0;
#ifndef WITHOUT_LEARNER_PHASE
  monitor[m].is_voter = false;
#endif
  end_round(m);
  /* A cold start names the processes that take part, so one that awaits this monitor fails. */
  for (j : 0 .. MONITORS - 1) {
    if
    :: HAS(monitor[j].awaited_monitors, m) -> end_round(j)
    :: else
    fi
  }
}

/* Without changes, monitors 1 and up start in the same state, so a fault need not try them all. */
#define CAN_FAIL(m) \
  (change_count == CHANGES && (CHANGES || m <= restart_count + 1 + entry_count - 3))
#define CAN_RESTART(m) (restart_count < RESTARTS && CAN_FAIL(m))
#define CAN_CAMPAIGN(m) (!last_ballot_entry && IS_MEMBER(m) && CAN_FAIL(m))

#define IS_CURRENT(m, peer) (peer >= MONITORS - 1 || monitor[peer % MONITORS].log == monitor[m].log)
#define CAN_CHANGE(m) (change_count < CHANGES && m == 0 && HAS(committed, monitor[m].log) && \
  IS_CURRENT(m, 1) && IS_CURRENT(m, 2) && IS_CURRENT(m, 3) && witness_stamp == monitor[m].log)

inline change_members(m) {
  entry[entry_count].ballot = monitor[m].promise;
  entry[entry_count].members = BIT(MONITORS - 1);
  monitor[m].proposal = entry_count;
  monitor[m].latest_log = monitor[m].log;
  entry_count++;
  change_count++;
  start_leading(m)
}

proctype run_monitor(byte m) {
end:
  do
  :: d_step { CAN_RESTART(m) -> restart(m); skip }
  :: d_step {
      CAN_CAMPAIGN(m) && monitor[m].is_voter ->
      start_ballot(m, Electing, NEXT_BALLOT(monitor[m].promise, m));
      receive_state_reply(m, m)
    }
  :: d_step {
      monitor[m].phase == Electing && HAS_MAJORITY(m) && KEEPS_MEMBERS(m) -> start_leading(m); skip
    }
#if CHANGES
  :: d_step {
      monitor[m].phase == Electing && HAS_MAJORITY(m) && !KEEPS_MEMBERS(m) ->
      monitor[m].log = monitor[m].latest_log;
      end_round(m)
    }
  :: d_step { CAN_CHANGE(m) -> change_members(m); skip }
#endif
  :: d_step { CAN_CAMPAIGN(m) && COLD_STARTS -> start_cold_start(m, MEMBERS(m)) }
  :: d_step {
#ifndef WITHOUT_WITNESS_CHECK
      !IS_LATER(witness_stamp, monitor[m].log) &&
#endif
      monitor[m].awaits_witness && !monitor[m].awaited_monitors && !IS_FENCED(monitor[m].proposal) ->
#ifndef WITHOUT_WITNESS_FENCE
      witness_generation = GENERATION(monitor[m].promise);
#endif
      monitor[m].awaits_witness = false
    }
  :: d_step {
      monitor[m].phase == ColdStarting && !monitor[m].awaited_monitors &&
      !monitor[m].awaits_witness -> start_leading(m); skip
    }
  :: d_step {
      monitor[m].phase == Leading && HAS_MAJORITY(m) ->
      committed = committed | BIT(monitor[m].proposal);
      published = published | entry[monitor[m].proposal].prefix;
      check_properties();
      end_round(m)
    }
  :: d_step {
      monitor[m].log == monitor[m].cold_start_entry && HAS(committed, monitor[m].log) ->
      start_voting(m)
    }
  :: d_step {
      monitor[m].phase == Recovering && HAS_MAJORITY(m) ->
      value = monitor[m].latest_log;
      count = monitor[m].members;
#ifndef WITHOUT_PROMISE_RECOVERY
      raise_promise(m, monitor[m].highest_promise);
#endif
      end_round(m);
      monitor[m].phase = CatchingUp;
      monitor[m].members = count;
#ifndef WITHOUT_CATCH_UP
      monitor[m].latest_log = value
#endif
    }
  :: d_step {
      monitor[m].phase == CatchingUp && !IS_LATER(monitor[m].latest_log, monitor[m].log) ->
      if
      :: monitor[m].members != MEMBERS(m) -> end_round(m)
      :: else -> start_voting(m)
      fi
    }
  od
}

#define NEEDS_VOTE(m, peer) (HAS(MEMBERS(m), peer) && !IS_COUNTABLE(m, peer) && !HAS_MAJORITY(m))

/* `peer` answers a request of `m`. */
proctype run_link(byte m; byte peer) {
end:
  do
  :: d_step {
      monitor[m].phase == Electing && NEEDS_VOTE(m, peer) && monitor[peer].is_voter &&
      monitor[m].promise > monitor[peer].promise ->
      raise_promise(peer, monitor[m].promise);
      receive_state_reply(m, peer)
    }
  :: d_step {
      monitor[m].phase == Recovering && IS_MEMBER(m) && NEEDS_VOTE(m, peer) &&
      monitor[peer].is_voter ->
      monitor[m].members = (monitor[m].members -> monitor[m].members : MEMBERS(m));
      monitor[peer].known_incarnations =
        monitor[peer].known_incarnations | BIT(monitor[m].incarnation);
      monitor[m].highest_promise = MAX(monitor[m].highest_promise, monitor[peer].promise);
      receive_state_reply(m, peer)
    }
  :: d_step {
      monitor[m].phase == Leading && NEEDS_VOTE(m, peer) &&
      monitor[peer].promise == monitor[m].promise && monitor[peer].log == monitor[m].proposal ->
      receive_reply(m, peer)
    }
  :: d_step {
      HAS(monitor[m].awaited_monitors, peer) && !IS_LATER(monitor[peer].log, monitor[m].log) &&
      GENERATION(monitor[m].promise) > GENERATION(monitor[peer].promise) ->
      raise_promise(peer, monitor[m].promise);
      join_cold_start(peer, monitor[m].proposal);
      monitor[m].awaited_monitors = monitor[m].awaited_monitors & ~BIT(peer)
    }
  /* A cold start without `peer`. */
  :: d_step { CAN_CAMPAIGN(m) && COLD_STARTS -> start_cold_start(m, MEMBERS(m) & ~BIT(peer)) }
  od
}

/* Messages about entry `e` reach monitor `m`, after any delay. */
proctype run_delivery(byte m; byte e) {
end:
  do
  /* A prepare request whose reply is lost, or a heartbeat. */
  :: d_step {
      e != last_ballot_entry && entry[e].ballot > monitor[m].promise ->
      raise_promise(m, entry[e].ballot)
    }
  /* The properties hold for the last ballot's phase 2 if they hold when it starts. */
  :: d_step {
      e != last_ballot_entry && entry[e].prefix && entry[e].ballot == monitor[m].promise &&
      IS_LATER(e, monitor[m].log) ->
      monitor[m].log = e
    }
  /* A restart with an old disk whose log ends at `e`, or with an empty one. */
  :: d_step {
      CAN_RESTART(m) && COUNT(damaged_monitors | BIT(m)) <= (MONITORS - 1) / 2 &&
      (e == EMPTY || entry[e].prefix) && !IS_LATER(e, monitor[m].log) ->
      restart(m);
      monitor[m].log = e;
      monitor[m].promise = entry[e].ballot;
      monitor[m].known_incarnations = 0;
      damaged_monitors = damaged_monitors | BIT(m);
      has_disk_fault = true
    }
  od
}

/* A reply with the commit stamp of entry `e` reaches the witness, after any delay. */
proctype run_publication(byte e) {
end:
  do
  :: d_step {
      COLD_STARTS && HAS(committed, e) && IS_LATER(e, witness_stamp) && !IS_FENCED(e) ->
      witness_stamp = e;
      witness_generation = GENERATION(entry[e].ballot);
      check_properties();
      skip
    }
  od
}

init {
  byte first, second;
  atomic {
    entry[CREATED].ballot = 1;
    entry[CREATED].prefix = BIT(CREATED);
    entry[CREATED].members = BIT(FIRST_MEMBERS) - 1;
    entry[EMPTY].members = entry[CREATED].members;
    entry[2].ballot = BALLOT(0, 1, 0);
    for (first : 0 .. MONITORS - 1) {
      monitor[first].promise = entry[2].ballot;
      monitor[first].log = CREATED;
      monitor[first].is_voter = first < FIRST_MEMBERS;
      monitor[first].phase = (first < FIRST_MEMBERS -> Idle : Recovering);
      run run_monitor(first);
      for (second : 1 .. MONITORS - 1) { run run_link(first, (first + second) % MONITORS) }
      for (second : 0 .. ENTRIES - 1) { run run_delivery(first, second) }
    }
    for (first : 2 .. ENTRIES - 1) { run run_publication(first) }
    monitor[0].proposal = 2;
    monitor[0].latest_log = CREATED;
    d_step { start_leading(0); skip }
  }
}
