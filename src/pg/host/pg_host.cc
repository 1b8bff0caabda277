#include "pg/host/pg_host.h"

#include "common/event_counter.h"
#include "pg/context/layout_check.h"
#include "pg/holders/holder_client.h"
#include "pg/read/member_listing.h"
#include "pg/read/undecided_keys.h"
#include "protocol/monitor_messages.h"
#include "runtime/deferred_check.h"

namespace reckon {
namespace {

// A node with more pgs visits each less often, so maintenance takes a fixed share of its CPU.
constexpr size_t kMaintenanceSliceSize = 256;
constexpr Duration kMaintenanceSliceInterval = 50ms;
constexpr Duration kUploadDirectoryIdleTimeout = 1h;

bool has_node_gone_out(const ClusterMap& previous_map, const ClusterMap& map) {
  return std::ranges::any_of(map.get_nodes(), [&](const NodeInfo& node) {
    return !map.get_liveness(node.id).is_in && previous_map.get_liveness(node.id).is_in;
  });
}

// Returns whether the pg has ever had a write, committed or not.
bool has_log_entries(const ReplicaState& state) {
  return state.get_end() > 0 || std::ranges::any_of(state.stages, [](const auto& entry) {
           return entry.second.get_end() > 0;
         });
}

// Returns whether a pool of `map` has other pgs than in `previous_map`.
bool has_new_layout(const ClusterMap& previous_map, const ClusterMap& map) {
  if (map.get_shared_settings() == previous_map.get_shared_settings()) return false;
  return std::ranges::any_of(map.get_pools(), [&](const PoolInfo& pool) {
    const PoolInfo* const previous_pool = previous_map.find_pool(pool.id);
    return previous_pool != nullptr && !have_same_pgs(*previous_pool, pool);
  });
}

// Returns whether `pg` results from a split that the monitors have neither made nor are bound to.
bool is_split_lost(PoolInfo pool, PgId pg) {
  advance_split_cursor(pool);
  return !has_pg(pool, pg) && !has_split(pool, pg);
}

}  // namespace

PgHost::PgHost(Member self, const PgOptions& options, Scheduler& scheduler, Messenger& messenger,
               Store& store, NodeServices& services)
    : context_{self, options, scheduler, messenger, store, services},
      assignments_(self.node_id),
      pgs_(context_),
      dispatcher_(context_, pgs_),
      scrub_service_(context_, pgs_) {
  for (const PgId id : store.list_pgs()) pgs_.get_or_create_pg(id);
  messenger.register_handler<FindObjectRequest>({Role::Monitor},
                                                std::bind_front(&PgHost::handle_find_object, this));
  maintenance_task_.spawn(run_maintenance());
  store.set_marker_listener([this](PgId pg, std::string_view key, bool exists) {
    const auto directory = upload_directories_.find(pg.pool);
    if (directory != upload_directories_.end()) directory->second->record_change(key, exists);
  });
}

PgHost::~PgHost() { context_.store.set_marker_listener(nullptr); }

void PgHost::advance_map(const MapPointer& map) {
  const bool is_consecutive =
      context_.map && map->get_epoch().value == context_.map->get_epoch().value + 1;
  const bool is_layout_new = !is_consecutive || has_new_layout(*context_.map, *map);
  // Substitutes then start to copy, although their activations continue.
  if (is_consecutive && has_node_gone_out(*context_.map, *map)) {
    maintenance_timer_.start(0s, maintenance_due_.get_callback());
  }
  context_.map = map;
  context_.peering_pacer.advance_map(map);

  std::map<PgId, std::vector<Member>> changes;
  if (!is_consecutive) {
    // A skipped epoch may have had another replica set, which may have acknowledged writes.
    for (const PgId id : pgs_.list_pgs()) {
      Pg& pg = *pgs_.find_pg(id);
      changes[id] = pg.get_membership().get_members();
      pg.set_members({}, map->get_epoch());
    }
  }
  if (is_layout_new) {
    std::erase_if(unknown_pools_, [&](PoolId id) { return map->find_pool(id) != nullptr; });
    for (const PgId id : apply_layout()) changes[id] = {};
  }
  for (const PgAssignment& assignment : assignments_.advance_map(map)) {
    changes[assignment.pg] = get_members(*map, assignment.replica_set);
  }
  for (auto& [id, members] : changes) set_members(id, std::move(members), map->get_epoch());
  resume_pgs();
}

// A pg that has moved has sealed every activation before `map`, and starts none until the node has
// applied `map`. Any other pg continues under the current map, as if `map` had not arrived.
bool PgHost::prepare_map(const MapPointer& map) {
  resume_timer_.cancel();
  for (const PgAssignment& assignment :
       assignments_.advance_map(map, context_.options.map_slice_size)) {
    set_members(assignment.pg, get_members(*map, assignment.replica_set), map->get_epoch());
  }
  return !assignments_.has_pending_pgs();
}

void PgHost::set_members(PgId id, std::vector<Member> members, Epoch epoch) {
  // After a cold start, a store that has split waits until the monitors have repeated the split.
  if (is_outside_layout(*context_.map, id) || context_.store.has_relative(id)) return;
  if (std::ranges::count(members, context_.self) == 0) members.clear();
  pgs_.get_or_create_pg(id).set_members(std::move(members), epoch);
}

std::vector<PgId> PgHost::apply_layout() {
  shard_service_.split_sets();
  context_.slot_tables.split_tables(*context_.map);
  inherit_split_values(*context_.map, context_.restored_commit_times);
  return pgs_.apply_layout();
}

void PgHost::resume_pgs() {
  if (pgs_.resume_pgs(context_.options.map_slice_size)) return;
  resume_timer_.start(context_.options.map_slice_interval, [this] { resume_pgs(); });
}

tl::unexpected<Error> PgHost::make_ownership_error(PgId id, std::string_view role) const {
  RECKON_COUNT_EVENT("pg_request_rejected_by_ownership");
  return make_error(
      ErrorCode::NotPgOwner,
      "storage node {} is not {} of pg {} at epoch {}; retry with a newer cluster map",
      context_.self.node_id, role, id, context_.map->get_epoch());
}

void PgHost::read_record(PgId id, std::string key, ByteRange range, RecordForm form,
                         Callback<Result<StoredObject>> on_done) {
  context_.store.prefetch_object_memory(id, key);
  Pg* const pg = pgs_.find_pg(id);
  if (pg != nullptr && pg->is_active() &&
      pg->get_membership().get_active_member()->can_read_locally(key)) {
    Store& store = context_.store;
    if (store.is_lookup_cached(id, key)) {
      // After an error, the index row decides, and another holder may have an intact copy.
      return store.try_read_object(
          id, key, range,
          guard_.bind([this, id, key, range, form,
                       on_done = std::move(on_done)](Result<StoredObject> object) mutable {
            // A pg that has split meanwhile has no key.
            if (object && !object->info.exists() && pgs_.find_pg(id) == nullptr) {
              return on_done(make_ownership_error(id, "a member"));
            }
            if (object && (form == RecordForm::Content ||
                           run_deferred_check(object->data, object->data.view()))) {
              return finish_read(id, std::move(object), range, form, std::move(on_done));
            }
            read_after_barrier(id, std::move(key), range, form, std::move(on_done));
          }));
    }
    // The pg may change during the lookup, so the read starts again.
    return store.prefetch_object(
        id, key, guard_.bind([this, id, key, range, form, on_done = std::move(on_done)]() mutable {
          read_record(id, std::move(key), range, form, std::move(on_done));
        }));
  }
  if (pg != nullptr && pg->is_joining()) {
    // The client tries another member at once, which is faster than waiting for peering.
    RECKON_COUNT_EVENT("pg_read_refused_while_joining");
    // If no member can serve the read, the client reaches the primary too.
    if (pg->is_primary()) pg->expedite_peering();
    return on_done(pg->make_peering_error());
  }
  read_after_barrier(id, std::move(key), range, form, std::move(on_done));
}

void PgHost::read_after_barrier(PgId id, std::string key, ByteRange range, RecordForm form,
                                Callback<Result<StoredObject>> on_done) {
  auto finish = [this, id, range, form,
                 on_done = std::move(on_done)](Result<StoredObject> object) mutable {
    finish_read(id, std::move(object), range, form, std::move(on_done));
  };
  pass_read_barrier(
      id, key, [this, key, range, finish = std::move(finish)](Result<PgView> view) mutable {
        if (!view) return finish(forward_error(view));
        read_tasks_.spawn(
            forward_result(read_through_holders(context_, std::move(*view), std::move(key), range),
                           std::move(finish)));
      });
}

void PgHost::finish_read(PgId id, Result<StoredObject> object, ByteRange range, RecordForm form,
                         Callback<Result<StoredObject>> on_done) {
  if (!object || !object->info.is_coded() || form == RecordForm::Stored) {
    return on_done(std::move(object));
  }
  read_tasks_.spawn(forward_result(coded_reader_.read_content(id, std::move(*object), range),
                                   std::move(on_done)));
}

void PgHost::list_keys(ListRequest request, Callback<Result<ListResult>> on_done) {
  read_tasks_.spawn(forward_result(list_after_barriers(std::move(request)), std::move(on_done)));
}

void PgHost::handle_find_object(FindObjectRequest request, Responder<ListResult> responder) {
  ListRequest& listing = request.listing;
  const PoolInfo* const pool = context_.map->find_pool(listing.pool);
  if (pool == nullptr || context_.map->get_epoch() < listing.header.map_stamp.epoch) {
    return responder.send_result(make_error(ErrorCode::Unavailable, "storage node {} has epoch {}",
                                            context_.self.node_id, context_.map->get_epoch()));
  }
  if (pool->phase == PoolPhase::Frozen) {
    std::erase_if(listing.pg_indexes,
                  [&](uint32_t index) { return !is_quiescent({pool->id, index}); });
  }
  // The caller asks no other member.
  for (const uint32_t index : listing.pg_indexes) {
    Pg* const pg = pgs_.find_pg({pool->id, index});
    if (pg != nullptr && pg->is_joining()) pg->expedite_peering();
  }
  list_keys(std::move(listing),
            [responder = std::move(responder)](const Result<ListResult>& result) {
              responder.send_result(result);
            });
}

bool PgHost::is_quiescent(PgId id) const {
  Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr || !pg->is_primary() || !pg->is_active()) return false;
  const ActiveMember& member = *pg->get_membership().get_active_member();
  if (member.is_writable()) return !member.has_mutations_in_progress();
  // An absent member of the last writable activation may have an entry that a later one commits.
  return pg->get_membership().get_replica().get_record().writable.members.empty();
}

