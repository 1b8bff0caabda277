#pragma once

// Requests from clients to storage nodes.

#include <optional>

#include "common/byte_chain.h"
#include "map/cluster_map.h"
#include "protocol/cached_version.h"
#include "protocol/object.h"
#include "protocol/slow_node.h"
#include "runtime/transport.h"

namespace reckon {

// Starts every reply to a client.
struct ReplyHeader {
  MapStamp map_stamp;
  // Advances the request's map to `map_stamp`. Empty if the request's map was current, or if the
  // node has just sent this client the same update.
  MapUpdate map_update;
  ClusterTime cluster_time;
  // If set, the rest of the reply is empty. These codes mean that this send had no effect:
  //   NotPgOwner      retry under the newer map
  //   Unavailable     the pg is peering, is read-only or lacks a holder; retry after a delay
  //   Overloaded      retry after a delay
  //   RequestExpired  the creation time is not within kRequestLifetime of `cluster_time`
  //   Corrupt         this member cannot read the object; try another
  //   PoolNotFound, AccessDenied, NoSpace, InvalidArgument
  // Sealed means that the activation ended with the mutation pending; retry with the same id.
  std::optional<Error> error;
  // Only for a GetMapRequest: `map_stamp` includes every change that the monitors had committed
  // this long before the reply. Absent if the node knows no such bound.
  std::optional<Duration> max_map_age;
  // How long the request waited in the node's scheduler. With Overloaded, the delay before a retry.
  std::chrono::milliseconds queue_delay{};
  // Sorted by id. Only a preference, from the monitors.
  std::vector<SlowNode> slow_nodes;
  // About how long the node's recent log writes took. Zero if that is negligible.
  std::chrono::milliseconds sync_latency{};
  // How long a read or mutation waited for the activation of its pg, for S3 writes of its key, or
  // for overdue holders of shards.
  std::chrono::milliseconds peering_delay{};
};

template <typename Body>
struct ClientReply {
  ReplyHeader header;
  Body body;
};

// Starts every request from a client.
struct RequestHeader {
  static constexpr size_t kMaxUserNameSize = 256;

  MapStamp map_stamp;
  uint64_t client_id = 0;
  // The client stops waiting this long after it has sent the request. 0 means no limit.
  std::chrono::milliseconds remaining_time{};
  // From a gateway: the access key whose share the request counts toward. It grants no right.
  std::string user_name;
  // From a gateway: the x-amz-request-id of the S3 request. Nodes of 0.4 ignore it.
  uint64_t trace_id = 0;
  // The object to which a chunk, a part or a marker belongs, if the sender chooses to name it.
  // Nodes of 0.4 ignore it.
  std::string object_name;

  bool is_valid() const {
    return user_name.size() <= kMaxUserNameSize && object_name.size() <= kMaxNameSize;
  }
};

// Also sent by a storage node to a peer that has shown a newer epoch.
struct GetMapRequest {
  static constexpr MessageType kType{100};
  using Reply = ReplyHeader;

  MapStamp map_stamp;
  // A storage node needs every epoch; a client takes one merged delta.
  bool needs_every_epoch = false;
};

// Orders the reads that one process has answered.
struct ReadStamp {
  BootId boot_id;
  MonotonicTime time;

  bool is_after(const ReadStamp& other) const {
    return boot_id == other.boot_id && time > other.time;
  }
};

// An absent key has `info.kind` Tombstone.
struct ReadResult {
  ObjectInfo info;
  Bytes metadata;
  Bytes data;
  // These three are set only for ReadRequest::is_for_fence. If `info.sequence` is 0, a tombstone up
  // to `purge_floor` may have been purged.
  Sequence purge_floor = 0;
  // The write `info.get_last_write()`, or else `purge_floor`, began at least this long before the
  // reply.
  Duration min_age{};
  std::optional<ReadStamp> stamp;
  // The object is large, and many reads of this member are for it. Its data should be read from a
  // random member.
  bool is_hot = false;
  // All of ReadRequest::content_range, or nothing. `data` is the manifest in both cases.
  ByteChain content;
  // Only with ReadRequest::accepts_cache_nodes. If it is not 0, the content should be read from one
  // of this many cache nodes, and the `data` of an inline object is omitted.
  uint32_t cache_node_count = 0;

