#pragma once

// What a pg's record and the map imply for its split. Pure.

#include <absl/functional/function_ref.h>

#include "protocol/pg_record.h"
#include "protocol/slot_table.h"

namespace reckon {

// Why the split of a pg waits.
enum class SplitObstacle : uint8_t { Unavailable, Degraded, MovingData, FullNode };

// Returns a predicate for the pg, such as "is moving data".
std::string_view describe_split_obstacle(SplitObstacle obstacle);

// Returns whether a node that is up has data of `pg` that belongs on other nodes. `slot_table` may
// be null.
bool is_moving_data(const ClusterMap& map, PgId pg, const PgRecord& record,
                    const SlotTable* slot_table);

// Returns nothing if `pg` may split. One copy may be down, so that a rack that is absent or
// flapping does not stop a pool's growth.
std::optional<SplitObstacle> find_split_obstacle(const ClusterMap& map, PgId pg,
                                                 const PgRecord& record,
                                                 const SlotTable* slot_table,
                                                 absl::FunctionRef<bool(NodeId)> is_full);

}  // namespace reckon
