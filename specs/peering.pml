/*
 * One pg with one key: replication, peering, leases and reads from any member, while the map
 * changes and nodes restart with current, old or empty disks. Follows
 * src/pg/{peering,membership,replica,read_barrier}.cc, src/protocol/seal_quorum.cc and
 * src/monitor/state/pg_record_table.cc. README.md lists the abstractions.
 *
 * A pg record is named by its latest activation. Defining a WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

#ifndef COUNT_CHANGES
#define COUNT_CHANGES 0
#endif

#define EPOCHS (MAP_CHANGES + 2)
/* Attempt 0 means "none", and attempt 1 is the activation that serves at the start. */
#define SLOTS (ATTEMPTS + 2)

#define ID(a) (attempt[a].epoch * 8 + (a))
#define MEMBERS(a) map[attempt[a].epoch].members
#define REPLICA_COUNT(a) map[attempt[a].epoch].replica_count
#define IS_WRITABLE(a) (COUNT(MEMBERS(a)) == REPLICA_COUNT(a))
#define WRITABLE(record) (IS_WRITABLE(record) -> (record) : attempt[record].predecessor)
#define START_AFTER(a) (IS_WRITABLE(a) -> attempt[a].tail_end : attempt[a].tail_start)
#define IS_PRIMARY(members, n) (((members) & (BIT((n) + 1) - 1)) == BIT(n))
/* Whether node `n` still runs the process that attempt `a` names. */
#define IS_SAME_BOOT(n, a) (node[n].boot_epoch <= attempt[a].epoch)

mtype = { Sealing, Staging, Won };

typedef Map {
  byte up_nodes;
  byte members;
  byte replica_count;
  bool changes_members /* Including a member's boot id, and the replica count. */
}

/* The entries in (committed, log_end] are pending, and belong to `activation`. */
typedef Store {
  byte activation;
  byte committed;
  byte log_end;
  byte stages
}

typedef Node {
  byte epoch;
  byte boot_epoch;
  byte store_epoch; /* When its store id was registered. */
  byte record;
  byte sealed_through;
  byte staged;
  byte serving;
  bool is_retained;
  byte lease_epoch /* The node has a lease for every epoch from this one on. */
}

typedef Attempt {
  mtype phase;
  byte epoch;
  byte expected;    /* The record that was read. */
  byte predecessor; /* Its writable activation. */
  byte replied;
  byte state_count;
  bool has_continuous_member;
  byte sealed;
  byte tail_start;
  byte tail_end;
  /* Messages of the activation, which may be delivered at any later time. */
  byte sent_end;
  byte sent_watermark;
  byte acknowledged[NODES]
}

Map map[EPOCHS];
Node node[NODES];
Store store[NODES];
Store backup[NODES];
Attempt attempt[SLOTS];
byte current_epoch = 1;
byte current_record = 1;
byte attempt_count = 2;
byte replica_count = REPLICAS;
byte restart_count, disk_fault_count, backup_count, write_count, count_change_count;

/* History, for the properties only. A client may have seen any entry that any store committed. */
byte highest_commit;
byte final_end[SLOTS] = 255;

hidden byte i, j, last, last_end, node_set, watermark;

inline commit_entries(index, through) {
  watermark = MIN(through, store[index].log_end);
  if
  :: watermark > store[index].committed ->
    /* A store never commits an entry that peering has discarded. */
    assert(watermark <= final_end[store[index].activation]);
    store[index].committed = watermark;
    highest_commit = MAX(highest_commit, store[index].committed)
  :: else
  fi
}

inline apply_watermark(index, source_activation, through) {
  if
#ifdef WITHOUT_ACTIVATION_CHECK
  :: true ->
#else
  :: store[index].activation == source_activation ->
#endif
    commit_entries(index, through)
  :: else
  fi
}

#ifdef WITHOUT_BOOT_CHECK_IN_CONFIRMATION
#define CONFIRMS(n, a) (node[n].serving == a || !IS_SAME_BOOT(n, a))
#else
#define CONFIRMS(n, a) (node[n].serving == a)
#endif

