/*
 * One pg with two keys splits into two children with one key each, while it replicates and peers as
 * in peering.pml. Nodes skip epochs and restart with old disks, and monitor cold starts lose commits.
 * journal/pg-split.md states the protocol, and README.md lists the abstractions.
 *
 * A pg record is named by its latest activation. Defining a WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

#define NODES 3
#define KEYS 2
#define PGS 3
/* Pg k + 1 is the child with key k. */
#define PARENT 0
#define UPPER_CHILD 2
#define HAS_KEY(g, k) ((g) == PARENT || (g) == (k) + 1)

/* The first map, the split, and for each cold start a jump and a repeated split. */
#define EPOCHS (3 + MAP_CHANGES + 2 * COLD_STARTS)
/* Attempt 0 means "none", and attempt 1 is the parent's activation at the start. */
#define SLOTS (ATTEMPTS + 2)

/* How far the monitors' log has come. */
#define WHOLE 0
#define LIMIT_SET 1
#define CURSOR_ADVANCED 2

/* The parent and the lower child are on nodes 0 and 1, and the upper child on nodes 1 and 2. The
   third node is the substitute. */
#define PLACE(down_nodes, g) ((down_nodes) -> 7 & ~(down_nodes) : ((g) == UPPER_CHILD -> 6 : 3))
#define IS_IN_MAP(e, g) (map[e].is_split == ((g) != PARENT))
#define REPLICA_SET(e, g) (IS_IN_MAP(e, g) * PLACE(map[e].down_nodes, g))

#define ID(a) (attempt[a].epoch * 8 + (a))
#define MEMBERS(a) attempt[a].members
#define IS_PRIMARY(members, n) (((members) & (BIT((n) + 1) - 1)) == BIT(n))
#define IS_SAME_BOOT(n, a) (node[n].boot_epoch <= attempt[a].epoch)
#define HAS_LEASE(n) (node[n].epoch >= node[n].lease_epoch)
#define ENTRY_KEY(a, sequence) HAS(attempt[a].keys, sequence)

#define MEMBER(n, g) member[(n) * PGS + (g)]
#define REPLICA(n, g) replica[(n) * PGS + (g)]
#define ROW(n, k) row[(n) * KEYS + (k)]
#define IS_STORED(n, g) (REPLICA(n, g).activation != 0 || REPLICA(n, g).stages != 0)
#define HAS_CHILD(n) (IS_STORED(n, 1) || IS_STORED(n, 2))

#ifdef WITHOUT_SPLIT_AFTER_SKIP
#define AWAITS_SPLIT(n) (IS_STORED(n, PARENT) && node[n].has_applied_split_delta)
#else
#define AWAITS_SPLIT(n) IS_STORED(n, PARENT)
#endif
#ifdef WITHOUT_RETIRED_PARENT_CHECK
#define IS_RETIRED(n) false
#else
#define IS_RETIRED(n) HAS_CHILD(n)
#endif
/* The store has the pg's keys under another id. */
#define HAS_RELATIVE(n, g) ((g) == PARENT -> IS_RETIRED(n) : AWAITS_SPLIT(n))
#define CAN_HOST(n, g) (IS_IN_MAP(node[n].epoch, g) && !HAS_RELATIVE(n, g))

/* A violation blocks a pg for ever. With WITH_BLOCKED_PGS, only lost or wrong data is a violation. */
#ifdef WITH_BLOCKED_PGS
#define ASSERT_UNBLOCKED(condition) skip
#else
#define ASSERT_UNBLOCKED(condition) assert(condition)
#endif

mtype = { Sealing, Staging, Won };

typedef Map {
  byte down_nodes; /* At most one. */
  byte restarted_nodes;
  bool is_split;
  bool is_jump
}

/* On disk. The entries in (committed, log_end] are pending, and belong to `activation`. */
typedef Replica {
  byte activation;
  byte committed;
  byte log_end;
  byte stages
}

