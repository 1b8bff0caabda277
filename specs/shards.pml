/*
 * Erasure coding of one key with two versions, by a 2+1 code. journal/shard-protocol.md describes
 * the protocol, and src/protocol/slot_table.cc has the transitions of the slot table.
 *
 * The current locator always has k durable shards on the holders that the monitors list, and on
 * those that each member knows. Until a disk fault, that remains true without any one rack, and a
 * complete slot has its shard. Encoding changes no version and clears no dispute. A read returns
 * no wrong byte and reports no corruption. Defining a WITHOUT_* macro removes one rule.
 */

#include "macros.pml"

/* Bounds. Slots from MOVING_SLOTS on keep their holders, and their garbage is not collected. */
#ifndef STORES
#define STORES 4
#endif
#ifndef MOVING_SLOTS
#define MOVING_SLOTS 1
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef ACTIVATIONS
#define ACTIVATIONS 1
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef DELAYS
#define DELAYS 0
#endif
#ifndef DISK_FAULTS
#define DISK_FAULTS 0
#endif
#ifndef INDEX_FAULTS
#define INDEX_FAULTS 0
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef COLD_STARTS
#define COLD_STARTS 0
#endif
#ifndef DISPUTES
#define DISPUTES 0
#endif
/* Changes of the table that concern none of these slots. */
#ifndef OTHER_CHANGES
#define OTHER_CHANGES 0
#endif
/* After a gap is recorded, a locator needs only k shards, as it needs k+R-1 in a wider code. */
#ifndef GAPS
#define GAPS 0
#endif

#define SLOTS 3
#define DATA_SLOTS 2
#define ALL_SLOTS (BIT(SLOTS) - 1)
/* Each store is one host. Stores 0 and 4 share a rack. */
#define RACK(store) ((store) % 4 == 0 -> BIT(0) | BIT(4) : BIT(store))

/* A slot table: for each slot its holders, the current one and a flag; then a version. */
#define ENTRY(holders, current, is_complete) ((holders) | (current) << 5 | (is_complete) << 8)
#define HOLDERS(table, slot) (((table) >> 9 * (slot)) & 31)
#define CURRENT(table, slot) (((table) >> 9 * (slot) + 5) & 7)
/* The holders together have every shard of the slot. */
#define IS_COMPLETE(table, slot) HAS(table, 9 * (slot) + 8)
#define IS_VERIFIED(table, slot) \
  (IS_COMPLETE(table, slot) && HOLDERS(table, slot) == BIT(CURRENT(table, slot)))
#define TABLE_VERSION(table) ((table) >> 27)
#define FIRST_TABLE (ENTRY(1, 0, 1) | ENTRY(2, 1, 1) << 9 | ENTRY(4, 2, 1) << 18 | BIT(27))
#define SET_ENTRY(slot, entry) \
  record = (record & ~(511 << 9 * (slot)) | (entry) << 9 * (slot)) + BIT(27)

/* The index row of the key. Two rows are equal if their sequence numbers are. */
#define VERSION(row) ((row) & 3)
#define EXISTS 4
#define CODED 8
#define DISPUTED 16
#define IS(row, flag) (((row) & (flag)) != 0)

#define PRIMARY 0
#define PEER 1

/* The monitors. A cold start loses the commits after `confirmed_record`. */
int record = FIRST_TABLE;
int confirmed_record = FIRST_TABLE;
byte activation;

inline confirm_record() { confirmed_record = (COLD_STARTS > 0 -> record : confirmed_record) }

/* The R = 2 members of an activation. Those of an ended one still answer, from their last state. */
typedef Members {
  /* Its version is also the watermark. */
  byte committed_row;
  byte rows[2];
  bool lacks_history[2];
  /* The row that a submitted locator replaces. */
  byte pending_row
};
Members members[ACTIVATIONS];
#define LATEST_ROW members[activation].committed_row
/* The table with which the current peer reads while the monitors are unreachable. */
int peer_table = FIRST_TABLE;