/* Every read that a member could answer in this state returns the latest committed version. */
inline check_reads() {
  for (i : 0 .. NODES - 1) {
    last = node[i].serving;
    node_set = 0;
    watermark = store[i].committed;
    for (j : 0 .. NODES - 1) {
      node_set = node_set | (HAS(MEMBERS(last), j) && CONFIRMS(j, last)) << j;
      watermark = MAX(watermark, (node[j].serving == last) * store[j].committed)
    }
    if
    :: last != 0 && IS_WRITABLE(last) ->
      /* By confirmation of all members. A follower without a lease takes the watermark from a primary
         that has passed one of these checks. */
      assert(node_set != MEMBERS(last) || watermark == highest_commit);
      if
      :: node[i].epoch >= node[i].lease_epoch ->
        /* By lease, with the primary's watermark. */
        assert(!(node_set & MEMBERS(last) & -MEMBERS(last)) || watermark == highest_commit);
        /* By lease alone. */
#ifdef WITHOUT_PENDING_CHECK
        assert(store[i].committed == highest_commit)
#else
        assert(store[i].log_end > store[i].committed || store[i].committed == highest_commit)
#endif
      :: else
      fi
    :: last != 0 && !IS_WRITABLE(last) && node[i].epoch >= node[i].lease_epoch ->
#ifdef WITHOUT_UNDECIDED_KEYS
      assert(START_AFTER(last) == highest_commit)
#else
      assert(attempt[last].tail_end > START_AFTER(last) || START_AFTER(last) == highest_commit)
#endif
    :: node[i].is_retained && node[i].epoch >= node[i].lease_epoch ->
      /* Membership::can_read_while_sealed() */
      node_set = 0;
#ifndef WITHOUT_STAGED_KEY_CHECK
      for (j : 2 .. SLOTS - 1) {
        node_set = node_set | (attempt[j].tail_end > attempt[j].tail_start) << j
      }
#endif
      assert(store[i].stages & node_set || store[i].log_end > store[i].committed ||
             store[i].committed == highest_commit)
    :: else
    fi
  }
  skip
}

/* Membership::seal_through() */
inline seal_through(index, id) {
  node[index].sealed_through = MAX(node[index].sealed_through, id);
  node[index].staged = (ID(node[index].staged) > node[index].sealed_through -> node[index].staged : 0);
  node[index].is_retained = node[index].is_retained || (node[index].serving != 0 &&
    IS_WRITABLE(node[index].serving) && ID(node[index].serving) <= node[index].sealed_through);
  node[index].serving = (ID(node[index].serving) > node[index].sealed_through -> node[index].serving : 0)
}

/* Replica::apply_record() */
inline resolve_pending_entries(n, r) {
  if
  :: ID(r) > ID(node[n].record) && ID(WRITABLE(r)) >= ID(store[n].activation) ->
    node[n].record = r;
    /* The holder's last activation and its end. */
    last = WRITABLE(r);
    last_end = 0;
    do
    :: last != 0 && !HAS(MEMBERS(last), n) ->
      last_end = attempt[last].tail_end;
      last = attempt[last].predecessor
    :: else -> break
    od;
    if
    :: HAS(store[n].stages, last) ->
      commit_entries(n, attempt[last].tail_end);
      store[n].activation = last;
      store[n].committed = attempt[last].tail_end;
      store[n].log_end = attempt[last].tail_end;
      highest_commit = MAX(highest_commit, store[n].committed)
    :: else
    fi;
    for (i : 2 .. SLOTS - 1) {
      store[n].stages = store[n].stages & ~((ID(i) <= ID(WRITABLE(r))) << i)
    }
    if
    :: store[n].activation != WRITABLE(r) ->
      apply_watermark(n, last, last_end);
      store[n].log_end = store[n].committed
    :: else
    fi
  :: else
  fi
}

/* Membership::apply_record() */
inline apply_record(n, r) {
  seal_through(n, ID(r) - 1);
  resolve_pending_entries(n, r);
  if
  :: node[n].staged == r -> node[n].serving = r; node[n].staged = 0; node[n].is_retained = false
  :: else
  fi
}