/* In memory, for each pg of a node. */
typedef Member {
  byte record;
  byte sealed_through;
  byte staged;
  byte serving;
  bool is_retained
}

typedef Node {
  byte epoch;
  byte boot_epoch;
  byte lease_epoch; /* The node has a lease for every epoch from this one on. */
  bool has_applied_split_delta
}

typedef Attempt {
  mtype phase;
  byte pg;
  byte epoch;
  byte members;
  byte predecessor;
  byte replied;
  bool has_state;
  bool has_continuous_member;
  byte sealed;
  byte tail_start;
  byte tail_end;
  byte keys; /* Bit s is the key of entry s. */
  /* Messages of the activation, which may be delivered at any later time. */
  byte sent_end;
  byte sent_watermark;
  byte follower_end
}

Map map[EPOCHS];
Node node[NODES];
Member member[NODES * PGS];
Replica replica[NODES * PGS];
/* The version of each key in a store's index, which the pgs of a pool share. */
byte row[NODES * KEYS];
Attempt attempt[SLOTS];

byte current_epoch = 1;
byte current_record[PGS];
byte progress = WHOLE;
/* No cold start goes back beyond this. */
byte confirmed_progress = WHOLE;
byte attempt_count = 2;
byte map_change_count, restart_count, cold_start_count, write_count;

/* History, for the properties only: the highest version of each key that its pg has committed. */
byte latest[KEYS];

hidden byte i, pg_index, key, sequence, last, last_end, first, version, node_set;
hidden byte has_pending_entry;

/* Applies the entries of activation `source` in (after, through] to the index. */
inline apply_entries(n, g, source, after, through) {
  for (sequence : after + 1 .. through) {
    key = ENTRY_KEY(source, sequence);
#ifdef WITHOUT_SIBLING_ENTRY_CHECK
    ROW(n, key) = MAX(ROW(n, key), sequence);
#else
    ROW(n, key) = MAX(ROW(n, key), HAS_KEY(g, key) * sequence);
#endif
    latest[key] = MAX(latest[key], HAS_KEY(g, key) * sequence)
  }
  skip
}

inline apply_watermark(n, g, source, through) {
  first = MIN(through, REPLICA(n, g).log_end);
  if
  :: REPLICA(n, g).activation == source && first > REPLICA(n, g).committed ->
    apply_entries(n, g, source, REPLICA(n, g).committed, first);
    REPLICA(n, g).committed = first
  :: else
  fi
}

#ifdef WITHOUT_RANGE_CHECK_IN_VOTE
#define ACCEPTS_VOTE(g, k) true
#else
#define ACCEPTS_VOTE(g, k) HAS_KEY(g, k)
#endif

/* Checks what node `n` could answer about key `k` as a member of pg `g`. */
inline check_key(n, g, k) {
  last = MEMBER(n, g).serving;
  has_pending_entry = false;
  for (sequence : REPLICA(n, g).committed + 1 .. REPLICA(n, g).log_end) {
    has_pending_entry = has_pending_entry || ENTRY_KEY(REPLICA(n, g).activation, sequence) == k
  }
  for (sequence : 2 .. SLOTS - 1) {
    has_pending_entry = has_pending_entry || (HAS(REPLICA(n, g).stages, sequence) &&
      attempt[sequence].tail_end > attempt[sequence].tail_start)
  }
  /* A read under a lease. */
  assert(!HAS_KEY(g, k) || !HAS_LEASE(n) || has_pending_entry || ROW(n, k) == latest[k] ||
         (last == 0 && !(MEMBER(n, g).is_retained && IS_STORED(n, g))));
  /* A read that every member confirms, and a vote that the key is absent at a covering watermark. */
  node_set = 0;
  version = 0;
  first = 255;
  for (sequence : 0 .. NODES - 1) {
    if
    :: last != 0 && MEMBER(sequence, g).serving == last ->
      node_set = node_set | BIT(sequence);
      version = MAX(version, HAS_KEY(g, k) * ROW(sequence, k));
      first = MIN(first, REPLICA(sequence, g).committed)
    :: else
    fi
  }
  if
  :: last != 0 && node_set == MEMBERS(last) ->
    assert(!HAS_KEY(g, k) || version == latest[k]);
    assert(!ACCEPTS_VOTE(g, k) || first < latest[k] || version == latest[k])
  :: else
  fi
}

