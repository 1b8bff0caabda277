#include "node/store_reporter.h"

#include <spdlog/spdlog.h>

#include "map/map_update.h"
#include "pg/context/layout_check.h"
#include "pg/context/replica.h"
#include "protocol/replica_messages.h"

namespace reckon {
namespace {

constexpr size_t kPageReplicaCount = 512;

// Unless `may_block`, returns all claims instead of waiting for the index.
RangeSet list_corrupt_versions(Store& store, PgId pg, bool may_block) {
  const auto& corrupt_keys = store.get_corrupt_keys();
  RangeSet versions;
  for (auto key = corrupt_keys.lower_bound({pg, ""}); key != corrupt_keys.end() && key->first == pg;
       ++key) {
    if (!may_block && !store.is_lookup_cached(pg, key->second)) return store.get_replica(pg).claims;
    const ObjectInfo info = store.find_object(pg, key->second);
    if (!info.is_disputed) versions.add(SequenceRange{info.sequence - 1, info.sequence});
  }
  return versions;
}

// Unless `map` has the pool, the locators may include pending ones of the pg's sibling.
ReplicaSummary summarize_replica(Store& store, PgId pg, const ClusterMap* map, bool may_block) {
  const ReplicaState& state = store.get_replica(pg);
  ReplicaSummary summary{.pg = pg,
                         .activation = state.activation,
                         .pending = {state.committed, state.get_end()},
                         .claims = state.claims,
                         .intact_claims = Replica(store, pg).get_intact_claims(),
                         .purge_floor = state.purge_floor,
                         .truncated_through = state.truncated_through,
                         .former_ends = state.former_ends,
                         .corrupt_versions = list_corrupt_versions(store, pg, may_block),
                         .locator_digest = store.get_contents(pg).locator_digest};
  // After a restart, the last locators that have committed may still be pending here.
  for (const LogEntry& entry : state.pending) {
    if (entry.outcome != MutationOutcome::Applied || !entry.object.info.is_coded()) continue;
    if (map != nullptr && map->find_pool(pg.pool) && !is_key_in_pg(*map, pg, entry.object.key))
      continue;
    summary.locator_digest += ShardId::from_locator(entry.object.info).get_digest();
  }
  for (const auto& [id, stage] : state.stages) {
    summary.stages.push_back(
        {id, stage.predecessor, {stage.committed, stage.get_end()}, stage.former_ends});
  }
  return summary;
}

std::vector<ReplicaSummary> summarize_replicas(Store& store, std::span<const PgId> pgs,
                                               const ClusterMap* map, bool may_block) {
  const size_t listed_count = store.get_corrupt_keys().size();
  // The list is bounded, so a long one may omit any pg.
  constexpr size_t kMaxCompleteKeyCount = 1024;
  const bool has_unlisted_keys =
      store.get_statistics().corrupt_object_count > std::min(listed_count, kMaxCompleteKeyCount);
  std::vector<ReplicaSummary> summaries;
  for (const PgId pg : pgs) {
    ReplicaSummary& summary = summaries.emplace_back(summarize_replica(store, pg, map, may_block));
    if (has_unlisted_keys) summary.corrupt_versions = summary.claims;
  }
  return summaries;
}

bool has_migrating_locators(Store& store) {
  return std::ranges::any_of(store.list_pgs(), [&](PgId pg) {
    return store.is_migrating(pg) && store.get_contents(pg).locator_digest.version_count > 0;
  });
}

Task<std::optional<ErasureProfile>> read_profile(ShardStore& shards, PgId set) {
  constexpr size_t kMaxScannedShardCount = 16;
  const ShardScan scan = co_await shards.scan_shards(set, 0, kMaxScannedShardCount);
  for (const IndexedShard& row : scan.shards) {
    const Result<Shard> shard = co_await shards.read_shard(set, row.id);
    if (shard) co_return shard->header.locator.profile;
  }
  co_return std::nullopt;
}

Task<void> add_shard_sets(ShardStore& shards, InventoryPage& page) {
  for (const PgId set : shards.list_sets()) {
    const ShardSetContents contents = co_await shards.fetch_contents(set);
    page.shard_counts[set] = contents.digest.version_count - contents.corrupt_count;
    if (page.profiles.contains(set.pool)) continue;
    if (const auto profile = co_await read_profile(shards, set)) page.profiles[set.pool] = *profile;
  }
}

Task<void> summarize_shard_sets(Store& store, std::vector<PgId> sets,
                                Responder<SummarizeShardSetsRequest::Reply> responder) {
  // Concurrent, because each waits for the store's next sync.
  TaskScope scope;
  std::map<PgId, Future<ShardSetContents>> fetches;
  for (const PgId set : sets)
    fetches[set] = start_task(scope, store.get_shards().fetch_contents(set));
  SummarizeShardSetsRequest::Reply summaries;
  for (const auto& [set, fetch] : fetches) {
    const ShardSetContents contents = co_await fetch;
    summaries[set] = {store.get_store_id(), contents.digest, contents.corrupt_count};
  }
  responder.send_reply(summaries);
}

}  // namespace

StoreReporter::StoreReporter(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger,
                             Store& store, WitnessFile& witness, MapFile& map_file,
                             const MapFollower& maps)
    : options_(options),
      scheduler_(scheduler),
      messenger_(messenger),
      store_(store),
      witness_(witness),
      map_file_(map_file),
      process_nonce_(scheduler.generate_random()) {
  messenger.register_handler<SummarizeReplicasRequest>(
      {Role::Monitor},
      [&store, &maps](const SummarizeReplicasRequest& request, const auto& responder) {
        responder.send_reply(
            {store.get_store_id(), summarize_replicas(store, request.pgs, maps.get_map().get(),
                                                      /*may_block=*/false)});
      });
  messenger.register_handler<SummarizeShardSetsRequest>(
      {Role::Monitor}, [this](SummarizeShardSetsRequest request, const auto& responder) {
        summary_tasks_.spawn(summarize_shard_sets(store_, std::move(request.sets), responder));
      });
}

void StoreReporter::start_reports() {
  for (const Address& address : options_.monitor_addresses) tasks_.spawn(send_reports(address));
}

bool StoreReporter::awaits_rebuilt_monitors() const {
  const uint64_t generation = witness_.get_state().highest_commit.ballot.generation;
  return generation > 0 && generation % kGenerationsPerRebuild == 0;
}

Result<void> StoreReporter::check_rebuild_number(const CommitStamp& stamp) const {
  const uint64_t rebuild_number = get_rebuild_number(stamp.ballot);
  if (rebuild_number <= checked_rebuild_number_) return {};
  if (find_rebuild_number().value_or(rebuild_number) < rebuild_number) {
    return make_error(ErrorCode::Unsafe,
                      "the directory of storage node {} took no part in `reckon monitor recover`, "
                      "so its objects may conflict with the cluster's; it is unchanged; start the "
                      "node on an empty directory",
                      options_.node_id);
  }
  checked_rebuild_number_ = rebuild_number;
  return {};
}

Result<void> StoreReporter::save_rebuild_number(const CommitStamp& stamp) {
  const uint64_t rebuild_number = get_rebuild_number(stamp.ballot);
  if (rebuild_number <= map_file_.get_rebuild_number()) return {};
  const Result<void> saved = map_file_.save_rebuild_number(rebuild_number);
  // A node must be able to start on a full disk.
  return has_error_code(saved, ErrorCode::NoSpace) ? Result<void>() : saved;
}

std::optional<uint64_t> StoreReporter::find_rebuild_number() const {
  Epoch latest_epoch;
  for (const PgId pg : store_.list_pgs()) {
    const ReplicaState& state = store_.get_replica(pg);
    const ActivationId id = state.stages.empty() ? state.activation : state.stages.rbegin()->first;
    latest_epoch = std::max(latest_epoch, id.epoch);
  }
  if (latest_epoch == Epoch{} && store_.get_shards().list_sets().empty()) return std::nullopt;
  return std::max(map_file_.get_rebuild_number(), get_rebuild_number(latest_epoch));
}

Task<void> StoreReporter::send_reports(Address address) {
  while (true) {
    co_await sleep_for(scheduler_, options_.witness_report_interval);
    const Result<void> result = co_await exchange_reports(address);
    if (!result) {
      spdlog::warn("cannot take part in `reckon monitor recover`: {}", result.error().message);
    }
  }
}

Task<Result<void>> StoreReporter::exchange_reports(Address address) {
  StoreReport report{options_.cluster_id, make_node_info(options_, store_.get_store_id()),
                     process_nonce_};
  report.has_quarantine = options_.has_quarantine;
  while (true) {
    report.highest_commit = witness_.get_durable_state().highest_commit;
    report.ancestors = witness_.get_ancestors();
    report.rebuild_number = find_rebuild_number();
    const Result<StoreReport::Reply> reply =
        co_await messenger_.call(address, report, {options_.leader_timeout, Channel::Control});
    if (!reply) co_return {};
    if (reply->next_index) {
      // Until then, a child counts its sibling's locators, whose shards would seem lost.
      while (has_migrating_locators(store_)) co_await sleep_for(scheduler_, 20ms);
      const Future<> sync;
      store_.sync_changes(sync.get_callback());
      co_await sync;
      Result<InventoryPage> page = make_page(*reply->next_index);
      RECKON_CO_RETURN_IF_ERROR(page);
      if (page->first_index == 0) co_await add_shard_sets(store_.get_shards(), *page);
      report.page = std::move(*page);
    } else if (reply->fence && *reply->fence != report.highest_commit) {
      RECKON_CO_RETURN_IF_ERROR(co_await persist_fence(*reply->fence));
      report.page.reset();
    } else {
      co_return {};
    }
  }
}

Result<InventoryPage> StoreReporter::make_page(uint64_t first_index) {
  const std::vector<PgId> pgs = store_.list_pgs();
  InventoryPage page{.first_index = first_index,
                     .is_last = first_index + kPageReplicaCount >= pgs.size()};
  const auto later_pgs = std::span(pgs).subspan(std::min(first_index, pgs.size()));
  Result<MapUpdate> saved_map = map_file_.load_map();
  RECKON_RETURN_IF_ERROR(saved_map);
  const Result<MapPointer> map = apply_map_update(nullptr, *saved_map);
  RECKON_RETURN_IF_ERROR(map);
  page.replicas =
      summarize_replicas(store_, later_pgs.first(std::min(kPageReplicaCount, later_pgs.size())),
                         map->get(), /*may_block=*/true);
  if (first_index == 0) page.saved_map = std::move(*saved_map);
  return page;
}

// A node accepts one fence for each rebuild number, so two concurrent rebuilds cannot both finish.
Task<Result<void>> StoreReporter::persist_fence(CommitStamp fence) {
  const uint64_t rebuild_number = get_rebuild_number(fence.ballot);
  if (rebuild_number <= get_rebuild_number(witness_.get_state().highest_commit.ballot)) {
    co_return make_error(ErrorCode::AlreadyExists, "another command has begun rebuild {}",
                         rebuild_number);
  }
  RECKON_CO_RETURN_IF_ERROR(map_file_.save_rebuild_number(rebuild_number));
  if (!witness_.admit_verified_stamp(fence)) {
    co_return make_error(ErrorCode::AlreadyExists, "a cold start has superseded rebuild {}",
                         rebuild_number);
  }
  co_await witness_.sync_state();
  spdlog::info("refusing the monitors from before rebuild={}", rebuild_number);
  co_return {};
}

}  // namespace reckon