/* The replica set is the first `replica_count` nodes that are up. */
inline publish_map(new_up_nodes, restarted_nodes) {
  map[current_epoch + 1].up_nodes = new_up_nodes;
  current_epoch++;
  node_set = 0;
  for (i : 0 .. NODES - 1) {
    node_set = node_set | (HAS(map[current_epoch].up_nodes, i) && COUNT(node_set) < replica_count) << i
  }
  map[current_epoch].members = node_set;
  map[current_epoch].replica_count = replica_count;
  map[current_epoch].changes_members = node_set != map[current_epoch - 1].members ||
    node_set & restarted_nodes || replica_count != map[current_epoch - 1].replica_count
}

inline restart(n) {
  restart_count++;
  publish_map(map[current_epoch].up_nodes | BIT(n), BIT(n));
  node[n].epoch = current_epoch;
  node[n].boot_epoch = current_epoch;
  node[n].record = 0;
  node[n].lease_epoch = 0;
  seal_through(n, current_epoch * 8);
  node[n].is_retained = false
}

inline copy_store(source, destination) {
  destination.activation = source.activation;
  destination.committed = source.committed;
  destination.log_end = source.log_end;
  destination.stages = source.stages
}

inline change_replica_count(new_count) {
  count_change_count++;
  replica_count = new_count;
  publish_map(map[current_epoch].up_nodes, 0)
}

#define CAN_CHANGE_COUNT(n) (n == 0 && CAN_CHANGE_MAP(n) && count_change_count < COUNT_CHANGES)
#define CAN_CHANGE_MAP(n) (n < FAULTY_NODES && current_epoch < EPOCHS - 1)
#define CAN_RESTART(n) (CAN_CHANGE_MAP(n) && restart_count < RESTARTS)
#define CAN_DAMAGE_DISK(n) (CAN_RESTART(n) && disk_fault_count < DISK_FAULTS)
#define SERVED(n) attempt[node[n].serving]
#define CAN_WRITE(n) (IS_WRITABLE(node[n].serving) && IS_PRIMARY(MEMBERS(node[n].serving), n))
#define HAS_STORED(n, member) (member >= NODES || !HAS(MEMBERS(node[n].serving), member) || \
  SERVED(n).acknowledged[member % NODES] > store[n].committed)

