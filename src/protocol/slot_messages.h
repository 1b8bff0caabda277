#pragma once

// Messages about slot tables, between the monitor leader and storage nodes. Feature level 5. Every
// table in a reply is confirmed against cold starts, and at least as new as any that was committed
// when the request arrived.

#include "protocol/slot_table.h"
#include "runtime/transport.h"

namespace reckon {

// For the leader. Fails with OutcomeUnknown while a table cannot be confirmed.
struct ReadSlotTablesRequest {
  static constexpr MessageType kType{330};
  static constexpr size_t kMaxPgCount = 512;
  // Omits a pg that has no table, or whose table has the known version. A pg has none until shortly
  // after its pool has PoolInfo::coding, and none once it has split or the pool is deleted.
  using Reply = std::map<PgId, SlotTable>;

  // The version of each pg's table that the sender has, or 0. The keys are not shard sets.
  std::map<PgId, uint64_t> known_versions;

  bool is_valid() const { return known_versions.size() <= kMaxPgCount; }
};

// For the leader, from a pg's primary. The reply is a table with a version above
// `update.base_version`, whether or not the swap happened, so the request can be repeated. After
// the errors of apply_slot_update() and PoolNotFound, no copy of the request can take effect. After
// any other error it still can. NotFound means that the pg has split, before or after the update.
struct UpdateSlotTableRequest {
  static constexpr MessageType kType{331};
  using Reply = SlotTable;

  PgId pg;
  SlotUpdate update;
};

// From the leader, once new tables are confirmed: to the members of each pg's writable activation,
// and to the holders that were released. It is repeated until the node's process has answered. A
// process that starts, or begins an activation, reads its tables without a notification.
struct NotifySlotChangesRequest {
  static constexpr MessageType kType{332};
  struct Reply {};

  // The version of each table that has changed.
  std::map<PgId, uint64_t> versions;
  // The leader is new, and any table may have changed. The node reads all that it uses, with their
  // known versions.
  bool may_omit_changes = false;
};

struct SlotSurvey {
  // Of the table that `intact_slots` refers to.
  uint64_t table_version = 0;
  // The slots whose current holder had every shard, none of them corrupt, when the primary last
  // compared digests with it. That was with the holder's current process.
  std::set<SlotIndex> intact_slots;
};

// To the primary of `pgs`: from the leader before a node is stopped or given up, and from a node
// before it deletes its quarantine. The primary answers from memory.
struct SurveySlotsRequest {
  static constexpr MessageType kType{333};
  // Omits the pgs of which the node is not the active primary.
  using Reply = std::map<PgId, SlotSurvey>;

  std::vector<PgId> pgs;
};

}  // namespace reckon
