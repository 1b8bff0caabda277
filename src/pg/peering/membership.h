#pragma once

#include "pg/peering/active_member.h"

namespace reckon {

// A store's side of peering for one pg: which activation it has staged, serves or has sealed.
class Membership {
 public:
  // Calls `on_change` after an activation has started or ended.
  Membership(PgContext& context, Replica replica, Callback<> on_change);

  Replica& get_replica() { return replica_; }
  // Returns null unless this store serves an activation.
  ActiveMember* get_active_member() const { return active_member_.get(); }
  // Fails with Sealed, or with Unavailable if `activation` is staged and may yet start.
  Result<ActiveMember*> find_active_member(ActivationId activation) const;

  // The pg's replica set under the current map; empty if that does not contain this node.
  const std::vector<Member>& get_members() const { return members_; }
  ActivationId get_sealed_through() const { return sealed_through_; }
  // Returns whether the primary may be serving an activation that this store has sealed, and not
  // learn of that from the map.
  bool may_have_sealed_alone() const { return !staged_ && last_staged_members_ == members_; }
  bool is_staged_read_only() const { return staged_ && staged_->undecided_keys; }

  // Whether this store has sealed a writable activation that it served, and has been in the replica
  // set at every epoch since. No successor can then commit an entry that it has not stored.
  bool is_retained() const { return is_retained_; }
  // Returns whether is_retained() would hold after a change of members that keeps this node.
  bool can_be_retained() const {
    return active_member_ ? active_member_->is_writable() : is_retained_;
  }
  // For a new child of a pg for which can_be_retained() held. Call it before set_members().
  void inherit_retention() { is_retained_ = true; }
  // Returns whether a read of `key` can pass during peering. See journal/reads-during-peering.md.
  bool can_read_while_sealed(std::string_view key) const;

  void seal_through(ActivationId activation);
  // Also seals every activation and attempt from before `epoch`, whose replica set is `members`.
  void set_members(std::vector<Member> members, Epoch epoch);

  // Seals what `record` supersedes, and starts the staged activation if `record` names it.
  void apply_record(const PgRecord& record);

  // Seals an activation that is read-only because this store lacked space, once it has some.
  // Returns whether it did.
  bool seal_if_space_is_free();

  Task<Result<SealReply>> handle_peering_request(SealRequest request);
  Task<Result<StageReply>> handle_peering_request(StageRequest request);

 private:
  struct StagedAttempt {
    ActivationId id;
    // Set if the attempt is read-only.
    std::optional<KeySet> undecided_keys;
    // Repetitions of the StageRequest share one fetch of request rows. `running_fetch` expires when
    // that ends. `fetched_through` is valid while the store has `fetch_purge_floor`.
    std::weak_ptr<void> running_fetch;
    Sequence fetched_through = 0;
    Sequence fetch_purge_floor = 0;
  };

  Result<void> begin_stage(const StageRequest& request);
  Result<void> check_staged(ActivationId activation) const;
  // These fail with NoSpace if the stage cannot become durable.
  Result<void> check_space();
  Task<Result<void>> sync_stage();
  Task<Result<void>> wait_for_space_error();
  // Returns whether the activation starts before this store has fetched the rows that it lacks.
  bool should_defer_request_rows(const StageRequest& request) const;
  Task<Result<void>> fetch_request_rows(const StageRequest& request);

  PgContext& context_;
  Replica replica_;
  Callback<> on_change_;
  std::vector<Member> members_;
  // Of the last attempt that this process has staged.
  std::vector<Member> last_staged_members_;
  // This store refuses every activation up to this one, for good.
  ActivationId sealed_through_;
  bool is_retained_ = false;
  bool has_lacked_space_ = false;
  // At most one of these two is set.
  std::optional<StagedAttempt> staged_;
  std::unique_ptr<ActiveMember> active_member_;
};

}  // namespace reckon