proctype run_node(byte n) {
end:
  do
  /* The monitors mark the node down or up, whether or not it runs. */
  :: d_step { CAN_CHANGE_MAP(n) -> publish_map(map[current_epoch].up_nodes ^ BIT(n), 0) }
  :: d_step { CAN_CHANGE_COUNT(n) && replica_count > 1 -> change_replica_count(replica_count - 1) }
  :: d_step { CAN_CHANGE_COUNT(n) && replica_count <= NODES -> change_replica_count(replica_count + 1) }
  :: d_step {
      node[n].epoch < current_epoch ->
      node[n].epoch++;
      if
      :: map[node[n].epoch].changes_members -> seal_through(n, node[n].epoch * 8)
      :: else
      fi;
#ifndef WITHOUT_MEMBERSHIP_CHECK_IN_READ
      node[n].is_retained = node[n].is_retained && HAS(map[node[n].epoch].members, n);
#endif
      check_reads()
    }
  /* A member skips epochs, and finds the replica set unchanged. */
  :: d_step {
      node[n].serving != 0 && node[n].epoch + 1 < current_epoch &&
      map[node[n].epoch].members == map[current_epoch].members ->
#ifndef WITHOUT_SEAL_ON_SKIPPED_EPOCH
      seal_through(n, current_epoch * 8);
      node[n].is_retained = false;
#endif
      node[n].epoch = current_epoch;
      check_reads()
    }
  :: d_step { CAN_RESTART(n) -> restart(n); check_reads() }
  :: d_step {
      CAN_DAMAGE_DISK(n) && backup_count < BACKUPS -> backup_count++; copy_store(store[n], backup[n])
    }
  :: d_step {
      CAN_DAMAGE_DISK(n) ->
      disk_fault_count++;
      restart(n);
      copy_store(backup[n], store[n])
    }
  :: d_step {
      CAN_DAMAGE_DISK(n) ->
      disk_fault_count++;
      restart(n);
      node[n].store_epoch = current_epoch;
      store[n].activation = 0;
      store[n].committed = 0;
      store[n].log_end = 0;
      store[n].stages = 0;
      copy_store(store[n], backup[n])
    }
  :: d_step {
      CAN_WRITE(n) && write_count < WRITES ->
      write_count++;
      store[n].log_end++;
      SERVED(n).sent_end = store[n].log_end;
      SERVED(n).acknowledged[n] = store[n].log_end
    }
  :: d_step {
      CAN_WRITE(n) && HAS_STORED(n, 0) && HAS_STORED(n, 1) && HAS_STORED(n, 2) && HAS_STORED(n, 3) ->
      SERVED(n).sent_watermark = store[n].committed + 1;
      commit_entries(n, SERVED(n).sent_watermark);
      check_reads()
    }
  /* The primary under its own map starts an attempt. Its earlier stages may still arrive. */
  :: d_step {
      attempt_count < SLOTS && IS_PRIMARY(map[node[n].epoch].members, n) && node[n].serving == 0 &&
      node[n].epoch >= attempt[current_record].epoch &&
      (attempt[attempt_count - 1].phase != Sealing || attempt[attempt_count - 1].epoch != node[n].epoch) ->
      attempt[attempt_count].phase = Sealing;
      attempt[attempt_count].epoch = node[n].epoch;
      attempt[attempt_count].expected = current_record;
      attempt[attempt_count].predecessor = WRITABLE(current_record);
      attempt_count++
    }
  od
}

#define OLD_MEMBERS(a) (MEMBERS(attempt[a].expected) | MEMBERS(attempt[a].predecessor))

/* Messages of attempt `a` reach node `n`, after any delay. */
proctype run_delivery(byte n; byte a) {
end:
  do
  /* SealRequest */
  :: d_step {
      attempt[a].phase == Sealing && HAS(OLD_MEMBERS(a) & ~attempt[a].sealed, n) &&
      node[n].epoch >= attempt[a].epoch ->
      seal_through(n, ID(attempt[a].expected));
#ifndef WITHOUT_STATE_CHECK
      resolve_pending_entries(n, attempt[a].expected);
#endif
      attempt[a].sealed = attempt[a].sealed | BIT(n);
      last = attempt[a].predecessor;
      if
      :: HAS(MEMBERS(last), n) && node[n].store_epoch <= attempt[last].epoch ->
        attempt[a].replied = attempt[a].replied | BIT(n);
        if
#ifdef WITHOUT_STATE_CHECK
        :: true ->
#else
        :: store[n].activation == last ->
#endif
          attempt[a].state_count++;
          attempt[a].has_continuous_member = attempt[a].has_continuous_member || IS_SAME_BOOT(n, last);
          attempt[a].tail_start = MAX(attempt[a].tail_start, store[n].committed);
          attempt[a].tail_end = MAX(attempt[a].tail_end, store[n].log_end)
        :: else
        fi
      :: else
      fi;
      check_reads()
    }
  /* StageRequest */
  :: d_step {
      attempt[a].phase == Staging && HAS(MEMBERS(a) & ~attempt[a].replied, n) &&
      node[n].epoch >= attempt[a].epoch && ID(a) > node[n].sealed_through &&
      ID(attempt[a].predecessor) >= MAX(ID(WRITABLE(node[n].record)), ID(store[n].activation)) ->
      seal_through(n, ID(a) - 1);
      resolve_pending_entries(n, attempt[a].expected);
      apply_watermark(n, attempt[a].predecessor, attempt[a].tail_start);
      node[n].staged = a;
      store[n].stages = store[n].stages | IS_WRITABLE(a) << a;
      attempt[a].replied = attempt[a].replied | BIT(n);
      check_reads()
    }
  /* The record, from the monitors or from a peer. */
  :: d_step { attempt[a].phase == Won && ID(a) > ID(node[n].record) -> apply_record(n, a); check_reads() }
  /* AppendRequest */
  :: d_step {
#ifdef WITHOUT_SEAL_CHECK_IN_APPEND
      store[n].activation == a &&
#else
      node[n].serving == a &&
#endif
      store[n].log_end < attempt[a].sent_end ->
      store[n].log_end++;
      attempt[a].acknowledged[n] = store[n].log_end
    }
  /* CommitNotice */
  :: d_step {
      HAS(MEMBERS(a), n) && store[n].committed < MIN(attempt[a].sent_watermark, store[n].log_end) ->
      apply_watermark(n, a, attempt[a].sent_watermark);
      check_reads()
    }
  od
}