/* This step changes nothing, and is executable in every state. */
active proctype check_invariants() {
end:
  do
  :: d_step {
      for (i : 0 .. NODES - 1) {
        /* A split store blocks the parent, so the monitors must be bound to advance the cursor. */
        ASSERT_UNBLOCKED(!HAS_CHILD(i) || progress >= LIMIT_SET);
        for (pg_index : 0 .. PGS - 1) {
          for (key : 0 .. KEYS - 1) { check_key(i, pg_index, key) }
        }
      }
      skip
    }
  od
}

inline seal_through(n, g, id) {
  MEMBER(n, g).sealed_through = MAX(MEMBER(n, g).sealed_through, id);
  if
  :: ID(MEMBER(n, g).staged) <= MEMBER(n, g).sealed_through -> MEMBER(n, g).staged = 0
  :: else
  fi;
  if
  :: MEMBER(n, g).serving != 0 && ID(MEMBER(n, g).serving) <= MEMBER(n, g).sealed_through ->
    MEMBER(n, g).serving = 0;
    MEMBER(n, g).is_retained = true
  :: else
  fi
}

inline seal_every_pg(n) {
  for (pg_index : 0 .. PGS - 1) {
    seal_through(n, pg_index, node[n].epoch * 8);
    MEMBER(n, pg_index).is_retained = false
  }
  skip
}

/* Replica::apply_record(). The chain of a child's predecessors continues in the parent. */
inline resolve_pending_entries(n, g, r) {
  if
  :: ID(r) > ID(MEMBER(n, g).record) && ID(r) >= ID(REPLICA(n, g).activation) ->
    MEMBER(n, g).record = r;
    last = r;
    last_end = 0;
    do
    :: last != 0 && !HAS(MEMBERS(last), n) ->
      last_end = attempt[last].tail_end;
      last = attempt[last].predecessor
    :: else -> break
    od;
    if
    :: HAS(REPLICA(n, g).stages, last) ->
      apply_entries(n, g, last, 0, attempt[last].tail_end);
      REPLICA(n, g).activation = last;
      REPLICA(n, g).committed = attempt[last].tail_end;
      REPLICA(n, g).log_end = attempt[last].tail_end
    :: else
    fi;
    for (i : 2 .. SLOTS - 1) {
      REPLICA(n, g).stages = REPLICA(n, g).stages & ~((ID(i) <= ID(r)) << i)
    }
    if
    :: REPLICA(n, g).activation != r ->
      apply_watermark(n, g, last, last_end);
      REPLICA(n, g).log_end = REPLICA(n, g).committed
    :: else
    fi
  :: else
  fi
}

inline clear_replica(n, g) {
  REPLICA(n, g).activation = 0;
  REPLICA(n, g).committed = 0;
  REPLICA(n, g).log_end = 0;
  REPLICA(n, g).stages = 0
}

inline publish_map() {
  current_epoch++;
  map[current_epoch].down_nodes = map[current_epoch - 1].down_nodes;
  map[current_epoch].is_split = progress == CURSOR_ADVANCED
}

inline advance_cursor() {
  progress = CURSOR_ADVANCED;
  current_record[1] = current_record[PARENT];
  current_record[2] = current_record[PARENT]
}

/* The log goes back to `recovered_progress`. Nodes may still receive the lost epochs. */
inline start_cold(recovered_progress) {
  cold_start_count++;
  progress = recovered_progress;
#ifdef WITH_CURSOR_IN_JUMP
  if
  :: progress == LIMIT_SET -> advance_cursor()
  :: else
  fi;
#endif
  publish_map();
  map[current_epoch].is_jump = true
}