/* For each version and slot, sets of stores. A damaged shard has a valid record checksum. */
#define SHARD(version, slot) (((version) - 1) * SLOTS + (slot))
byte intact[WRITES * SLOTS];
byte damaged[WRITES * SLOTS];
byte unsynced[WRITES * SLOTS];
#define LISTING(shard) (intact[shard] | damaged[shard])
/* Stores whose slot 0 has other content as version 1, from before a rebuild with data loss. */
byte foreign;
#define IS_FOREIGN(store, shard) ((shard) == 0 && HAS(foreign, store))
/* The highest table version in a request to each store since it started. */
byte fences[STORES];

/* A store that has read a table that allows it to drop its set of `drop_slot`. */
byte drop_store, drop_slot, drop_table_version;
bool has_drop;

/* One request whose sender has timed out. It is delivered at any time, and any number of times. */
mtype = { WRITE_REQUEST, ERASE_REQUEST, SWAP_REQUEST };
typedef Request {
  mtype type;
  /* `subject` is a shard or a slot, and `origin` an activation. */
  byte receiver, subject, base_version, origin;
  /* Of a write: its bytes are wrong. Of an erase: it names the foreign content. */
  bool flag
};
Request delayed;

byte write_count, move_count, delay_count, disk_fault_count, index_fault_count, restart_count;
byte cold_start_count, dispute_count, other_change_count, gap_count;
hidden byte loop_shard, loop_slot, stores, next_row;

/* ---- Invariants ---- */

#define DURABLE(slot) \
  (intact[SHARD(VERSION(LATEST_ROW), slot)] & ~unsynced[SHARD(VERSION(LATEST_ROW), slot)])
#define IS_FOUND(table, slot, lost) ((DURABLE(slot) & HOLDERS(table, slot) & ~(lost)) != 0)
#define IS_READABLE(table, lost) \
  (IS_FOUND(table, 0, lost) + IS_FOUND(table, 1, lost) + IS_FOUND(table, 2, lost) >= DATA_SLOTS)
#define SURVIVES_A_RACK(table)                                    \
  (IS_READABLE(table, RACK(0)) && IS_READABLE(table, RACK(1)) && \
   IS_READABLE(table, RACK(2)) && IS_READABLE(table, RACK(3)))
#define IS_FLAG_TRUE(slot) (!IS_COMPLETE(record, slot) || IS_FOUND(record, slot, 0))

inline check_locator() {
  assert(IS_READABLE(record, 0) && IS_READABLE(peer_table, 0));
  assert(disk_fault_count > 0 || gap_count > 0 || SURVIVES_A_RACK(record));
  assert(disk_fault_count > 0 || gap_count > 0 || SURVIVES_A_RACK(peer_table));
  assert(disk_fault_count > 0 || IS_FLAG_TRUE(0) && IS_FLAG_TRUE(1) && IS_FLAG_TRUE(2))
}

/* ---- Holders ---- */

inline raise_fence(store, table_version) {
#ifndef WITHOUT_DROP_FENCE
  fences[store] = MAX(fences[store], table_version)
#else
  skip
#endif
}

inline remove_shard(store, shard) {
  intact[shard] = intact[shard] & ~BIT(store);
  damaged[shard] = damaged[shard] & ~BIT(store);
  unsynced[shard] = unsynced[shard] & ~BIT(store);
  foreign = ((shard) == 0 -> foreign & ~BIT(store) : foreign)
}

inline sync_shard(store, shard) { unsynced[shard] = unsynced[shard] & ~BIT(store) }

inline append_shard(store, shard, table_version, is_damaged) {
  raise_fence(store, table_version);
#ifdef WITHOUT_ROW_PER_VERSION
  remove_shard(store, (shard + SLOTS) % (2 * SLOTS));
#endif
  if
  :: !IS_FOREIGN(store, shard) && !HAS(LISTING(shard), store) ->
    intact[shard] = intact[shard] | (!is_damaged) << store;
    damaged[shard] = damaged[shard] | is_damaged << store;
    unsynced[shard] = unsynced[shard] | BIT(store)
  :: else
  fi
}

