#pragma once

#include "client/attempts/durations.h"
#include "protocol/large_object.h"
#include "runtime/transport.h"

namespace reckon {

// journal/client-attempts.md explains the values.
struct ClientCoreOptions {
  std::vector<Address> monitor_addresses;
  // Of any storage nodes. A starting client asks one of them for seeds before it asks a monitor.
  std::vector<Address> contact_addresses;
  // If not empty, reads go to a member in this zone first.
  std::string zone;
  // Sends every read to the primary, which saves a replica's query when the key has a pending
  // write. Off, because reads then stall with the primary and a hot key loads one node. Turn it on
  // only to repeat the comparison in journal/read-paths.md.
  bool reads_only_from_primary = false;
  // Sends small requests as datagrams, which saves a client of a large cluster most connections.
  // Turn it off only to repeat the comparison in journal/datagrams.md.
  bool uses_datagrams = true;
  // A node that gets more requests than this in a second gets a connection, which batches them.
  uint16_t max_datagram_rate = 32;

  // A read with no reply after this long is overdue. The AttemptWindow raises this delay and the
  // next two while replies are slow.
  Duration hedge_delay = 25ms;
  // The same for a mutation, which cannot be hedged: the client polls for a newer map instead.
  Duration mutation_poll_delay = 100ms;
  // Replaces both for a request on Channel::Bulk.
  Duration bulk_hedge_delay = 250ms;
  // After this long, an attempt leaves its window and may be repeated. The interval then doubles.
  Duration send_timeout = durations::kOutage;

  // The queue delays that the windows steer toward.
  Duration read_target_delay = 150ms;
  Duration mutation_target_delay = 250ms;
  Duration bulk_target_delay = 1s;

  // Without a map, the client asks another server after this long. The value doubles.
  Duration bootstrap_interval = 400ms;
  // How long a new pool or access key may take to reach the storage nodes. PoolNotFound and
  // AccessDenied are retried for this long.
  Duration propagation_delay = 250ms;

  // A read of more data than this moves to Channel::Bulk if its connection has other requests.
  size_t max_pipelined_read_size = kMinBulkSize;
  // A larger object is split into chunks of this size. At most kMaxInlineSize.
  size_t chunk_size = kMaxInlineSize;
  // Chunks in flight for each stream.
  size_t chunk_window = 8;
  // An upload that receives no chunk expires after between half and all of its lifetime.
  ClusterTime::duration stream_upload_lifetime = kStreamUploadLifetime;
  ClusterTime::duration multipart_upload_lifetime = kMultipartUploadLifetime;

  // A listing also asks other members for the pgs of its last few requests after this long, which
  // exceeds PgOptions::max_list_duration.
  Duration list_hedge_delay = 60ms;
  // It gives up on a node after this long. The value doubles each time.
  Duration list_timeout = 500ms;
};

}  // namespace reckon
