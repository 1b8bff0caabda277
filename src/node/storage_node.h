#pragma once

#include "node/node_options.h"
#include "runtime/file_system.h"

namespace reckon {

// One run of a storage node: it registers with the monitors, follows the map, and serves clients
// and peers. A fatal condition calls Scheduler::stop_with_error(). Not thread-safe.
class StorageNode {
 public:
  // The referenced objects outlive the node. `file_system` is the node's directory, which the store
  // may share; the node keeps only the file "witness" in it.
  StorageNode(NodeOptions options, Scheduler& scheduler, Transport& transport,
              FileSystem& file_system, Store& store);
  ~StorageNode();

  // Listens and begins to register. Fails if the directory belongs to another node or cluster.
  Result<void> start();

  // Moves the node's pgs to its peers, then calls `on_done`, within a bounded time. The caller then
  // ends the process.
  void hand_over(Callback<> on_done);

  // Returns null until the node has the map that contains its boot id.
  MapPointer get_map() const;
  // Null while get_map() is.
  const PgHost* get_pg_host() const;

  // Calls `listener` with each map that the node applies.
  void add_map_listener(Callback<const MapPointer&> listener);
};

}  // namespace reckon