inline erase_shard(store, shard, names_foreign) {
  if
#ifndef WITHOUT_HASH_IN_ERASE
  :: names_foreign != IS_FOREIGN(store, shard)
#endif
  :: else -> remove_shard(store, shard)
  fi
}

inline cancel_drop() { has_drop = false; drop_store = 0; drop_slot = 0; drop_table_version = 0 }

inline plan_drop(table, store, slot) {
  if
  :: !HAS(HOLDERS(table, slot), store) && IS_VERIFIED(table, slot) ->
    has_drop = true;
    drop_store = store;
    drop_slot = slot;
    drop_table_version = TABLE_VERSION(table)
  :: else
  fi
}

#define HAS_SET(store, slot) HAS(LISTING(slot) | LISTING(SHARD(WRITES, slot)), store)

/* The steps that concern one slot on one store. */
proctype run_shard_set(byte store, slot) {
end:
  do
  /* The monitors make the store the slot's current holder, whatever the primary is doing. */
  :: d_step {
      slot < MOVING_SLOTS && move_count < MOVES && CURRENT(record, slot) != store ->
      stores = 0;
      for (loop_slot : 0 .. SLOTS - 1) {
        if
        :: loop_slot != slot ->
#ifndef WITHOUT_ONE_SLOT_PER_HOST
          stores = stores | HOLDERS(record, loop_slot) & BIT(store);
#endif
#if defined(WITHOUT_FORMER_HOLDERS_IN_RACK_LIMIT)
          stores = stores | BIT(CURRENT(record, loop_slot)) & RACK(store);
#elif !defined(WITHOUT_RACK_LIMIT)
          stores = stores | HOLDERS(record, loop_slot) & RACK(store) & ~BIT(store);
#endif
          stores = stores | BIT(CURRENT(record, loop_slot)) & BIT(store)
        :: else
        fi
      }
      if
      :: stores == 0 ->
        move_count++;
        SET_ENTRY(slot, ENTRY(HOLDERS(record, slot) | BIT(store), store, IS_COMPLETE(record, slot)))
      :: else
      fi
    }
  /* The store asks the leader whether it is released. */
  :: d_step {
      !has_drop && HAS_SET(store, slot) && !HAS(HOLDERS(record, slot), store) ->
#ifndef WITHOUT_CONFIRMED_RELEASE
      confirm_record();
#endif
      plan_drop(record, store, slot)
    }
#ifdef WITHOUT_FRESH_TABLE
  :: d_step { !has_drop && HAS_SET(store, slot) -> plan_drop(FIRST_TABLE, store, slot) }
#endif
  :: d_step {
      has_drop && drop_store == store && drop_slot == slot ->
      if
      :: drop_table_version > fences[store] ->
        remove_shard(store, slot);
        remove_shard(store, SHARD(WRITES, slot))
      :: else
      fi;
      cancel_drop()
    }
  /* A power loss. */
  :: d_step {
      restart_count < RESTARTS && HAS_SET(store, slot) ->
      restart_count++;
      fences[store] = 0;
      for (loop_shard : 0 .. WRITES * SLOTS - 1) {
        if
        :: HAS(unsynced[loop_shard], store) -> remove_shard(store, loop_shard)
        :: else
        fi
      }
      if
      :: drop_store == store -> cancel_drop()
      :: else
      fi
    }
  /* The rack's disks are emptied, or this one returns to when it had only version 1. */
  :: atomic {
      disk_fault_count < DISK_FAULTS && HAS(HOLDERS(record, slot), store) ->
      d_step {
        disk_fault_count++;
        for (loop_shard : 0 .. WRITES * SLOTS - 1) {
          intact[loop_shard] = intact[loop_shard] & ~RACK(store);
          unsynced[loop_shard] = unsynced[loop_shard] & ~RACK(store)
        }
      }
      if
      :: write_count == 2 -> intact[slot] = intact[slot] | BIT(store)
      :: true
      fi
    }
  :: d_step {
      disk_fault_count < DISK_FAULTS && write_count > 0 &&
      HAS(intact[SHARD(write_count, slot)], store) ->
      disk_fault_count++;
      intact[SHARD(write_count, slot)] = intact[SHARD(write_count, slot)] & ~BIT(store);
      damaged[SHARD(write_count, slot)] = BIT(store)
    }
  od
}