#ifdef WITHOUT_LIMIT_CONFIRMATION
#define IS_LIMIT_CONFIRMED true
#else
#define IS_LIMIT_CONFIRMED (confirmed_progress >= LIMIT_SET)
#endif
#define CAN_RECOVER(p) (cold_start_count < COLD_STARTS && confirmed_progress <= p && p <= progress)

proctype run_monitors() {
end:
  do
  :: d_step { progress == WHOLE -> progress = LIMIT_SET }
  :: d_step { progress == LIMIT_SET && confirmed_progress == WHOLE -> confirmed_progress = progress }
  :: d_step { progress == LIMIT_SET && IS_LIMIT_CONFIRMED -> advance_cursor(); publish_map() }
  :: d_step { CAN_RECOVER(WHOLE) -> start_cold(WHOLE) }
  :: d_step { CAN_RECOVER(LIMIT_SET) -> start_cold(LIMIT_SET) }
  :: d_step { CAN_RECOVER(CURSOR_ADVANCED) -> start_cold(CURSOR_ADVANCED) }
  od
}

inline restart(n) {
  restart_count++;
  map_change_count++;
  publish_map();
  map[current_epoch].down_nodes = map[current_epoch].down_nodes & ~BIT(n);
  map[current_epoch].restarted_nodes = BIT(n);
  node[n].epoch = current_epoch;
  node[n].boot_epoch = current_epoch;
  node[n].lease_epoch = 0;
  node[n].has_applied_split_delta = false;
  for (pg_index : 0 .. PGS - 1) { MEMBER(n, pg_index).record = 0 }
  seal_every_pg(n)
}

/* The node applies the delta of its next epoch. */
inline apply_delta(n) {
  node[n].epoch++;
  if
  :: map[node[n].epoch].is_split && !map[node[n].epoch - 1].is_split ->
#ifdef WITHOUT_SPLIT_AFTER_SKIP
    node[n].has_applied_split_delta = true;
#endif
    /* A member of the parent may serve the reads of each child that it is a member of. */
    MEMBER(n, 1).is_retained = MEMBER(n, PARENT).is_retained || MEMBER(n, PARENT).serving != 0;
    MEMBER(n, 2).is_retained = MEMBER(n, 1).is_retained
  :: else
  fi;
  for (pg_index : 0 .. PGS - 1) {
    node_set = REPLICA_SET(node[n].epoch, pg_index);
#ifdef WITHOUT_PARENT_SEAL
    node_set = (pg_index == PARENT -> PLACE(map[node[n].epoch].down_nodes, PARENT) : node_set);
    first = (pg_index == PARENT -> node_set : REPLICA_SET(node[n].epoch - 1, pg_index));
#else
    first = REPLICA_SET(node[n].epoch - 1, pg_index);
#endif
    if
    :: node_set != first || node_set & map[node[n].epoch].restarted_nodes ->
      seal_through(n, pg_index, node[n].epoch * 8)
    :: else
    fi;
#ifdef WITHOUT_CHILD_MEMBERSHIP_CHECK
    node_set = node_set | (pg_index == UPPER_CHILD) * REPLICA_SET(node[n].epoch, 1);
#endif
    MEMBER(n, pg_index).is_retained = MEMBER(n, pg_index).is_retained && HAS(node_set, n)
  }
  skip
}

#define CAN_CHANGE_MAP(n) (HAS(FAULTY_NODE_MASK, n) && map_change_count < MAP_CHANGES)
#define CAN_RESTART(n) (CAN_CHANGE_MAP(n) && restart_count < RESTARTS)

