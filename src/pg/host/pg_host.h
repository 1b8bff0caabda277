#pragma once

#include "map/assignment_tracker.h"
#include "pg/host/listable_pgs.h"
#include "pg/host/peer_dispatcher.h"
#include "pg/read/upload_directory.h"
#include "pg/scrub/scrub_service.h"
#include "pg/shards/coded_reader.h"
#include "pg/usage/usage_sampler.h"
#include "protocol/list_messages.h"

namespace reckon {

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

  // Moves one slice of the pgs to `map`, and returns whether none is left. `map` is the argument of
  // the next advance_map(), and differs from the current map only in liveness.
  bool prepare_map(const MapPointer& map);

  // These check ownership under the current map and fail with the codes listed in ReplyHeader. They
  // wait briefly for a pg that is peering. `on_done` runs exactly once, possibly inside the call.
  //
  // Returns content, also of a coded record, whose info is then as it was first written. The data
  // may have a DeferredCheck, so it must only be sent in a reply.
  void read_object_for_reply(PgId id, std::string key, ByteRange range,
                             Callback<Result<StoredObject>> on_done) {
    read_record(id, std::move(key), range, RecordForm::Content, std::move(on_done));
  }
  // Returns the record as it is stored, so the data of a coded one is its locator.
  void read_verified_object(PgId id, std::string key, ByteRange range,
                            Callback<Result<StoredObject>> on_done) {
    read_record(id, std::move(key), range, RecordForm::Stored, std::move(on_done));
  }
  void mutate_object(PgId id, Mutation mutation, Callback<Result<MutationResult>> on_done,
                     AccessCheck check_access = {});
  // Has no effect unless this node is the primary of a writable activation.
  void record_write_intent(PgId id, const std::string& key, const WriteIntent& intent,
                           MonotonicTime read_time) {
    if (Pg* const pg = pgs_.find_pg(id); pg != nullptr && pg->is_active()) {
      pg->get_membership().get_active_member()->record_write_intent(key, intent, read_time);
    }
  }
  void list_keys(ListRequest request, Callback<Result<ListResult>> on_done);
  // Returns a view that covers every write to `key`, or to kAllKeys, acknowledged before this call.
  void pass_read_barrier(PgId id, std::string key, Callback<Result<PgView>> on_done);

  // Returns NodeReport::peering_pgs.
  std::vector<PgId> list_peering_pgs() const;
  // Returns NodeReport::has_overdue_peering.
  bool has_overdue_peering(std::span<const PgId> peering_pgs) const;
  size_t count_peering_pgs() const { return pgs_.get_roles().peering_pgs.size(); }
  // Returns the number of pgs whose replica set contains this node.
  size_t count_assigned_pgs() const { return pgs_.get_roles().member_count; }
  std::vector<PoolId> list_pools() const { return pgs_.list_pools(); }
  uint64_t count_primary_activations() const { return pgs_.get_roles().primary_activation_count; }
  bool is_primary(PgId id) const;
  // Returns how long a request from `start_time` has waited for the activation that serves it.
  Duration get_peering_delay(PgId id, MonotonicTime start_time) const;
  // These return null if this node has no replica of `id`.
  Pg* find_pg(PgId id) const { return pgs_.find_pg(id); }
  const Replica* find_replica(PgId id) const {
    Pg* const pg = pgs_.find_pg(id);
    return pg == nullptr ? nullptr : &pg->get_membership().get_replica();
  }
  DamageReport get_damage_report() const;
  PgContext& get_context() { return context_; }
  const PgContext& get_context() const { return context_; }
  ShardClient& get_shard_client() { return shard_client_; }
  const ShardService& get_shard_service() const { return shard_service_; }
  const CodedReader& get_coded_reader() const { return coded_reader_; }

 private:
  enum class RecordForm : uint8_t { Content, Stored };

  void set_members(PgId id, std::vector<Member> members, Epoch epoch);
  // Splits the pgs, and all state that is kept by pg. Returns the new pgs.
  std::vector<PgId> apply_layout();
  void resume_pgs();
  void read_record(PgId id, std::string key, ByteRange range, RecordForm form,
                   Callback<Result<StoredObject>> on_done);
  void read_after_barrier(PgId id, std::string key, ByteRange range, RecordForm form,
                          Callback<Result<StoredObject>> on_done);
  void finish_read(PgId id, Result<StoredObject> object, ByteRange range, RecordForm form,
                   Callback<Result<StoredObject>> on_done);
  void handle_find_object(FindObjectRequest request, Responder<ListResult> responder);
  // Returns whether this node is the primary of `id`, and no write that it has accepted can still
  // commit.
  bool is_quiescent(PgId id) const;
  Task<Result<ListResult>> list_after_barriers(ListRequest request);
  // Adds those of the pgs that pass to the sorted `views`.
  Task<Result<void>> pass_listing_barriers(PoolId pool, std::span<const uint32_t> pg_indexes,
                                           std::vector<PgView>& views,
                                           std::shared_ptr<KeySet> undecided_keys);
  Task<Result<ListResult>> list_from_views(const ListRequest& request, std::vector<PgView> views);
  tl::unexpected<Error> make_ownership_error(PgId id, std::string_view role) const;
  Task<void> run_maintenance();
  void maintain_pg(PgId id);
  void maintain_unknown_pool(PoolId pool);

  PgContext context_;
  AssignmentTracker assignments_;
  PgTable pgs_;
  ListablePgs listable_pgs_{context_, pgs_};
  PeerDispatcher dispatcher_;
  ScrubService scrub_service_;
  UsageSampler usage_sampler_{context_, pgs_};
  ShardService shard_service_{context_};
  ShardClient shard_client_{context_, shard_service_};
  SlotTableFollower slot_table_follower_{context_, pgs_, shard_service_};
  CodedReader coded_reader_{context_, shard_client_, slot_table_follower_,
                            std::bind_front(&PgHost::read_verified_object, this)};
  // Of the pools whose uploads were listed recently.
  std::map<PoolId, std::shared_ptr<UploadDirectory>> upload_directories_;
  // As in DamageReport.
  std::set<PoolId> unknown_pools_;
  Future<> maintenance_due_;
  Timer maintenance_timer_{context_.scheduler};
  TaskScope maintenance_task_;
  Timer resume_timer_{context_.scheduler};
  TaskScope read_tasks_;
  LifetimeGuard guard_;
};

}  // namespace reckon