  // Returns whether the content of the requested range must be read from the chunks.
  bool needs_chunk_reads() const { return info.kind == ObjectKind::Manifest && content.empty(); }
  size_t get_data_size() const { return data.size() + content.size(); }
};

// Tells the primary that an S3 write of a key has begun or ended; see pg/write/key_reservations.h.
// Nodes of 0.3 ignore it.
struct WriteIntent {
  static constexpr Duration kMaxRequestAge = 24h;
  static constexpr Duration kReservationTimeout = 500ms;
  // A start time is late by the delay of the read, of which only the round trip is known. Beyond
  // this error it orders nothing. See journal/bugs/S3-4.md.
  static constexpr Duration kMaxStartTimeError = 100ms;

  // Random for each write.
  uint64_t id = 0;
  // The request began at least this long before the read. ReadResult::stamp minus this age is the
  // write's start time.
  Duration request_age{};
  // It is a put or delete that a later unconditional write makes unnecessary.
  bool can_be_overwritten = false;
  // With either of these, only `id` is used.
  bool is_renewal = false;
  bool is_finished = false;

  bool is_valid() const { return request_age >= 0s && request_age <= kMaxRequestAge; }
};

// Served by any member. A stat is a read of zero bytes.
struct ReadRequest {
  static constexpr MessageType kType{101};
  using Reply = ClientReply<ReadResult>;
  static constexpr uint64_t kMaxContentSize = 4 * kMaxInlineSize;

  RequestHeader header;
  PoolId pool;
  std::string key;
  ByteRange range;
  bool is_for_fence = false;
  // Such a read goes to another member only after WriteIntent::kMaxStartTimeError.
  std::optional<WriteIntent> intent;
  // With `is_for_fence`, the member that the client prefers. Nodes ignore it.
  uint8_t member_index = 0;
  // See protocol/reader_lease.h. Nodes of 0.4 ignore it.
  bool renews_reader_lease = false;
  // If the key has a manifest, the member may add this range of the content to its reply, unless
  // that is longer than its `length_limit` or kMaxContentSize. Nodes of 0.4 ignore it.
  std::optional<ByteRange> content_range;
  bool accepts_cache_nodes = false;
  // Feature level 5. Any node serves this version of an inline object, or this chunk, whether or
  // not it is current. So only the reply of a member may have led to the request.
  std::optional<CachedVersion> cached_version;

  bool is_valid() const {
    if (!cached_version) return is_valid_key(key);
    return is_valid_key(key) && !is_for_fence && !content_range &&
           (get_key_space(key) == KeySpace::Object || is_content_chunk_key(key));
  }
};

enum class ConditionKind : uint8_t {
  Absent = 0,
  Present = 1,
  HasVersion = 2,
  // Feature level 3. The key is absent, and has no tombstone after `version`, not even a purged
  // one. A delete with this condition writes a tombstone, so that it fails earlier mutations that
  // have it.
  AbsentSince = 3,
  // Only in a primary's own mutations. The key exists, and its ObjectInfo::sequence equals
  // `version`.
  HasSequence = 4,
};

struct Condition {
  // A stored key in the same pg as the mutated one. Empty means the mutated key itself.
  std::string key;
  ConditionKind kind = ConditionKind::Absent;
  ObjectVersion version{};

  bool is_met(const ObjectInfo& info) const {
    if (kind == ConditionKind::Absent) return !info.exists();
    if (kind == ConditionKind::AbsentSince) {
      return !info.exists() && info.get_version() <= version;
    }
    if (kind == ConditionKind::HasSequence) {
      return info.exists() && info.sequence == get_write_sequence(version);
    }
    return info.exists() && (kind == ConditionKind::Present || info.get_version() == version);
  }