/* ---- The primary's shard task ---- */

#define OWN members[own]
#define HOLDER CURRENT(table, slot)

/* Marks the current holder of `slot` as verified, and releases the others. */
inline swap_verified(sender, table_version, slot) {
  if
  ::
#ifndef WITHOUT_ACTIVATION_IN_SWAP
    sender == activation &&
#endif
#ifndef WITHOUT_VERSION_IN_SWAP
    table_version == TABLE_VERSION(record) &&
#endif
    !IS_VERIFIED(record, slot) ->
    SET_ENTRY(slot, ENTRY(BIT(CURRENT(record, slot)), CURRENT(record, slot), 1))
  :: else
  fi
}

inline delay_request(request_type, request_store, request_shard, request_flag) {
  delay_count++;
  delayed.type = request_type;
  delayed.receiver = request_store;
  delayed.subject = request_shard;
  delayed.flag = request_flag;
  delayed.base_version = TABLE_VERSION(table);
  delayed.origin = own
}

inline read_table() {
#ifndef WITHOUT_CONFIRMED_TABLE
  confirm_record();
#endif
  table = record
}

inline send_table_to_peer() {
  peer_table =
      (own == activation && TABLE_VERSION(table) > TABLE_VERSION(peer_table) -> table : peer_table)
}

inline end_job() { step = IDLE; row = 0; slot = 0; shard = 0; acknowledged = 0; flag = false }

/* The holder of `slot` stores and acknowledges `shard`. */
inline write_shard() {
#ifdef WITHOUT_SYNC_OF_DUPLICATE
  if
  :: !HAS(LISTING(shard), HOLDER) ->
    append_shard(HOLDER, shard, TABLE_VERSION(table), flag);
    sync_shard(HOLDER, shard)
  :: else
  fi;
#else
  append_shard(HOLDER, shard, TABLE_VERSION(table), flag);
  sync_shard(HOLDER, shard);
#endif
#ifdef WITHOUT_HASH_IN_ACKNOWLEDGEMENT
  acknowledged = acknowledged | BIT(slot)
#else
  acknowledged = acknowledged | (!IS_FOREIGN(HOLDER, shard)) << slot
#endif
}

/* The slots in which a holder has `version` among `shards`. */
#define LIST_SLOTS(shards, version)                                   \
  ((shards[SHARD(version, 0)] & HOLDERS(table, 0)) != 0 -> 1 : 0) |   \
  ((shards[SHARD(version, 1)] & HOLDERS(table, 1)) != 0 -> 2 : 0) |   \
  ((shards[SHARD(version, 2)] & HOLDERS(table, 2)) != 0 -> 4 : 0)
#define CAN_REBUILD(slots) (HAS(slots, slot) || COUNT(slots) >= DATA_SLOTS)
#define INTACT_SLOTS (LIST_SLOTS(intact, VERSION(row)))
#define DAMAGED_SLOTS (LIST_SLOTS(damaged, VERSION(row)))

