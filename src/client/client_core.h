#pragma once

#include "client/request_router.h"
#include "reckon/types.h"

namespace reckon {

// One logical client, with its own id and epoch. Sans-I/O and not thread-safe.
//
// Each `on_done` runs exactly once, by the operation's timeout (for a large object, by that of each
// chunk) and never inside the call, unless the client is destroyed first. It must not destroy the
// client.
class ClientCore {
 public:
  // `context` must outlive the client. The first operation fetches the map.
  explicit ClientCore(ClientContext& context) : router_(context) {}

  void put(std::string_view pool, std::string_view key, Bytes data, const PutOptions& options,
           Callback<Result<Version>> on_done);
  void get(std::string_view pool, std::string_view key, const GetOptions& options,
           Callback<Result<Object>> on_done);
  void stat(std::string_view pool, std::string_view key, const StatOptions& options,
            Callback<Result<ObjectStat>> on_done);
  void remove(std::string_view pool, std::string_view key, const RemoveOptions& options,
              Callback<Result<Version>> on_done);

  // Asks a storage node for its map.
  void refresh_map(Duration timeout, Callback<Result<void>> on_done);
  // Null before the first map arrives.
  MapPointer get_map() const;
  MapStamp get_map_stamp() const { return router_.get_session().map_tracker.get_stamp(); }

  // For the coroutines of streams, multipart uploads and listings.
  RequestRouter& get_router() { return router_; }

 private:
  void submit_mutation(std::string_view pool, Result<Mutation> mutation, Duration timeout,
                       Callback<Result<Version>> on_done);

  RequestRouter router_;
};

// ClientCore::stat() through any router.
void stat_object(RequestRouter& router, std::string_view pool, std::string_view key,
                 const StatOptions& options, Callback<Result<ObjectStat>> on_done);

}  // namespace reckon
