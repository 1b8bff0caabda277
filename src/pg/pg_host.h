#pragma once

#include "pg/node_services.h"
#include "protocol/client_messages.h"
#include "protocol/messenger.h"
#include "store/store.h"

namespace reckon {

struct PgOptions {
  // How often a member tells the monitors what it holds, so that tombstones can be purged.
  Duration purge_interval = 10min;
};

// All pgs of one storage node: replication, reads, peering and recovery. It handles the messages
// between storage nodes itself. Not thread-safe.
class PgHost {
 public:
  // `self` has the boot id that the monitors assigned to this process.
  PgHost(Member self, const PgOptions& options, Scheduler& scheduler, Messenger& messenger,
         Store& store, NodeServices& services);
  ~PgHost();

  // Applies the node's next map. The first call directly follows construction, with a map that
  // contains `self`. A map that skips an epoch ends every activation on this node.
  void advance_map(const MapPointer& map);

  // These check ownership under the current map and fail with the codes listed in ReplyHeader. They
  // wait briefly for a pg that is peering. `on_done` runs exactly once, possibly inside the call.
  void read_object(PgId pg, std::string key, ByteRange range,
                   Callback<Result<StoredObject>> on_done);
  void mutate_object(PgId pg, Mutation mutation, Callback<Result<MutationResult>> on_done);

  // Returns the pgs whose primary is this node but which are not serving, sorted.
  std::vector<PgId> list_peering_pgs() const;
  // Returns the number of pgs whose replica set contains this node.
  size_t count_assigned_pgs() const;
};

}  // namespace reckon