/* A member that has a row of the key has every write since, and needs no earlier history. */
#ifdef WITHOUT_HISTORY_IN_VOTE
#define CAN_VOTE(member) true
#else
#define CAN_VOTE(member) (!OWN.lacks_history[member] || OWN.rows[member] != 0)
#endif
#ifdef WITHOUT_HISTORY_IN_VERIFICATION
#define CAN_VERIFY(member) true
#else
#define CAN_VERIFY(member) (!OWN.lacks_history[member])
#endif
#define SHARD_VERSION (shard / SLOTS + 1)
#ifdef WITHOUT_WATERMARK_IN_VOTE
#define IS_COVERED true
#else
#define IS_COVERED (VERSION(OWN.committed_row) >= SHARD_VERSION)
#endif
/* A vote by scan knows only the shard's version, so a wrong index counts an earlier row too. */
#ifdef WITHOUT_KEEPING_CURRENT_VERSION
#define IS_REPLACED(row) (!IS(row, CODED) || VERSION(row) != SHARD_VERSION)
#else
#define IS_REPLACED(row) (!IS(row, EXISTS) || VERSION(row) != SHARD_VERSION)
#endif
/* `flag` is set for the foreign shard, whose hash differs from that of any locator. */
#define VOTES_GARBAGE(member)         \
  (CAN_VOTE(member) && IS_COVERED && \
   (IS_REPLACED(OWN.rows[member]) || flag && IS(OWN.rows[member], CODED)))

mtype = {
  IDLE, ENCODE_VOTE, ENCODE_WRITE, ENCODE_SUBMIT, VERIFY_PEER, VERIFY_HOLDER, VERIFY_SWAP,
  VERIFY_RESOLVE, REPAIR_READ, REPAIR_WRITE, COLLECT_OWN_VOTE, COLLECT_PEER_VOTE, COLLECT_ERASE
};

inline select_slot() {
  if
  :: slot = 0
  :: slot = 1
  :: slot = 2
  fi
}

