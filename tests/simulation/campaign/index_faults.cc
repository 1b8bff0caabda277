// An index that is silently wrong.

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

enum class WrongRowKind : uint8_t { Outdated, Missing, Resurrected };

SimulatedNode& draw_member(FaultContext& context, PgId pg) {
  const ReplicaSet members = context.cluster.get_replica_set(pg);
  if (members.empty()) return context.draw_node();
  return context.cluster.get_node(
      context.random.draw_bool(0.7) ? members.front() : context.random.draw_element(members));
}

// A read trusts one index, so the row is that of a key which no client reads during the fault. The
// claim checks and the final reads then show whether background work spread the damage.
template <WrongRowKind kKind>
Task<void> return_wrong_row(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  const ClusterOptions& options = cluster.get_options();
  if (options.pool.replica_count < 2) co_return;
  SimulatedClient& client = cluster.add_client();
  const ObjectName name{fmt::format("wrong-row/{}", cluster.get_clients().size()),
                        options.pool.name};
  const std::string key = make_object_key(name.key);
  const size_t size_bytes = 2 * options.client.chunk_size;
  if (!co_await context.history.put_object(client, name, size_bytes, {.timeout = 2s})) co_return;
  co_await context.sleep_for(20ms);
  if (!cluster.get_latest_map() || !cluster.get_latest_map()->find_pool(name.pool)) co_return;
  const PgId pg = cluster.locate_key(name.key);
  SimulatedNode& node = draw_member(context, pg);

  StoredObject wrong_object{key};
  if constexpr (kKind != WrongRowKind::Missing) {
    if (!node.is_running()) co_return;
    // The process may stop, and then never completes the read.
    const auto first_version = std::make_shared<Result<StoredObject>>();
    node.get_store()->read_object(pg, key, {}, [first_version](Result<StoredObject> object) {
      *first_version = std::move(object);
    });
    co_await (kKind == WrongRowKind::Outdated
                  ? context.history.put_object(client, name, size_bytes, {.timeout = 2s})
                  : context.history.remove_object(client, name, {.timeout = 2s}));
    co_await context.sleep_for(20ms);
    if (!*first_version || !(*first_version)->info.exists()) co_return;
    wrong_object = **first_version;
  }
  if (!node.is_running() || node.get_store()->has_relative(pg)) co_return;
  spdlog::info("{} returns version {} of key {}", node.get_name(), wrong_object.info.sequence, key);
  RECKON_COUNT_EVENT("simulator_wrong_row_set");
  node.get_faulty_store()->set_wrong_row(pg, std::move(wrong_object), IndexFaultScope::Lookups);
  co_await context.sleep_for(2 * options.node.pg.upload_scan_interval);
  co_await context.sleep_for_fault_duration();
  if (node.is_running()) node.get_faulty_store()->clear_wrong_row(pg, key);
}

}  // namespace

std::vector<Fault> list_index_faults() {
  return {{"outdated_row", return_wrong_row<WrongRowKind::Outdated>},
          {"missing_row", return_wrong_row<WrongRowKind::Missing>},
          {"resurrected_row", return_wrong_row<WrongRowKind::Resurrected>}};
}

}  // namespace reckon::simulation