#define IS_LOST(n, a) (n < NODES && node[n % NODES].store_epoch > attempt[attempt[a].predecessor].epoch)
#define ABSENT(a) (MEMBERS(attempt[a].predecessor) & ~attempt[a].replied & \
  ~(IS_LOST(0, a) | IS_LOST(1, a) << 1 | IS_LOST(2, a) << 2 | IS_LOST(3, a) << 3))
#ifdef WITHOUT_BOOT_CHECK_IN_SEAL
#define IS_SEAL_QUORUM(a) (attempt[a].state_count > 0)
#else
#define IS_SEAL_QUORUM(a) \
  (attempt[a].has_continuous_member || (!ABSENT(a) && attempt[a].state_count > 0))
#endif

proctype run_attempt(byte a) {
end:
  do
  :: d_step {
      attempt[a].phase == Sealing && IS_SEAL_QUORUM(a) ->
      attempt[a].phase = Staging;
      attempt[a].sealed = attempt[a].sealed | MEMBERS(a);
      attempt[a].replied = 0;
      attempt[a].state_count = 0;
      attempt[a].has_continuous_member = false
    }
  /* The compare-and-swap. */
  :: d_step {
      attempt[a].phase == Staging && attempt[a].replied == MEMBERS(a) &&
      attempt[a].expected == current_record && ID(a) > ID(current_record) &&
#ifndef WITHOUT_COUNT_CHECK_IN_SWAP
      REPLICA_COUNT(a) == replica_count &&
#endif
      MEMBERS(a) == map[current_epoch].members ->
#ifndef WITHOUT_LEASE_WAIT
      /* The request arrived in the attempt's epoch at the earliest. No other lease ever expires. */
      for (i : 0 .. NODES - 1) {
        node[i].lease_epoch =
          (HAS(OLD_MEMBERS(a) & ~attempt[a].sealed, i) -> attempt[a].epoch : node[i].lease_epoch)
      }
#endif
      attempt[a].phase = Won;
      attempt[a].sealed = 0;
      current_record = a;
      if
      :: COUNT(MEMBERS(a)) == replica_count ->
        last = attempt[a].predecessor;
        /* The new activation has every committed entry, and only entries of its predecessor. */
        assert(START_AFTER(a) >= highest_commit);
        assert(attempt[a].tail_end <= MAX(attempt[last].sent_end, attempt[last].tail_end));
        final_end[last] = attempt[a].tail_end
      :: else
      fi
    }
  od
}

init {
  byte n, a;
  atomic {
    map[1].up_nodes = BIT(NODES) - 1;
    map[1].members = BIT(REPLICAS) - 1;
    map[1].replica_count = REPLICAS;
    attempt[1].phase = Won;
    attempt[1].epoch = 1;
    for (n : 0 .. NODES - 1) {
      node[n].epoch = 1;
      node[n].record = 1;
      node[n].serving = n < REPLICAS;
      store[n].activation = n < REPLICAS;
      backup[n].activation = n < REPLICAS;
      run run_node(n);
      for (a : 1 .. SLOTS - 1) { run run_delivery(n, a) }
    }
    for (a : 2 .. SLOTS - 1) { run run_attempt(a) }
  }
}