/* It runs one job at a time, and continues after its activation has ended. */
proctype run_shard_task(byte own; int table) {
  mtype step = IDLE;
  byte row, slot, shard, acknowledged;
  bool flag;
end:
  do
  :: d_step { step == IDLE && table != record -> read_table() }
  /* A refusal or a timeout. */
  :: d_step { step != IDLE && step != VERIFY_RESOLVE -> end_job() }

  /* Encoding. */
  :: d_step {
      step == IDLE && OWN.pending_row == 0 && CAN_VOTE(PRIMARY) &&
#ifndef WITHOUT_SKIPPING_DISPUTED
      !IS(OWN.rows[PRIMARY], DISPUTED) &&
#endif
      IS(OWN.rows[PRIMARY], EXISTS) && !IS(OWN.rows[PRIMARY], CODED) ->
      row = OWN.rows[PRIMARY];
      step = ENCODE_VOTE
    }
  :: d_step {
#ifndef WITHOUT_VOTE_BEFORE_ENCODING
      CAN_VOTE(PEER) && OWN.rows[PEER] == row &&
#endif
      step == ENCODE_VOTE ->
#ifndef WITHOUT_TABLE_BEFORE_LOCATOR
      send_table_to_peer();
#endif
      shard = SHARD(VERSION(row), 0);
      step = ENCODE_WRITE
    }
  :: atomic {
      step == ENCODE_WRITE ->
      if
      :: d_step { write_shard() }
      :: d_step { delay_count < DELAYS -> delay_request(WRITE_REQUEST, HOLDER, shard, false) }
      :: true
      fi;
      slot++;
      shard++;
      step = (slot == SLOTS -> ENCODE_SUBMIT : ENCODE_WRITE)
    }
  :: d_step {
      step == ENCODE_SUBMIT && COUNT(acknowledged) == DATA_SLOTS && gap_count < GAPS &&
      own == activation && TABLE_VERSION(table) == TABLE_VERSION(record) ->
      gap_count++;
      slot = (HAS(acknowledged, 0) -> (HAS(acknowledged, 1) -> 2 : 1) : 0);
#ifndef WITHOUT_RECORDING_GAP
      SET_ENTRY(slot, ENTRY(HOLDERS(record, slot), CURRENT(record, slot), 0));
#endif
      read_table()
    }
#if defined(WITHOUT_EVERY_ACKNOWLEDGEMENT)
#define MAY_OMIT(slot) true
#elif defined(WITHOUT_RECORDING_GAP)
#define MAY_OMIT(slot) (gap_count > 0)
#else
#define MAY_OMIT(slot) (!IS_COMPLETE(table, slot))
#endif
  :: d_step {
      step == ENCODE_SUBMIT && COUNT(acknowledged) >= DATA_SLOTS &&
      (HAS(acknowledged, 0) || MAY_OMIT(0)) && (HAS(acknowledged, 1) || MAY_OMIT(1)) &&
      (HAS(acknowledged, 2) || MAY_OMIT(2)) ->
      /* The task need not wait for the commit, because the wait can time out. */
      OWN.pending_row = (own == activation -> row : 0);
      end_job()
    }

  /* Verification and release. */
  :: atomic {
#ifndef WITHOUT_NO_PENDING_LOCATOR
      OWN.pending_row == 0 &&
#endif
      step == IDLE && CAN_VERIFY(PRIMARY) ->
      select_slot();
      if
      :: !IS_VERIFIED(table, slot) -> row = OWN.rows[PRIMARY]; step = VERIFY_PEER
      :: else -> slot = 0
      fi
    }
  :: d_step {
#ifndef WITHOUT_PEER_IN_VERIFICATION
      CAN_VERIFY(PEER) && OWN.rows[PEER] == row &&
#endif
      step == VERIFY_PEER ->
#ifndef WITHOUT_TABLE_BEFORE_RELEASE
      send_table_to_peer();
#endif
      shard = (IS(row, CODED) -> SHARD(VERSION(row), slot) : 0);
      step = VERIFY_HOLDER
    }
  /* The holder's digest, less the shards that are named as garbage, equals the members'. */
  :: d_step {
      step == VERIFY_HOLDER && (!IS(row, CODED) || HAS(LISTING(shard), HOLDER)
#if defined(WITHOUT_HASH_IN_DIGEST)
                                || IS_FOREIGN(HOLDER, shard)
#elif defined(WITHOUT_DIGEST_MATCH)
                                || true
#endif
                               ) ->
      raise_fence(HOLDER, TABLE_VERSION(table));
#ifndef WITHOUT_SYNC_BEFORE_DIGEST
      sync_shard(HOLDER, shard);
#endif
      row = 0;
      shard = 0;
      step = VERIFY_SWAP
    }
  /* The task repeats the swap until a confirmed table shows that no copy of it can still apply. */
  :: d_step {
      step == VERIFY_SWAP || step == VERIFY_RESOLVE ->
      swap_verified(own, TABLE_VERSION(table), slot);
      step = VERIFY_RESOLVE
    }
  :: d_step {
      step == VERIFY_SWAP && delay_count < DELAYS ->
      delay_request(SWAP_REQUEST, 0, slot, false);
      step = VERIFY_RESOLVE
    }
  :: d_step {
#ifndef WITHOUT_RESOLVING_SWAP
      TABLE_VERSION(record) > TABLE_VERSION(table) &&
#endif
      step == VERIFY_RESOLVE ->
      read_table();
      end_job()
    }

  /* Repair: a copy from a former holder, or a reconstruction. It needs no vote. */
  :: atomic {
      step == IDLE && IS(OWN.rows[PRIMARY], CODED) ->
      select_slot();
      row = OWN.rows[PRIMARY];
      shard = SHARD(VERSION(row), slot);
      if
      :: !HAS(LISTING(shard), HOLDER) -> step = REPAIR_READ
      :: else -> end_job()
      fi
    }
  :: d_step { step == REPAIR_READ && CAN_REBUILD(INTACT_SLOTS) -> row = 0; step = REPAIR_WRITE }
#ifdef WITHOUT_HASH_IN_REPAIR
  :: d_step {
      step == REPAIR_READ && DAMAGED_SLOTS != 0 && CAN_REBUILD(INTACT_SLOTS | DAMAGED_SLOTS) ->
      flag = true;
      step = REPAIR_WRITE
    }
#endif
  :: d_step { step == REPAIR_WRITE -> write_shard(); end_job() }
  :: d_step {
      step == REPAIR_WRITE && delay_count < DELAYS ->
      delay_request(WRITE_REQUEST, HOLDER, shard, flag);
      end_job()
    }

  /* Collection of a shard that a holder lists. */
  :: atomic {
      step == IDLE ->
      select_slot();
      if
      :: shard = slot
      :: shard = SHARD(WRITES, slot)
      fi;
      flag = IS_FOREIGN(HOLDER, shard);
      if
      :: slot < MOVING_SLOTS && (flag || HAS(LISTING(shard), HOLDER)) -> step = COLLECT_OWN_VOTE
      :: else -> end_job()
      fi
    }
  :: d_step { step == COLLECT_OWN_VOTE && VOTES_GARBAGE(PRIMARY) -> step = COLLECT_PEER_VOTE }
  :: d_step {
#ifndef WITHOUT_PEER_IN_VOTE
      VOTES_GARBAGE(PEER) &&
#endif
      step == COLLECT_PEER_VOTE -> step = COLLECT_ERASE
    }
  :: d_step { step == COLLECT_ERASE -> erase_shard(HOLDER, shard, flag); end_job() }
  :: d_step {
      step == COLLECT_ERASE && delay_count < DELAYS ->
      delay_request(ERASE_REQUEST, HOLDER, shard, flag);
      end_job()
    }
  od
}