  bool is_valid() const {
    return (key.empty() || is_valid_key(key)) && kind <= ConditionKind::AbsentSince;
  }
};

// Describes the S3 request behind a mutation that a gateway has made conditional on the version of
// its key; see gateway/request/fenced_commit.h. Nodes of 0.3 ignore it.
//
// The gateway's condition is the last. Its kind Absent means AbsentSince, which 0.2 would refuse.
struct WriteFence {
  static constexpr Duration kMaxRequestAge = WriteIntent::kMaxRequestAge;

  // The request began at least this long before the mutation was sent.
  Duration request_age{};
  // The write's start time, if the gateway knows that it is close to the request's arrival.
  std::optional<ReadStamp> read_stamp;
  // The request itself has no condition on the key.
  bool is_unconditional = false;
  // After a conflict, other mutations of the key wait briefly for the sender's next attempt.
  bool reserves_key = false;
  // WriteIntent::id.
  uint64_t intent_id = 0;
  // The gateway's condition also holds for any version with a start time up to `read_stamp`.
  bool overwrites_earlier_writes = false;

  bool is_overwrite() const { return overwrites_earlier_writes && read_stamp; }
  bool is_valid() const { return request_age >= 0s && request_age <= kMaxRequestAge; }
};

// The latest version of a key when a mutation with a WriteFence failed its condition.
struct FenceConflict {
  // These three are as in ObjectInfo. For a tombstone, the third is its `expired_version`.
  Sequence sequence = 0;
  ObjectKind kind = ObjectKind::Tombstone;
  ObjectVersion original_version{};
  // The write ObjectInfo::get_last_write() began at least this long before the reply.
  Duration min_age{};
  // It was written before the pg last peered, so `min_age` may be far too low.
  bool precedes_activation = false;
  // Of a recent put of the key without a condition or a fence, or 0.
  Sequence overwrite_sequence = 0;
  // WriteFence::read_stamp of a recent unconditional write of the key.
  std::optional<ReadStamp> overwrite_stamp;
  // Its start time is no later than the WriteFence::read_stamp of the failed mutation.
  bool precedes_request = false;
};

// A put, or a delete if `object.info.kind` is Tombstone.
struct Mutation {
  static constexpr size_t kMaxConditionCount = 4;
  static constexpr size_t kMaxCompanionCount = 2;
  static constexpr size_t kMaxCompanionDataSize = 4 * kKiB;

  RequestId request_id;
  // The primary sets `info.sequence`, and `info.modified_time` and `info.write_time` if unset.
  StoredObject object;
  // All must hold, atomically with the mutation.
  std::vector<Condition> conditions;
  // Other keys with the same key hash, which change atomically with `object` if that is applied.
  // They get the sequence numbers after it.
  std::vector<StoredObject> companions;
  // Feature level 3. The primary sets `object.info.expiry_time` from it, by its own clock.
  std::optional<Lifetime> lifetime;
  // Not 0 in a deletion by a lifecycle rule. It is executed only under a monitor lease, and only if
  // this is the pool's PoolLifecycle::version.
  uint64_t lifecycle_version = 0;
  std::optional<WriteFence> fence;
  // Set once `request_id` can no longer change: the sender's current cluster time minus the age of
  // the request. It differs from the creation time after a step of that clock. Nodes of 0.3 ignore
  // it.
  ClusterTime start_time;

  bool has_condition_on_object() const;
  // Returns whether any of the keys is written rather than deleted.
  bool has_put() const;
  bool is_valid() const;
};

struct MutationResult {
  MutationOutcome outcome = MutationOutcome::Applied;
  Sequence sequence = 0;
  std::optional<FenceConflict> conflict;
  // How long the mutation waited for S3 writes of its key; see pg/write/key_reservations.h.
  Duration reservation_delay{};
};

// Served by the primary.
struct MutateRequest {
  static constexpr MessageType kType{102};
  using Reply = ClientReply<MutationResult>;

  RequestHeader header;
  PoolId pool;
  Mutation mutation;
};

}  // namespace reckon