Task<Result<ListResult>> PgHost::list_after_barriers(ListRequest request) {
  CompletePgs listable{.drop_count = context_.store.get_drop_count()};
  if (!request.lists_uploads) listable.pg_indexes = listable_pgs_.select_pgs(request);
  std::vector<uint32_t> other_indexes;
  std::ranges::set_difference(request.pg_indexes, listable.pg_indexes,
                              std::back_inserter(other_indexes));
  std::vector<PgView> views;
  const auto undecided_keys = std::make_shared<KeySet>();
  RECKON_CO_RETURN_IF_ERROR(
      co_await pass_listing_barriers(request.pool, other_indexes, views, undecided_keys));
  if (!listable.pg_indexes.empty()) {
    if (auto result = co_await list_local_keys(context_, request, views, listable)) {
      co_return truncate_at_undecided_key(request, *undecided_keys, std::move(*result));
    }
    RECKON_CO_RETURN_IF_ERROR(
        co_await pass_listing_barriers(request.pool, listable.pg_indexes, views, undecided_keys));
  }
  Result<ListResult> result = co_await list_from_views(request, std::move(views));
  RECKON_CO_RETURN_IF_ERROR(result);
  co_return truncate_at_undecided_key(request, *undecided_keys, std::move(*result));
}

Task<Result<void>> PgHost::pass_listing_barriers(PoolId pool, std::span<const uint32_t> pg_indexes,
                                                 std::vector<PgView>& views,
                                                 std::shared_ptr<KeySet> undecided_keys) {
  std::vector<Future<Result<PgView>>> barriers;
  for (const uint32_t index : pg_indexes) {
    const PgId id{pool, index};
    // The client asks another member for a pg that the reply omits.
    if (const Pg* const pg = pgs_.find_pg(id); pg == nullptr || pg->defers_listing()) continue;
    pass_read_barrier(
        id, std::string(kAllKeys),
        [this, id, undecided_keys, barrier = barriers.emplace_back()](Result<PgView> view) {
          if (view && pgs_.find_pg(id)->is_active()) {
            ActiveMember& member = *pgs_.find_pg(id)->get_membership().get_active_member();
            undecided_keys->merge(
                member.get_read_barrier().get_undecided_keys().value_or(KeySet()));
          }
          barrier.get_callback()(std::move(view));
        });
  }
  for (const auto& barrier : barriers) {
    Result<PgView> view = co_await barrier;
    if (has_error_code(view, ErrorCode::PgLost)) co_return forward_error(view);
    if (view) views.push_back(std::move(*view));
  }
  std::ranges::sort(views, {}, &PgView::pg);
  co_return {};
}