/* ---- One read by the peer ---- */

proctype read_key() {
  int table;
  byte row, slot, store, received;
  bool is_wrong;
end:
  d_step { IS(LATEST_ROW, CODED) -> row = LATEST_ROW; table = peer_table; store = STORES }
  do
  :: d_step {
      slot < SLOTS ->
      do
      :: store--; if :: store == 0 || HAS(HOLDERS(table, slot), store) -> break :: else fi
      od;
      stores = BIT(store) & HOLDERS(table, slot);
#ifdef WITHOUT_HASH_IN_READ
      is_wrong = is_wrong || (damaged[SHARD(VERSION(row), slot)] & stores) != 0;
#endif
      received = received | ((intact[SHARD(VERSION(row), slot)] & stores) != 0) << slot;
      slot = slot + (store == 0);
      store = (store == 0 -> STORES : store)
    }
  :: d_step {
      slot == SLOTS ->
      assert(!is_wrong);
      /* With too few shards, the read starts again if the key or the table has changed. */
      assert(COUNT(received) >= DATA_SLOTS
#ifndef WITHOUT_READING_KEY_AGAIN
             || VERSION(row) != VERSION(LATEST_ROW)
#endif
#ifndef WITHOUT_READING_TABLE_AGAIN
             || TABLE_VERSION(table) != TABLE_VERSION(record)
#endif
      );
      table = 0; row = 0; slot = 0; store = 0; received = 0
    }
    break
  od
}

/* ---- The pg's log, the monitors and the network ---- */

#define CURRENT_MEMBERS members[activation]

inline commit_row(new_row) {
  next_row = new_row;
  CURRENT_MEMBERS.committed_row = next_row;
  CURRENT_MEMBERS.rows[PRIMARY] = next_row;
  CURRENT_MEMBERS.rows[PEER] = next_row
}

/* The row that an index has if it has missed the last client write. */
#define OUTDATED_ROW (write_count == 2 -> 1 | EXISTS : 0)