proctype run_node(byte n) {
end:
  do
  /* The monitors mark the node down or up, whether or not it runs. */
  :: d_step {
      CAN_CHANGE_MAP(n) && (map[current_epoch].down_nodes & ~BIT(n)) == 0 ->
      map_change_count++;
      publish_map();
      map[current_epoch].down_nodes = map[current_epoch].down_nodes ^ BIT(n)
    }
  :: d_step { node[n].epoch < current_epoch && !map[node[n].epoch + 1].is_jump -> apply_delta(n) }
  /* The node gets a full map. */
  :: d_step {
      node[n].epoch < current_epoch && (node[n].epoch + 1 < current_epoch || map[current_epoch].is_jump) ->
      node[n].epoch = current_epoch;
#ifndef WITHOUT_SEAL_ON_SKIPPED_EPOCH
      seal_every_pg(n)
#endif
    }
  /* The store logs SplitPg, some time after the node has a map with the children. */
  :: d_step {
      map[node[n].epoch].is_split && AWAITS_SPLIT(n) ->
      for (pg_index : 1 .. PGS - 1) {
        REPLICA(n, pg_index).activation = REPLICA(n, PARENT).activation;
        REPLICA(n, pg_index).committed = REPLICA(n, PARENT).committed;
#ifdef WITHOUT_PENDING_INHERITANCE
        REPLICA(n, pg_index).log_end = REPLICA(n, PARENT).committed;
#else
        REPLICA(n, pg_index).log_end = REPLICA(n, PARENT).log_end;
#endif
#ifndef WITHOUT_STAGE_INHERITANCE
        REPLICA(n, pg_index).stages = REPLICA(n, PARENT).stages
#endif
      }
      clear_replica(n, PARENT)
    }
#ifdef WITHOUT_ABSENT_CHILD_RETENTION
  :: d_step { !map[node[n].epoch].is_split && HAS_CHILD(n) -> clear_replica(n, 1); clear_replica(n, 2) }
#endif
  :: d_step { CAN_RESTART(n) -> restart(n) }
  /* It restarts with the disk that it had at the start. */
  :: d_step {
      CAN_RESTART(n) && restart_count < OLD_DISKS ->
      restart(n);
      for (pg_index : 0 .. PGS - 1) { clear_replica(n, pg_index) }
      REPLICA(n, PARENT).activation = HAS(MEMBERS(1), n);
      ROW(n, 0) = 0;
      ROW(n, 1) = 0
    }
  od
}

#define SERVED(n, g) attempt[MEMBER(n, g).serving]
#define CAN_WRITE(n, g) (IS_PRIMARY(SERVED(n, g).members, n) && IS_STORED(n, g))

inline append_entry(n, g, k) {
  write_count++;
  REPLICA(n, g).log_end++;
  SERVED(n, g).sent_end = REPLICA(n, g).log_end;
  SERVED(n, g).keys = SERVED(n, g).keys | k << REPLICA(n, g).log_end
}

proctype run_primary(byte n; byte g) {
end:
  do
  :: d_step { CAN_WRITE(n, g) && write_count < WRITES && HAS_KEY(g, 0) -> append_entry(n, g, 0) }
  :: d_step { CAN_WRITE(n, g) && write_count < WRITES && HAS_KEY(g, 1) -> append_entry(n, g, 1) }
  :: d_step {
      CAN_WRITE(n, g) && SERVED(n, g).follower_end > REPLICA(n, g).committed ->
      SERVED(n, g).sent_watermark = REPLICA(n, g).committed + 1;
      apply_watermark(n, g, MEMBER(n, g).serving, SERVED(n, g).sent_watermark)
    }
  /* The primary under its own map reads the record, and starts an attempt. */
  :: d_step {
      attempt_count < SLOTS && IS_IN_MAP(current_epoch, g) &&
      IS_PRIMARY(REPLICA_SET(node[n].epoch, g), n) && MEMBER(n, g).serving == 0 &&
      node[n].epoch >= attempt[current_record[g]].epoch &&
      (attempt[attempt_count - 1].pg != g || attempt[attempt_count - 1].epoch != node[n].epoch) ->
      attempt[attempt_count].phase = Sealing;
      attempt[attempt_count].pg = g;
      attempt[attempt_count].epoch = node[n].epoch;
      attempt[attempt_count].members = REPLICA_SET(node[n].epoch, g);
      attempt[attempt_count].predecessor = current_record[g];
      attempt_count++
    }
  od
}