Task<Result<ListResult>> PgHost::list_from_views(const ListRequest& request,
                                                 std::vector<PgView> views) {
  if (request.lists_uploads) {
    std::shared_ptr<UploadDirectory> directory = upload_directories_[request.pool];
    if (!directory) {
      directory = std::make_shared<UploadDirectory>(context_, request.pool);
      upload_directories_[request.pool] = directory;
    }
    co_return co_await directory->list_keys(request, std::move(views));
  }
  co_return co_await list_member_keys(context_, request, std::move(views));
}

void PgHost::pass_read_barrier(PgId id, std::string key, Callback<Result<PgView>> on_done) {
  Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr || !pg->is_member()) return on_done(make_ownership_error(id, "a member"));
  if (pg->get_membership().can_read_while_sealed(key)) {
    RECKON_COUNT_EVENT("pg_read_during_peering");
    const Replica& replica = pg->get_membership().get_replica();
    return on_done(PgView{id, replica.get_record(), replica.get_state().committed});
  }
  if (!pg->is_active()) {
    return pg->wait_for_change([this, id, key = std::move(key),
                                on_done = std::move(on_done)](const Result<void>& change) mutable {
      if (!change) return on_done(forward_error(change));
      pass_read_barrier(id, std::move(key), std::move(on_done));
    });
  }
  ActiveMember* const member = pg->get_membership().get_active_member();
  if (member->get_read_barrier().is_open(key)) return on_done(member->get_context().get_view());
  member->get_read_barrier().confirm_activation(
      key, [member, on_done = std::move(on_done)](const Result<void>& confirmation) mutable {
        if (!confirmation) return on_done(forward_error(confirmation));
        on_done(member->get_context().get_view());
      });
}