init {
  byte store, slot;
  atomic {
    for (store : 0 .. STORES - 1) {
      for (slot : 0 .. SLOTS - 1) {
        if
        :: slot < MOVING_SLOTS || slot == store -> run run_shard_set(store, slot)
        :: else
        fi
      }
    }
#ifdef WITH_FOREIGN_SHARD
    if
    :: foreign = BIT(0)
    :: foreign = BIT(3)
    fi;
#endif
#ifdef WITH_READ
    run read_key();
#endif
    run run_shard_task(0, record)
  }
end:
  do
  :: d_step { IS(LATEST_ROW, CODED) -> check_locator() }

  :: d_step { write_count < WRITES -> write_count++; commit_row(write_count | EXISTS) }
  :: d_step { write_count == 1 && WRITES > 1 -> write_count++; commit_row(write_count) }
  :: d_step {
      dispute_count < DISPUTES && IS(LATEST_ROW, EXISTS) ->
      dispute_count++;
      commit_row(LATEST_ROW | DISPUTED)
    }
  /* A locator commits, in its activation or in the tail that the next one adopts. */
  :: d_step {
      CURRENT_MEMBERS.pending_row != 0 ->
      if
#if defined(WITHOUT_CONDITION)
      :: true ->
#elif defined(WITHOUT_SEQUENCE_IN_CONDITION)
      :: VERSION(CURRENT_MEMBERS.rows[PRIMARY]) == VERSION(CURRENT_MEMBERS.pending_row) ->
#else
      :: CURRENT_MEMBERS.rows[PRIMARY] == CURRENT_MEMBERS.pending_row ->
#endif
        assert(VERSION(CURRENT_MEMBERS.pending_row) == write_count && !IS(LATEST_ROW, DISPUTED));
        commit_row(CURRENT_MEMBERS.pending_row | CODED)
      :: else
      fi;
      CURRENT_MEMBERS.pending_row = 0
    }
#ifdef WITHOUT_LOCATOR_IN_OWN_ACTIVATION
  :: d_step {
      activation > 0 && members[0].pending_row != 0 && CURRENT_MEMBERS.pending_row == 0 ->
      CURRENT_MEMBERS.pending_row = members[0].pending_row;
      members[0].pending_row = 0
    }
#endif

  /* Peering. Its commit is confirmed. Each new member may lack the history. */
  :: atomic {
      activation + 1 < ACTIVATIONS ->
      d_step {
#ifndef WITHOUT_LOCATOR_IN_OWN_ACTIVATION
        CURRENT_MEMBERS.pending_row = 0;
#endif
        activation++;
        commit_row(members[activation - 1].committed_row);
        confirm_record();
        peer_table = record
      }
      if
      :: true
      :: index_fault_count < INDEX_FAULTS ->
        index_fault_count++;
        CURRENT_MEMBERS.rows[PRIMARY] = OUTDATED_ROW
      :: CURRENT_MEMBERS.lacks_history[PRIMARY] = true;
        CURRENT_MEMBERS.lacks_history[PEER] = true;
        CURRENT_MEMBERS.rows[PRIMARY] = 0;
        CURRENT_MEMBERS.rows[PEER] = 0
      fi;
      run run_shard_task(activation, record)
    }
  /* Recovery, or the reconciliation of a wrong index. */
  :: d_step {
      CURRENT_MEMBERS.lacks_history[PRIMARY] = false;
      CURRENT_MEMBERS.rows[PRIMARY] = LATEST_ROW
    }
  :: d_step {
      CURRENT_MEMBERS.lacks_history[PEER] = false;
      CURRENT_MEMBERS.rows[PEER] = LATEST_ROW
    }

  :: d_step {
      other_change_count < OTHER_CHANGES ->
      other_change_count++;
      record = record + BIT(27)
    }
  :: d_step {
      cold_start_count < COLD_STARTS && record != confirmed_record ->
      cold_start_count++;
      record = confirmed_record
    }

  :: d_step {
      delayed.type == WRITE_REQUEST ->
      append_shard(delayed.receiver, delayed.subject, delayed.base_version, delayed.flag)
    }
  :: d_step { delayed.type == WRITE_REQUEST -> sync_shard(delayed.receiver, delayed.subject) }
  :: d_step {
      delayed.type == ERASE_REQUEST -> erase_shard(delayed.receiver, delayed.subject, delayed.flag)
    }
  :: d_step {
      delayed.type == SWAP_REQUEST ->
      swap_verified(delayed.origin, delayed.base_version, delayed.subject)
    }
  od
}
