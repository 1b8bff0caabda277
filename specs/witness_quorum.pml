/*
 * Which storage nodes must report to a cold start, so that it loses no activation that may have
 * acknowledged a write. monitor_recovery.pml assumes the result, as its single witness. Follows
 * src/paxos/cold_start.cc and src/monitor/state/{witness_set,*_confirmer}.cc.
 *
 * One of three monitors stops receiving commits at some moment, the fork. A second later restarts
 * on its disk of that moment while the third is absent, which the first two cannot tell from an
 * intact restart. Defining a WITHOUT_* macro removes one rule, and a WITH_* macro adds one.
 */

#include "macros.pml"

#define NODES 6
#define REPLICAS replica_count
#define ALL_NODES (BIT(NODES) - 1)
#define SIZE(nodes) (COUNT(nodes) + HAS(nodes, 5))
#define IS_IN_RACK(nodes, rack) (((nodes) & ~(3 << 2 * (rack))) == 0)
#define SHARE_A_RACK(nodes) (IS_IN_RACK(nodes, 0) || IS_IN_RACK(nodes, 1) || IS_IN_RACK(nodes, 2))

/* With WITH_SHARED_HOSTS, nodes 2 and 3 share a host, and so do 0 and 1 unless node 1 has moved. */
#ifdef WITH_SHARED_HOSTS
#define HOST_COUNT(nodes) (SIZE(nodes) - (((nodes) & 3) == 3 && !has_moved) - (((nodes) & 12) == 12))
#else
#define HOST_COUNT(nodes) SIZE(nodes)
#endif

/* With WITH_COUNT_CHANGE, it changes between 2 and 3. */
byte replica_count = 2;
/* The highest count of an earlier map that a cold start could still recover, or 0. */
byte former_count;
#ifdef WITHOUT_FORMER_COUNT
#define SUFFICIENT_COUNT REPLICAS
#else
#define SUFFICIENT_COUNT MAX(REPLICAS, former_count)
#endif

bool has_moved;
byte up_nodes = ALL_NODES;
/* Marked up by a commit that is not yet confirmed. */
byte returned_nodes;
/* Marked up by the last entry, which a monitor can have on disk without its commit index. */
byte unapplied_nodes;
/* A second pool, with one replica, exists. */
bool has_small_pool;

bool has_forked;
/* The nodes that will not report to the cold start. Any other witness would make it wait. */
byte absent_nodes = ALL_NODES;

#define ARE_ABSENT(nodes) (((nodes) & ~absent_nodes) == 0)

/* Placement uses distinct racks while enough are up, and distinct hosts otherwise. */
#if defined(WITH_SHARED_HOSTS)
#define IS_PLACED(nodes) (HOST_COUNT(nodes) == REPLICAS)
#elif defined(WITH_TWO_RACK_ACTIVATIONS)
#define IS_PLACED(nodes) !SHARE_A_RACK(nodes)
#else
#define IS_PLACED(nodes) (!SHARE_A_RACK(nodes) || SHARE_A_RACK(up_nodes))
#endif

#ifdef WITHOUT_RETURN_CONFIRMATION
#define CAN_ACTIVATE(nodes) (((nodes) & ~up_nodes) == 0)
#else
#define CAN_ACTIVATE(nodes) (((nodes) & (~up_nodes | returned_nodes)) == 0)
#endif

#ifdef WITH_ABSENT_RACK
#define MAY_BE_ABSENT(nodes) (SIZE(nodes) < REPLICAS || SHARE_A_RACK(nodes))
#elif defined(WITHOUT_ACTIVATION_CONFIRMATION)
#define MAY_BE_ABSENT(nodes) (SIZE(nodes) < (has_small_pool -> 1 : REPLICAS))
#else
#define MAY_BE_ABSENT(nodes) (HOST_COUNT(nodes) < REPLICAS)
#endif

#ifdef WITHOUT_UNAPPLIED_MAPS
#define CONSULTED_NODES (up_nodes & ~unapplied_nodes)
#else
#define CONSULTED_NODES up_nodes
#endif

#ifdef WITHOUT_WITNESS_HOSTS
#define REPORTER_COUNT(nodes) SIZE(nodes)
#else
#define REPORTER_COUNT(nodes) HOST_COUNT(nodes)
#endif

/* Half of all nodes confirm a commit, and so do nodes on R hosts whose own return is confirmed. */
#define CAN_CONFIRM(nodes) \
  (2 * SIZE(nodes) == NODES || REPORTER_COUNT(nodes) == SUFFICIENT_COUNT && CAN_ACTIVATE(nodes))

/* The steps that concern one set of nodes, in the runs whose cold start succeeds. */
proctype run_subset(byte nodes) {
end:
  do
  :: d_step {
      SIZE(nodes) == 1 ->
      up_nodes = up_nodes ^ nodes;
      returned_nodes = (returned_nodes | nodes) & up_nodes;
      unapplied_nodes = (has_forked -> 0 : nodes & up_nodes)
    }
#ifdef WITH_SHARED_HOSTS
  /* Node 1 registers with another host label, which counts as a return. */
  :: d_step {
      nodes == BIT(1) ->
      has_moved = !has_moved;
#ifndef WITHOUT_MOVE_CONFIRMATION
      returned_nodes = (returned_nodes | nodes) & up_nodes
#endif
    }
#endif
  :: d_step { ARE_ABSENT(nodes) && CAN_CONFIRM(nodes) -> returned_nodes = 0; former_count = 0 }
#ifdef WITH_COUNT_CHANGE
  :: d_step { nodes == 0 && replica_count == 2 -> replica_count = 3 }
  :: d_step { nodes == 0 && replica_count == 3 -> replica_count = 2; former_count = 3 }
#endif
#ifndef WITH_ABSENT_RACK
  :: d_step { nodes == 0 -> has_small_pool = !has_small_pool }
#endif
  /* An activation of the second pool commits, and the leader has it confirmed. */
  :: d_step {
#ifdef WITHOUT_ACTIVATION_CONFIRMATION
      SIZE(nodes) == 1 && CAN_ACTIVATE(nodes) &&
#else
      CAN_CONFIRM(nodes) &&
#endif
      has_small_pool && ARE_ABSENT(nodes) -> assert(!has_forked)
    }
  /* An activation commits, and its members witness it. Too few members need a confirmation too. */
  :: d_step {
#ifndef WITHOUT_MEMBER_WITNESSES
      ARE_ABSENT(nodes) &&
#endif
      SIZE(nodes) == REPLICAS && REPLICAS == SUFFICIENT_COUNT && CAN_ACTIVATE(nodes) &&
      IS_PLACED(nodes) -> assert(!has_forked)
    }
  /* The cold start will recover the current map, and tolerate the absence of `nodes`. */
  :: d_step {
      !has_forked && 2 * SIZE(nodes) < NODES && MAY_BE_ABSENT(nodes & CONSULTED_NODES) ->
      has_forked = true;
      unapplied_nodes = 0;
      absent_nodes = nodes
    }
  od
}

init {
  byte subset;
  atomic {
    for (subset : 0 .. ALL_NODES) {
      if
      :: 2 * SIZE(subset) <= NODES -> run run_subset(subset)
      :: else
      fi
    }
  }
}