void PgHost::mutate_object(PgId id, Mutation mutation, Callback<Result<MutationResult>> on_done,
                           AccessCheck check_access) {
  Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr || !pg->is_primary()) return on_done(make_ownership_error(id, "the primary"));
  if (context_.map->find_pool(id.pool)->phase == PoolPhase::Frozen) {
    RECKON_COUNT_EVENT("pg_mutation_refused_while_frozen");
    return on_done(make_error(ErrorCode::Unavailable,
                              "pg {} is frozen while the deletion of its pool checks for objects",
                              id));
  }
  if (pg->is_active()) {
    return pg->get_membership().get_active_member()->submit_mutation(
        std::move(mutation), std::move(on_done), std::move(check_access));
  }
  pg->wait_for_change([this, id, start_time = context_.scheduler.get_time(),
                       mutation = std::move(mutation), check_access = std::move(check_access),
                       on_done = std::move(on_done)](const Result<void>& change) mutable {
    if (!change) return on_done(forward_error(change));
    if (mutation.fence) mutation.fence->request_age += context_.scheduler.get_time() - start_time;
    mutate_object(id, std::move(mutation), std::move(on_done), std::move(check_access));
  });
}

std::vector<PgId> PgHost::list_peering_pgs() const {
  const absl::btree_set<PgId>& ids = pgs_.get_roles().peering_pgs;
  std::vector<PgId> first_ids(std::min(ids.size(), NodeReport::kMaxPeeringPgCount));
  std::copy_n(ids.begin(), first_ids.size(), first_ids.begin());
  return first_ids;
}

