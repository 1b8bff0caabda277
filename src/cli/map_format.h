#pragma once

// The text and JSON forms of the parts of a cluster map and of a status.

#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "protocol/cluster_status.h"

namespace reckon {

// Converts from 16.16 fixed point, rounding to four decimal places.
double decode_weight(uint32_t weight);

// Returns text such as "up, in" or "down, out, lost".
std::string format_liveness(NodeLiveness liveness);

Json make_node_json(const ClusterMap& map, const NodeInfo& node);
Json make_usage_json(const NodeUsage& usage);

// Returns text such as "8+3 after 1d from 256KiB".
std::string format_coding(const PoolCoding& coding);
Json make_pool_json(const PoolInfo& pool);
Json make_pool_array(const ClusterMap& map);
// Returns a header and one row for each of `pools`.
std::vector<TableRow> make_pool_table(std::span<const PoolInfo> pools);
void print_pool_table(std::span<const PoolInfo> pools);

Json make_pg_summary_json(const PgSummary& summary);
// Returns text such as "256 total: 250 healthy, 6 peering".
std::string format_pg_counts(const PgSummary& summary);

template <typename Container>
Json make_id_array(const Container& ids) {
  Json array = Json::array();
  for (const auto id : ids) array.push_back(id.value);
  return array;
}

}  // namespace reckon
