#pragma once

#include <functional>
#include <map>

#include "pg/context/activation_context.h"
#include "protocol/client_messages.h"

namespace reckon {

// Fails if the sender of a waiting mutation has lost its right to write. Empty for a node's own.
using AccessCheck = std::function<Result<void>()>;

// A mutation on its way through the stages of a primary.
struct Submission {
  // Returns the version that the mutation would replace, which may be pending.
  ObjectInfo get_latest_version(const ActivationContext& context, const std::string& key) const;
  ObjectInfo get_latest_version(const ActivationContext& context) const {
    return get_latest_version(context, mutation.object.key);
  }
  // Returns whether the mutation only replaces one known version of an object.
  bool replaces_known_version() const;

  Mutation mutation;
  Callback<Result<MutationResult>> on_done;
  AccessCheck check_access;
  // The committed versions of the keys that the result depends on, as read in this activation.
  std::map<std::string, ObjectInfo> loaded_versions;
  // Whether the mutation only makes an object private or removes metadata, which neither a quota
  // nor a full disk refuses. Unknown until one of them would.
  std::optional<bool> is_restriction;
  // Whether the request rows that this store lacks were searched, and the one that was found.
  bool has_searched_missing_rows = false;
  std::optional<RequestRow> remote_row;

  // Set by WriteSequencer. Orders it among the S3 writes of its key; the request began no later.
  MonotonicTime order_time;
  // When it began to wait for a reservation.
  std::optional<MonotonicTime> block_time;
};

}  // namespace reckon
