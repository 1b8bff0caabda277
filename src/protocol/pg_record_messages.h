#pragma once

// Requests from storage nodes to the monitor leader about pg records. Each fails with PoolNotFound
// if the pool is not in the map, and with NotFound if only the pg is not, as after its split.

#include "protocol/pg_record.h"
#include "runtime/transport.h"

namespace reckon {

// Returns a committed record. It may be stale, so the leader needs no quorum round.
struct ReadPgRecordRequest {
  static constexpr MessageType kType{350};
  using Reply = PgRecord;

  PgId pg;
};

// Starts `activation` by compare-and-swap. The reply is the committed record, whether or not the
// swap happened, so the request can be repeated. The swap happens only if:
//   - the record's latest activation is `expected_activation`, and `activation.id` is higher;
//   - the purge floor is `expected_purge_floor`, under which the members staged;
//   - `activation.members` is the replica set under the current map, with its store and boot ids;
//   - `replica_count` is R under that map, because the members staged for that count;
//   - for each member of the record's activations that is not in `sealed_members`, every lease that
//     names an epoch below the one current when this request arrived has expired.
// With fewer than R members the activation is read-only, and only `PgRecord::read_only` changes.
// Otherwise, in this order:
//   - each old member's holder gains the old activation's range and its end, `start_after`;
//   - each new member's holder is created or replaced, with its ranges from `member_ranges`;
//   - `read_only` is cleared, and holders are released as for UpdateHolderRequest;
//   - the compared floor falls to the purge floor, because the new members were not compared.
struct ActivatePgRequest {
  static constexpr size_t kVersion1FieldCount = 6;
  static constexpr MessageType kType{351};
  using Reply = PgRecord;

  PgId pg;
  ActivationId expected_activation;
  Activation activation;
  // The durable claims of each of `activation.members`, including the staged tail.
  std::vector<RangeSet> member_ranges;
  std::vector<Member> sealed_members;
  Sequence expected_purge_floor = 0;
  // Feature level 5. With 0, the swap happens only while the pool's replica count is not changing.
  uint32_t replica_count = 0;

  bool is_valid() const {
    return !activation.members.empty() && member_ranges.size() == activation.members.size();
  }
};

// Adds `ranges`, which are durable, to the holder `store_id`. Has no effect unless `activation` is
// the writable activation and the store is one of its members. Then:
//   - each holder that is not a member is released if every member holds the whole history up to
//     its `last_activation_end`;
//   - the compared floor rises to `compared_through`;
//   - if only the members remain, the purge floor rises to the end of the longest prefix that is
//     listed in the `ranges` of each, but not above the compared floor.
struct UpdateHolderRequest {
  static constexpr size_t kVersion1FieldCount = 4;
  static constexpr MessageType kType{352};
  using Reply = PgRecord;

  PgId pg;
  ActivationId activation;
  StoreId store_id;
  RangeSet ranges;
  // From the primary, at feature level 3: a watermark at which all members had equal digests.
  Sequence compared_through = 0;
};

}  // namespace reckon
