#pragma once

#include <map>

#include "node/hot_object_options.h"
#include "node/map_follower.h"
#include "protocol/cache_messages.h"
#include "rpc/messenger.h"
#include "runtime/repeated_read_cache.h"

namespace reckon {

// The copies that a node keeps as a cache node, of data of any pg. Each has a key and a version
// that determine its content, so none is ever invalidated. Not thread-safe.
class HotObjectCache {
 public:
  HotObjectCache(const HotObjectOptions& options, Scheduler& scheduler, Messenger& messenger,
                 const MapFollower& maps);

  // Serves a `request` that has a `cached_version` and has been authorized, if necessary after
  // reading a member of `pg`. Every error is Unavailable. `on_done` may run inside the call.
  void read_object(PgId pg, const ReadRequest& request, Callback<Result<StoredObject>> on_done);

  size_t get_size_bytes() const { return entries_.get_size_bytes(); }

 private:
  struct Key {
    PoolId pool;
    std::string stored_key;
    CachedVersion version;

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  struct Entry {
    StoredObject object;
    MonotonicTime expiry_time;
  };

  struct Waiter {
    ByteRange range;
    Callback<Result<StoredObject>> on_done;
  };

  Task<void> fill_entry(PgId pg, Key key);
  Task<Result<StoredObject>> fetch_object(PgId pg, Key key);

  const Duration lifetime_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  const MapFollower& maps_;
  RepeatedReadCache<Key, Entry> entries_;
  // Has each key that is being fetched.
  std::map<Key, std::vector<Waiter>> waiters_;
  TaskScope tasks_;
};

}  // namespace reckon
