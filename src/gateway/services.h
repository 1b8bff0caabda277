#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>

#include "client/client_core.h"
#include "gateway/auth/directory_cache.h"
#include "gateway/body_scheduler.h"
#include "gateway/gateway_options.h"
#include "gateway/payload/commit_queue.h"
#include "gateway/payload/payload_checksums.h"
#include "gateway/payload/spill_file.h"
#include "gateway/payload/transfer_cache.h"
#include "gateway/payload/upload_history.h"
#include "gateway/user_router.h"

namespace reckon::gateway {

// What all threads of a gateway share.
struct SharedState {
  explicit SharedState(GatewayOptions gateway_options);

  // Returns whether transfers have taken a quarter of the memory that the cache must leave them.
  bool is_memory_scarce() const;

  // Constant once the workers have started.
  GatewayOptions options;
  DirectoryCache directory;
  FairBudget memory{"gateway.memory_limit", options.memory_limit_bytes, kMaxUncountedMemorySize};
  // Each request in progress holds a connection.
  FairBudget requests{"gateway.max_connection_count", options.max_connection_count};
  TransferCache transfers{options.cache_size_bytes};
  CommitQueue commits;
  UploadHistory uploads;
  // Both are null in a simulation, which has no threads. The second is also null if it is disabled.
  Md5Pool* md5_pool = nullptr;
  SpillFile* spill_file = nullptr;
  std::atomic<uint32_t> connection_count = 0;

 private:
  // The cache keeps this much however scarce memory is.
  uint64_t get_min_cache_size() const;
  // Evicts what the cache may not keep once transfers have taken `increase` more bytes.
  void shrink_cache(uint64_t increase);
};

inline std::string_view get_user_name(const AccessKey* key) {
  return key != nullptr ? std::string_view(key->name) : "(anonymous)";
}

// What the requests of one thread use.
struct Services {
  Duration get_timeout() const { return shared.options.cluster_timeout; }
  // `key` is null for anonymous users, who count as one. The result lives as long as the thread.
  UserRouter& get_user_router(const AccessKey* key) {
    const std::string name(get_user_name(key));
    return user_routers.try_emplace(name, client.get_router(), scheduler, name).first->second;
  }
  // Returns a callback for any thread, which completes `future` on `loop`.
  template <typename Value>
  Callback<Value> bind_to_loop(const Future<Value>& future) {
    return [this, set_result = future.get_callback()](Value result) mutable {
      post_callback([set_result = std::move(set_result), result = std::move(result)]() mutable {
        set_result(std::move(result));
      });
    };
  }

  SharedState& shared;
  Scheduler& loop;
  ClientCore& client;
  LeaderConnection& leader;
  // Runs its argument on `loop`. Any thread may call it.
  std::function<void(Callback<>)> post_callback;
  HashThreads hash_threads{loop, shared.md5_pool, post_callback};
  FairScheduler scheduler{get_scheduler_options(), loop};
  BodyScheduler bodies{loop};
  absl::node_hash_map<std::string, UserRouter> user_routers;
};

}  // namespace reckon::gateway