#define PG attempt[a].pg
#define PREDECESSOR attempt[a].predecessor
/* A node that cannot host the pg replies Unavailable, which counts toward no quorum. */
#if defined(WITHOUT_SPLIT_BEFORE_SEAL)
#define ANSWERS_SEAL(n) IS_IN_MAP(node[n].epoch, PG)
#elif defined(WITHOUT_MAP_CHECK_IN_SEAL)
#define ANSWERS_SEAL(n) (!HAS_RELATIVE(n, PG))
#else
#define ANSWERS_SEAL(n) CAN_HOST(n, PG)
#endif
#ifdef WITHOUT_SPLIT_BEFORE_STAGE
#define ACCEPTS_STAGE(n) (PG == PARENT -> CAN_HOST(n, PG) : IS_IN_MAP(node[n].epoch, PG))
#else
#define ACCEPTS_STAGE(n) CAN_HOST(n, PG)
#endif

/* Messages of attempt `a` reach node `n`, after any delay. */
proctype run_delivery(byte n; byte a) {
end:
  do
  /* SealRequest */
  :: d_step {
      attempt[a].phase == Sealing && HAS(MEMBERS(PREDECESSOR) & ~attempt[a].replied, n) &&
      node[n].epoch >= attempt[a].epoch && ANSWERS_SEAL(n) ->
      attempt[a].replied = attempt[a].replied | BIT(n);
      if
      :: IS_IN_MAP(node[n].epoch, PG) ->
        seal_through(n, PG, ID(PREDECESSOR));
        resolve_pending_entries(n, PG, PREDECESSOR);
        if
        :: REPLICA(n, PG).activation == PREDECESSOR ->
          attempt[a].has_state = true;
          attempt[a].has_continuous_member =
            attempt[a].has_continuous_member || IS_SAME_BOOT(n, PREDECESSOR);
          attempt[a].tail_start = MAX(attempt[a].tail_start, REPLICA(n, PG).committed);
          attempt[a].tail_end = MAX(attempt[a].tail_end, REPLICA(n, PG).log_end)
        :: else ->
          /* An intact store has the pg's state. */
          ASSERT_UNBLOCKED(restart_count > 0 || current_record[PG] != PREDECESSOR)
        fi
      :: else
      fi
    }
  /* StageRequest */
  :: d_step {
      attempt[a].phase == Staging && HAS(MEMBERS(a) & ~attempt[a].replied, n) &&
      node[n].epoch >= attempt[a].epoch && ID(a) > MEMBER(n, PG).sealed_through && ACCEPTS_STAGE(n) &&
      ID(PREDECESSOR) >= MAX(ID(MEMBER(n, PG).record), ID(REPLICA(n, PG).activation)) ->
      seal_through(n, PG, ID(a) - 1);
      resolve_pending_entries(n, PG, PREDECESSOR);
      apply_watermark(n, PG, PREDECESSOR, attempt[a].tail_start);
      MEMBER(n, PG).staged = a;
      REPLICA(n, PG).stages = REPLICA(n, PG).stages | BIT(a);
      attempt[a].replied = attempt[a].replied | BIT(n)
    }
  /* The record, from the monitors or from a peer. */
  :: d_step {
      attempt[a].phase == Won && ID(a) > ID(MEMBER(n, PG).record) && IS_STORED(n, PG) &&
      IS_IN_MAP(node[n].epoch, PG) ->
      seal_through(n, PG, ID(a) - 1);
      resolve_pending_entries(n, PG, a);
      if
      :: MEMBER(n, PG).staged == a ->
        MEMBER(n, PG).serving = a;
        MEMBER(n, PG).staged = 0;
        MEMBER(n, PG).is_retained = false
      :: else
      fi
    }
  /* AppendRequest */
  :: d_step {
      MEMBER(n, PG).serving == a && !IS_PRIMARY(MEMBERS(a), n) && IS_STORED(n, PG) &&
      REPLICA(n, PG).log_end < attempt[a].sent_end ->
      REPLICA(n, PG).log_end++;
      attempt[a].follower_end = REPLICA(n, PG).log_end
    }
  /* CommitNotice */
  :: d_step {
      REPLICA(n, PG).activation == a &&
      REPLICA(n, PG).committed < MIN(attempt[a].sent_watermark, REPLICA(n, PG).log_end) ->
      apply_watermark(n, PG, a, attempt[a].sent_watermark)
    }
  od
}

