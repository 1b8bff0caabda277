#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "pg/peering/peering.h"

namespace reckon {

// What the pgs of one node keep up to date, so that no report has to visit them all.
struct PgRoles {
  // The pgs whose primary is this node but which are not serving, except the deferred ones.
  absl::btree_set<PgId> peering_pgs;
  // The pgs that await resume_work(). Those with a waiting request come first. An id may be stale.
  std::deque<PgId> suspended_pgs;
  // The number of pgs whose replica set contains this node.
  size_t member_count = 0;
  // How often a pg has become active with this node as its primary.
  uint64_t primary_activation_count = 0;
};

// One pg on one storage node that is in its replica set or still holds some of its data.
class Pg {
 public:
  Pg(PgContext& context, PgRoles& roles, Replica replica);

  Membership& get_membership() { return membership_; }
  bool is_member() const { return !membership_.get_members().empty(); }
  bool is_primary() const {
    return is_member() && membership_.get_members().front() == context_.self;
  }
  bool is_active() const { return membership_.get_active_member() != nullptr; }
  // When the pg last became active or inactive, or got other members.
  MonotonicTime get_last_change_time() const { return last_change_time_; }
  bool is_joining() const { return is_member() && !is_active() && !membership_.is_retained(); }
  // Returns whether this node is a joining primary, and a listing should ask another member.
  bool defers_listing() const {
    return is_joining() && is_primary() && !is_deferred_ && peering_.may_delay_attempt();
  }
  // Requires that the pg is not active. Returns whether a routine failover would have ended.
  bool is_peering_overdue() const;
  tl::unexpected<Error> make_peering_error() const;

  // Ends any activation, and suspends the pg. `members` is the replica set of `epoch`, which may be
  // the node's next one, or empty if this node is not in it.
  void set_members(std::vector<Member> members, Epoch epoch);
  // Starts peering, if the pg is suspended. Requires that the node has applied that epoch.
  void resume_work();

  // Has the primary peer without delay, because a request needs the pg. Requires that this node is
  // a member and not active.
  void expedite_peering();

  // Expedites peering. Calls `on_done` when the pg starts to serve or its replica set changes, or
  // with Unavailable after `activation_timeout`. Fails at once if the pg is lost.
  void wait_for_change(Callback<Result<void>> on_done);

  // Runs `task` for as long as this pg exists.
  void spawn_task(Task<void> task) { tasks_.spawn(std::move(task)); }

  void handle_sealed_notice(const SealedNotice& notice);
  void run_maintenance();

 private:
  void handle_membership_change();
  void start_work();
  void start_peering();
  Task<void> peer_after_delay(Duration delay);
  bool should_peer_eagerly();
  void set_urgent();
  void notify_waiters(const Result<void>& result);
  void send_sealed_notice(bool is_urgent);
  void announce_read_only_activation();
  Task<void> poll_record();

  PgContext& context_;
  PgRoles& roles_;
  PgId id_;
  Membership membership_;
  Peering peering_;
  bool is_suspended_ = false;
  // The pg seems empty, so its primary peers late unless a request needs it.
  bool is_deferred_ = false;
  MonotonicTime last_change_time_;
  // When the peering last became urgent.
  MonotonicTime urgency_time_;
  // From `last_change_time_` to the next SealedNotice of a member that is not active.
  Duration notice_delay_{};
  std::vector<Callback<Result<void>>> waiters_;
  Timer waiter_timer_;
  TaskScope poll_task_;
  TaskScope tasks_;
};

}  // namespace reckon
