/*
 * Any sequence of additions and removals among five monitors, with old disks and cold starts.
 * Follows src/paxos/{membership_change,cold_start}.cc and src/monitor/admin/membership_service.cc.
 *
 * Each round is one step here; monitor_recovery.pml interleaves the messages of one change. Logs
 * form a tree, and a log is named by its last entry. Defining a WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

#define MONITORS 5
#define MAJORITY(members) (COUNT(members) / 2 + 1)
#define MINORITY(members) ((COUNT(members) - 1) / 2)
#define IS_SUBSET(left, right) (((left) & ~(right)) == 0)
#define LAST (entry_count - 1)

/* Entries are numbered in the order of their positions. */
byte prefix[ENTRIES];
byte members[ENTRIES];
byte entry_count = 1;
byte log[MONITORS];
/* What half of the storage nodes have witnessed, and what every node has. */
byte witness_stamp;
byte lowest_stamp;

/* History, for the properties and the fault bounds only. */
byte committed = 1;
/* What a cold start with an absent monitor must keep too. */
byte confirmed = 1;
byte damaged_monitors;
byte max_damaged_count;

hidden byte i, latest;

#define HAS_LAST(monitors, m) (!HAS(monitors, m) || log[m] == LAST)
#define HAVE_LAST(monitors) (HAS_LAST(monitors, 0) && HAS_LAST(monitors, 1) && \
  HAS_LAST(monitors, 2) && HAS_LAST(monitors, 3) && HAS_LAST(monitors, 4))

#define ARE_CURRENT(monitors) (HAVE_LAST(monitors) && !((monitors) & damaged_monitors))
#ifdef WITHOUT_CHANGE_WITNESSES
#define IS_WITNESSED true
#else
#define IS_WITNESSED (witness_stamp == LAST)
#endif
#ifdef WITHOUT_EVERY_WITNESS
#define MAY_HAVE_MEMBERS(monitors) (COUNT(monitors) >= 3)
#else
#define MAY_HAVE_MEMBERS(monitors) \
  (COUNT(monitors) >= 3 && (COUNT(monitors) < MONITORS || lowest_stamp == LAST))
#endif
/* Without an intact disk, the recovered map may be so old that most of its nodes are in the other half. */
#ifdef WITH_LOST_WITNESSES
/* Nodes that were declared lost have witnessed nothing since, and may still run. */
#define OLDEST_STAMP 0
#else
#define OLDEST_STAMP lowest_stamp
#endif
#define REPORTED_STAMP(monitors) \
  (IS_SUBSET(monitors, damaged_monitors) -> OLDEST_STAMP : witness_stamp)
/* A process that has entry `e` does not follow a cold start from the log `latest`. */
#ifdef WITHOUT_GROWTH_CHECK
#define REFUSES_COLD_START(e) false
#else
#define REFUSES_COLD_START(e) \
  (!HAS(prefix[latest], e) && COUNT(members[latest]) <= 3 && COUNT(members[e]) == MONITORS)
#endif
#define IS_CONFIRMED(monitors) (HAS(committed, LAST) && ARE_CURRENT(monitors) && IS_WITNESSED)

inline append_entry(parent, changed_monitors) {
  prefix[entry_count] = prefix[parent] | BIT(entry_count);
  members[entry_count] = members[parent] ^ (changed_monitors);
  entry_count++
}

inline find_latest_log(present) {
  latest = 0;
  for (i : 0 .. MONITORS - 1) { latest = MAX(latest, HAS(present, i) * log[i]) }
}

/* Checks that the new leader keeps the `required` entries. */
inline start_ballot(required) {
  assert(IS_SUBSET(required, prefix[latest]));
  if
  :: entry_count < ENTRIES -> committed = committed & prefix[latest]; append_entry(latest, 0)
  :: else
  fi
}

/* The steps that concern one set of monitors. */
proctype run_subset(byte monitors) {
end:
  do
  /* They receive the leader's log, and those that were damaged recover if a majority votes. */
  :: d_step {
      IS_SUBSET(monitors, members[LAST]) ->
      for (i : 0 .. MONITORS - 1) { log[i] = (HAS(monitors, i) -> LAST : log[i]) }
      if
      :: COUNT(monitors & ~damaged_monitors) >= MAJORITY(members[LAST]) ->
        committed = prefix[LAST];
        damaged_monitors = damaged_monitors & ~monitors;
        confirmed = (monitors == members[LAST] -> committed : confirmed)
      :: else
      fi
    }
  /* The leader adds or removes them. */
  :: d_step {
#ifndef WITHOUT_SINGLE_CHANGE
      COUNT(monitors) == 1 &&
#endif
      entry_count < ENTRIES && MAY_HAVE_MEMBERS(members[LAST] ^ monitors) &&
      IS_CONFIRMED(members[LAST] & ~monitors) ->
      latest = LAST;
      append_entry(latest, monitors);
      max_damaged_count = MIN(max_damaged_count, MINORITY(members[LAST]))
    }
  /* They run an election or a cold start, under the members in the most recent of their logs. */
  :: d_step {
      find_latest_log(monitors);
      if
      :: !IS_SUBSET(monitors, members[latest]) || COUNT(monitors) < MAJORITY(members[latest])
      :: else ->
        if
        :: !(monitors & damaged_monitors) || monitors == members[latest] -> start_ballot(committed)
        :: else ->
          if
          :: REPORTED_STAMP(monitors) <= latest ->
#ifdef WITH_LOST_WITNESSES
            /* A refused cold start replaces no log and no store of the other side. */
            if
            :: REFUSES_COLD_START(witness_stamp)
            :: else -> start_ballot(confirmed)
            fi
#else
            assert(!REFUSES_COLD_START(LAST));
            start_ballot(confirmed)
#endif
          :: else
          fi
        fi
      fi
    }
  od
}

/* Monitor `m` restarts on a disk whose log ends at `e`. */
proctype run_rollback(byte m; byte e) {
end:
  do
  :: d_step {
      e < log[m] && COUNT(damaged_monitors | BIT(m)) <= max_damaged_count ->
      log[m] = e;
      damaged_monitors = damaged_monitors | BIT(m)
    }
  od
}

init {
  byte first, second;
  atomic {
    prefix[0] = BIT(0);
    members[0] = BIT(FIRST_MEMBERS) - 1;
    max_damaged_count = MINORITY(members[0]);
    for (first : 1 .. BIT(MONITORS) - 1) { run run_subset(first) }
    for (first : 0 .. MONITORS - 1) {
      for (second : 0 .. ENTRIES - 2) { run run_rollback(first, second) }
    }
  }
end:
  do
  :: d_step { HAS(committed, LAST) -> witness_stamp = LAST; confirmed = committed }
  :: d_step { COUNT(members[LAST]) == MONITORS - 1 -> lowest_stamp = witness_stamp }
  :: d_step { IS_CONFIRMED(members[LAST]) -> max_damaged_count = MINORITY(members[LAST]) }
  od
}