bool PgHost::has_overdue_peering(std::span<const PgId> peering_pgs) const {
  return std::ranges::any_of(peering_pgs,
                             [this](PgId id) { return pgs_.find_pg(id)->is_peering_overdue(); });
}

bool PgHost::is_primary(PgId id) const {
  const Pg* const pg = pgs_.find_pg(id);
  return pg != nullptr && pg->is_primary();
}

Duration PgHost::get_peering_delay(PgId id, MonotonicTime start_time) const {
  const Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr || !pg->is_active()) return 0s;
  return std::max(pg->get_last_change_time(), start_time) - start_time;
}

Task<void> PgHost::run_maintenance() {
  while (true) {
    maintenance_timer_.start(context_.options.maintenance_interval,
                             maintenance_due_.get_callback());
    co_await maintenance_due_;
    maintenance_due_ = {};
    for (PgId first_id;;) {
      const std::vector<PgId> ids = pgs_.list_pgs_from(first_id, kMaintenanceSliceSize);
      for (const PgId id : ids) maintain_pg(id);
      if (ids.size() < kMaintenanceSliceSize) break;
      first_id = {ids.back().pool, ids.back().index + 1};
      co_await sleep_for(context_.scheduler, kMaintenanceSliceInterval);
    }
    scrub_service_.run_maintenance();
    shard_service_.run_maintenance();
    slot_table_follower_.run_maintenance();
    const MonotonicTime idle_time = context_.scheduler.get_time() - kUploadDirectoryIdleTimeout;
    std::erase_if(upload_directories_,
                  [&](const auto& entry) { return entry.second->get_last_use_time() < idle_time; });
  }
}

void PgHost::maintain_pg(PgId id) {
  Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr) return;
  if (pg->is_member()) return pg->run_maintenance();
  // A cold start has undone its split, and with it every record that could release it.
  if (is_outside_layout(*context_.map, id)) {
    if (is_split_lost(*context_.map->find_pool(id.pool), id)) unknown_pools_.insert(id.pool);
    return;
  }
  const bool is_deleted = context_.map->get_settings().is_pool_deleted(id.pool);
  if (!is_deleted && context_.map->find_pool(id.pool) == nullptr) {
    maintain_unknown_pool(id.pool);
  } else if (is_deleted || pg->get_membership().get_replica().is_released()) {
    RECKON_COUNT_EVENT("pg_released");
    pgs_.drop_pg(id);
  }
}

// If one pg has had a write, the empty ones stay too, because a rebuild derives the pg count from
// them.
void PgHost::maintain_unknown_pool(PoolId pool) {
  if (unknown_pools_.contains(pool)) return;
  const auto pool_pgs = pgs_.list_pool_pgs(pool);
  const std::vector<PgId> ids(pool_pgs.begin(), pool_pgs.end());
  if (std::ranges::any_of(
          ids, [&](PgId id) { return has_log_entries(find_replica(id)->get_state()); })) {
    unknown_pools_.insert(pool);
  } else {
    for (const PgId id : ids) pgs_.drop_pg(id);
  }
}

DamageReport PgHost::get_damage_report() const {
  DamageReport report = scrub_service_.get_damage_report(DamageReport::kMaxExampleCount);
  report.unknown_pools = unknown_pools_;
  return report;
}

}  // namespace reckon
