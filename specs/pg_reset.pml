/*
 * `reckon pg reset` of one pg with R = 1. Follows src/monitor/state/pg_reset.cc and
 * src/pg/context/replica.cc. peering.pml covers how an activation follows its predecessor; here a
 * move copies the whole history, in a stage and a later compare-and-swap.
 *
 * A node that was declared lost may still run, read the record, and return at any time. Defining a
 * WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

#define NODES 3
#define WRITES 2
#define VERSION_JUMP 3
#define NONE 255

/* The map. */
byte lost_nodes;

/* The record. */
byte record_version;
byte member = 0;
byte holders = BIT(0);
byte start_after;
byte purge_floor;
byte abandoned_stores;

/* Each store's versions, as a set. */
byte versions[NODES];
byte store_floor[NODES];
byte last_sequence;

/* A compare-and-swap and a reset that are on their way into the monitors' log. */
byte staged_node = NONE;
byte staged_predecessor;
byte staged_floor;
bool has_pending_reset;

/* For the assertions. */
byte write_count;
byte max_version;
byte current_versions;
bool has_reset;
byte kept_stores;

#define ARE_HOLDERS_LOST ((holders & ~lost_nodes) == 0)

#ifdef WITHOUT_RECORD_GUARD
#define IGNORES_RECORD(node) false
#else
#define IGNORES_RECORD(node) HAS(abandoned_stores, node)
#endif

#ifdef WITHOUT_CHECK_AT_COMMIT
#define IS_RESET_OUTDATED false
#else
#define IS_RESET_OUTDATED !ARE_HOLDERS_LOST
#endif

#ifdef WITHOUT_RETURN_CHECK
#define MAY_RETURN(node) true
#else
#define MAY_RETURN(node) !HAS(abandoned_stores, node)
#endif

inline apply_record(node) {
  if
  :: IGNORES_RECORD(node)
  :: else ->
    if
    :: store_floor[node] < purge_floor || !HAS(holders, node) ->
      assert(!HAS(kept_stores, node) || versions[node] == 0);
      /* A released store drops the pg only eventually. */
      if
      :: store_floor[node] < purge_floor -> versions[node] = 0
      :: else -> if :: node != staged_node -> versions[node] = 0 :: skip fi
      fi;
      store_floor[node] = purge_floor
    :: else
    fi
  fi
}

inline reset_pg() {
  assert(ARE_HOLDERS_LOST);
  has_reset = true;
  kept_stores = holders;
  current_versions = 0;
  abandoned_stores = holders;
  holders = 0;
  member = NONE;
#ifndef WITHOUT_VERSION_JUMP
  start_after = start_after + VERSION_JUMP;
#endif
  last_sequence = start_after;
#ifndef WITHOUT_PURGE_FLOOR
  purge_floor = start_after;
#endif
  record_version++
}

active proctype cluster() {
  byte node;
end:
  do
  :: atomic {
    select(node : 0 .. NODES - 1);
    if
    :: lost_nodes = lost_nodes | BIT(node)
    :: HAS(lost_nodes, node) && MAY_RETURN(node) -> lost_nodes = lost_nodes & ~BIT(node)
    :: true -> apply_record(node)
    :: node == member && !HAS(lost_nodes, node) && staged_node == NONE && write_count < WRITES ->
      write_count++;
      last_sequence++;
      assert(last_sequence > max_version);
      max_version = last_sequence;
      versions[node] = versions[node] | BIT(last_sequence);
      current_versions = current_versions | BIT(last_sequence)
    :: node == member && !HAS(lost_nodes, node) -> assert(versions[node] == current_versions)
    :: node != member && !HAS(lost_nodes, node) && staged_node == NONE && record_version < 3 &&
       (member == NONE || !HAS(lost_nodes, member)) ->
      apply_record(node);
      if
      :: member != NONE -> versions[node] = versions[node] | versions[member]
      :: else
      fi;
      staged_node = node;
      staged_predecessor = member;
      staged_floor = purge_floor
    :: staged_node != NONE ->
      if
      :: staged_predecessor == member && staged_floor == purge_floor &&
         !HAS(lost_nodes, staged_node) ->
        member = staged_node;
        holders = BIT(member);
        start_after = last_sequence;
        record_version++
      :: else
      fi;
      staged_node = NONE
    :: !has_reset && !has_pending_reset && member != NONE && ARE_HOLDERS_LOST ->
      has_pending_reset = true
    :: has_pending_reset ->
      has_pending_reset = false;
      if
      :: IS_RESET_OUTDATED
      :: else -> reset_pg()
      fi
    fi;
    node = 0
  }
  od
}
