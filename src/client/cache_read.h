#pragma once

// Reads the data of a hot object from nodes outside its pg. See journal/hot-objects.md.

#include "client/request_router.h"

namespace reckon {

// Returns the cache node with `index`, which is below `count`, or nothing if no node is up. It is
// the same for all clients and for every `count`, unless that node is down, slow or in
// `excluded_nodes`.
std::optional<NodeId> select_cache_node(const ClusterMap& map, uint64_t key_hash, uint32_t index,
                                        uint32_t count, const ReplicaSet& excluded_nodes = {});

// Sends `request`, which has a `cached_version`, to one of `cache_node_count` nodes, and hedges it
// with a second. `on_done` gets all of the range of that version, or else nothing, and the
// remainder of `timeout`. After a failure the caller reads a member, as do the later reads of the
// chunks.
void read_cache_node(RequestRouter& router, KeyLocation location, uint32_t cache_node_count,
                     ReadRequest request, Duration timeout,
                     Callback<std::optional<ReadResult>, Duration> on_done);

}  // namespace reckon
