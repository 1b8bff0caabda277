#pragma once

// Ordered listing of stored keys.

#include "protocol/client_messages.h"
#include "protocol/fingerprint_set.h"
#include "protocol/key_range.h"
#include "protocol/peer_messages.h"

namespace reckon {

struct KeyEntry {
  std::string key;
  ObjectInfo info;

  bool is_valid() const { return is_valid_key(key); }
};

// The result of scanning a KeyRange from its start.
struct KeyBatch {
  // Ascending.
  std::vector<KeyEntry> entries;
  // The scan covered every key below this one. Absent if it reached the end of the range.
  std::optional<std::string> next_key;
};

struct ListResult {
  // The requested pgs that `batch` covers, ascending. The client asks other members for the rest.
  std::vector<uint32_t> pg_indexes;
  // Keys that exist, and only the first one of each common prefix.
  KeyBatch batch;
};

// From a client to any member of the pgs. The result reflects every write that was acknowledged
// before the request was sent. It may have fewer than `max_entry_count` entries and a `next_key`.
struct ListRequest {
  static constexpr MessageType kType{110};
  using Reply = ClientReply<ListResult>;

  RequestHeader header;
  PoolId pool;
  // Ascending.
  std::vector<uint32_t> pg_indexes;
  KeyRange range;
  uint32_t max_entry_count = 0;
  // If set, the client needs no key from here on, and the node may treat it as the end of `range`.
  std::optional<std::string> end_key;
  // These common prefixes count toward `max_entry_count`, but are left out of the result.
  FingerprintSet known_prefixes;
  // At feature level 3: lists the object keys that have an open multipart upload, with a default
  // `info`, instead of the keys that exist.
  bool lists_uploads = false;

  bool is_valid() const {
    return max_entry_count > 0 &&
           std::ranges::adjacent_find(pg_indexes, std::greater_equal()) == pg_indexes.end();
  }
};

// From the monitor leader to the primary of the pgs, before a pool is deleted. If the pool is
// frozen, the result covers only pgs in which no write can still commit. Fails with Unavailable if
// the node has not applied the epoch of `listing`.
struct FindObjectRequest {
  static constexpr MessageType kType{315};
  using Reply = ListResult;

  ListRequest listing;
};

// From the monitor leader to another member of the pgs, once their primaries have found no object
// in a frozen pool, so that no single index decides that it is empty.
struct ConfirmEmptyRequest {
  static constexpr MessageType kType{234};
  using Reply = ListResult;

  ListRequest listing;
};

// What one store holds of one pg.
struct PgClaims {
  RangeSet ranges;
  Sequence purge_floor = 0;
};

// One store's committed keys, tombstones included, and its claims at the same instant.
struct StoreScan {
  // One for each requested pg.
  std::vector<PgClaims> claims;
  KeyBatch batch;
};

// From a member that lacks ranges of the pgs to a holder. `range.delimiter` is ignored.
struct ScanStoreRequest {
  static constexpr MessageType kType{290};
  using Reply = StoreScan;

  PoolId pool;
  // Sorted by pg.
  std::vector<PgView> views;
  KeyRange range;
};

}  // namespace reckon
