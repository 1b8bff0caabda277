#pragma once

// Messages between the storage nodes of one pg. A request that names an activation fails with
// Sealed if the receiver will never again serve that activation.

#include <algorithm>

#include "protocol/object.h"
#include "protocol/seal_quorum.h"
#include "runtime/transport.h"

namespace reckon {

// Returns whether `entries` have the sequence numbers `after` + 1 and up.
inline bool are_entries_consecutive(const std::vector<LogEntry>& entries, Sequence after) {
  return std::ranges::all_of(
      entries, [&](const LogEntry& entry) { return entry.get_sequence() == ++after; });
}

// Committed facts about a pg. A store applies them before it answers from its copy, which resolves
// its pending entries and its purge floor.
struct PgView {
  PgId pg;
  PgRecord record;
  // A commit watermark of `record.writable`.
  Sequence committed = 0;
};

// Replication.

struct AppendReply {
  // The member's log is durable up to here.
  Sequence durable_end = 0;
  bool is_store_full = false;
};

// From the primary to a member, which skips entries that it has and entries after a gap.
struct AppendRequest {
  static constexpr MessageType kType{200};
  using Reply = AppendReply;

  PgId pg;
  ActivationId activation;
  // Starts the activation. Sent until the member has replied once.
  std::optional<PgRecord> record;
  Sequence committed = 0;
  std::vector<LogEntry> entries;
  // The primary's checksums of the data of the first entries. A member computes those that are
  // missing or empty.
  std::vector<std::string> block_checksums;
};

// From an idle primary to a member.
struct CommitNotice {
  static constexpr MessageType kType{201};

  PgId pg;
  ActivationId activation;
  Sequence committed = 0;
};

struct ConfirmReply {
  Sequence committed = 0;
};

// Succeeds only if the receiver is active in `activation`.
struct ConfirmRequest {
  static constexpr MessageType kType{202};
  using Reply = ConfirmReply;

  PgId pg;
  ActivationId activation;
  // From a member without a lease to its primary, which must then also verify that `activation` is
  // still current, as it does for its own reads.
  bool needs_verification = false;
};

// Peering.

// From a member that is not active to its primary.
struct SealedNotice {
  static constexpr MessageType kType{210};

  PgId pg;
  // The member refuses every activation up to this one.
  ActivationId sealed_through;
  // A request waits at the member, so the primary must not delay peering.
  bool is_urgent = false;
};

struct SealReply {
  SealResponse response;
  // Set only if `response.has_state`.
  Sequence committed = 0;
  std::vector<LogEntry> pending;
  // Feature level 4: no request in the log has a later creation time.
  std::optional<ClusterTime> max_request_time;

  Sequence get_end() const { return committed + pending.size(); }
  bool is_valid() const { return are_entries_consecutive(pending, committed); }
};

// Ends the activations in `record` on the receiver, and asks for its state in the writable one.
struct SealRequest {
  static constexpr MessageType kType{211};
  using Reply = SealReply;

  PgId pg;
  NodeId sender;
  MapStamp map_stamp;
  PgRecord record;
};

struct StageReply {
  // The member's durable claims, including the staged tail.
  RangeSet ranges;
};

struct FetchRequestRowsReply {
  std::vector<RequestRow> rows;
  bool has_more = false;
  // Rows created before this time may be missing.
  ClusterTime request_floor;
  // So may the rows of these sequence numbers.
  RangeSet missing_sequences;
};

// The reply to a FetchRequestRowsRequest with `after`.
struct RequestRowsPage {
  Sequence after = 0;
  FetchRequestRowsReply reply;
};

// Makes the receiver a member of `activation`, should that become the successor of `record`.
struct StageRequest {
  static constexpr MessageType kType{212};
  using Reply = StageReply;

  PgId pg;
  NodeId sender;
  MapStamp map_stamp;
  PgRecord record;
  Activation activation;
  // The highest watermark among the seal replies, and the entries above it in the longest log.
  Sequence committed = 0;
  std::vector<LogEntry> tail;
  // The node with the longest log, which supplies the request table.
  NodeId log_source;
  // Feature level 3: spares the receiver its first fetch, if it has every row up to `after`.
  std::optional<RequestRowsPage> request_rows;
  // From the seal reply of `log_source`. It lets the receiver fetch the rows after the activation
  // has started.
  std::optional<ClusterTime> max_request_time;

  bool is_valid() const { return are_entries_consecutive(tail, committed); }
};

// To the other members: from the primary of a read-only activation once it has started, and from a
// member that has learned of a higher purge floor.
struct RecordNotice {
  static constexpr MessageType kType{214};

  PgId pg;
  PgRecord record;
};

// Asks for the request table's rows in (`after`, `view.committed`].
struct FetchRequestRowsRequest {
  static constexpr MessageType kType{213};
  using Reply = FetchRequestRowsReply;

  PgView view;
  Sequence after = 0;
  // Feature level 4. Otherwise the request fails if the reply would have `missing_sequences`.
  bool allows_missing_rows = false;
  // Feature level 4. Selects only the row of this request.
  std::optional<RequestId> request_id;
};

// Recovery.

struct LookupReply {
  // The ranges that `version` accounts for.
  RangeSet claims;
  Sequence purge_floor = 0;
  // The holder's highest committed version, and its object unless that is corrupt.
  Sequence version = 0;
  std::optional<StoredObject> object;
};

// Asks a holder for its highest committed version of `key`.
struct LookupRequest {
  static constexpr MessageType kType{220};
  using Reply = LookupReply;

  PgView view;
  std::string key;
  ByteRange range;

  bool is_valid() const { return is_valid_key(key); }
};

struct CopyReply {
  // `objects` are the holder's current versions from here to the end of the requested range.
  Sequence after = 0;
  std::vector<StoredObject> objects;
  // A version is omitted if the holder has a later one, which is at most `committed`.
  ActivationId activation;
  Sequence committed = 0;
  Sequence purge_floor = 0;
  // Further current versions in the range, which are corrupt at the holder. They have no data.
  std::vector<StoredObject> corrupt_objects;
  // See Store::list_verified_sequences(). The reply has a version for each of them above `after`.
  RangeSet verified_sequences;
  // No write up to this sequence number has replaced or deleted a version in the reply.
  Sequence claimed_prefix_end = 0;
  // The holder's estimate_replica_bytes(), or 0 from release 0.4.
  uint64_t replica_bytes = 0;

  bool is_valid() const {
    return std::ranges::all_of(corrupt_objects, &ObjectInfo::exists, &StoredObject::info);
  }
};

// Asks a holder for the newest part of `range`: at least one object, and about `max_bytes`.
struct CopyRequest {
  static constexpr MessageType kType{221};
  using Reply = CopyReply;

  PgView view;
  SequenceRange range;
  uint32_t max_bytes = 0;

  bool is_valid() const { return !range.is_empty() && max_bytes <= kMaxFrameBodySize / 2; }
};

}  // namespace reckon