#define IS_SEAL_QUORUM (attempt[a].has_continuous_member || \
  (attempt[a].replied == MEMBERS(PREDECESSOR) && attempt[a].has_state))
#if defined(WITHOUT_RETIRED_SWAP_CHECK)
#define CAN_ACTIVATE (PG == PARENT || progress == CURSOR_ADVANCED)
#elif defined(WITH_PARENT_FREEZE)
#define CAN_ACTIVATE (progress == (PG == PARENT -> WHOLE : CURSOR_ADVANCED))
#else
#define CAN_ACTIVATE IS_IN_MAP(current_epoch, PG)
#endif

proctype run_attempt(byte a) {
end:
  do
  :: d_step {
      attempt[a].phase == Sealing && IS_SEAL_QUORUM ->
      attempt[a].phase = Staging;
      attempt[a].sealed = attempt[a].replied | MEMBERS(a);
      attempt[a].keys = attempt[PREDECESSOR].keys & (BIT(attempt[a].tail_end + 1) - 1);
      attempt[a].replied = 0;
      attempt[a].has_state = false;
      attempt[a].has_continuous_member = false
    }
  /* The compare-and-swap, and its confirmation against cold starts. */
  :: d_step {
      attempt[a].phase == Staging && attempt[a].replied == MEMBERS(a) && CAN_ACTIVATE &&
      PREDECESSOR == current_record[PG] && ID(a) > ID(PREDECESSOR) &&
      MEMBERS(a) == PLACE(map[current_epoch].down_nodes, PG) ->
#ifndef WITHOUT_LEASE_WAIT
      /* The request arrived in the attempt's epoch at the earliest. No other lease ever expires. */
      for (i : 0 .. NODES - 1) {
        node[i].lease_epoch =
          MAX(node[i].lease_epoch, HAS(MEMBERS(PREDECESSOR) & ~attempt[a].sealed, i) * attempt[a].epoch)
      }
#endif
      attempt[a].phase = Won;
      attempt[a].sealed = 0;
      current_record[PG] = a;
#ifndef WITHOUT_ACTIVATION_CONFIRMATION
      confirmed_progress = progress;
#endif
      /* The new activation has every committed version of its keys. */
      for (key : 0 .. KEYS - 1) { assert(!HAS_KEY(PG, key) || attempt[a].tail_end >= latest[key]) }
      skip
    }
  od
}

init {
  byte n, index;
  atomic {
    current_record[PARENT] = 1;
    attempt[1].phase = Won;
    attempt[1].epoch = 1;
    attempt[1].members = PLACE(0, PARENT);
    run run_monitors();
    for (n : 0 .. NODES - 1) {
      node[n].epoch = 1;
      MEMBER(n, PARENT).record = 1;
      MEMBER(n, PARENT).serving = HAS(MEMBERS(1), n);
      REPLICA(n, PARENT).activation = HAS(MEMBERS(1), n);
      run run_node(n);
      for (index : 0 .. PGS - 1) { run run_primary(n, index) }
      for (index : 1 .. SLOTS - 1) { run run_delivery(n, index) }
    }
    for (index : 2 .. SLOTS - 1) { run run_attempt(index) }
  }
}
