#pragma once

#include "pg/peering/membership.h"
#include "pg/peering/peering_trace.h"

namespace reckon {

// The primary's side of peering: read the record, seal its activations, stage a successor on the
// current replica set, and commit it by compare-and-swap.
class Peering {
 public:
  Peering(PgContext& context, Membership& membership)
      : context_(context), membership_(membership) {}

  // Makes attempts until it is stopped. Abandons any attempt in progress.
  void start_attempts();
  void stop_attempts() {
    tasks_.cancel_all();
    has_read_record_ = has_failed_ = false;
    start_step(Step::Map);
  }

  // Returns whether the attempts have read the record, and all members of its activation are lost.
  bool is_pg_lost() const;

  // Urgent attempts wait neither for the PeeringPacer nor behind attempts that are not urgent. The
  // setting outlasts stop_attempts().
  void set_urgent(bool is_urgent);
  bool is_urgent() const { return urgency_ != nullptr; }
  // Returns whether the other members may be serving the pg's reads, so that no attempt is urgent.
  bool may_delay_attempt() const { return has_read_record_ ? can_delay_attempt() : !is_urgent(); }

 private:
  using Step = PeeringTrace::Step;

  // An attempt's share of a window of the PgContext.
  struct Admission {
    SendPermit permit;
    SendWindow* window = nullptr;
    MonotonicTime grant_time;
  };

  // Exists while the peering is urgent.
  struct Urgency {
    explicit Urgency(Scheduler& scheduler) : trace(scheduler.get_time()), timer(scheduler) {}

    PeeringTrace trace;
    Timer timer;
  };

  void start_step(Step step, std::optional<NodeId> peer = std::nullopt);
  // Logs the trace periodically, if this node is the primary.
  void schedule_warning();
  Task<void> run_attempts();
  // With `lacks_space`, the activation is read-only.
  Task<Result<void>> run_attempt(bool lacks_space);
  void connect_to_members();
  Task<Result<void>> refresh_record();
  bool can_delay_attempt() const;
  Task<void> wait_for_pacer();
  // Has no effect if `admission` is granted.
  Task<void> wait_for_admission(Admission& admission, bool has_priority = false);
  // Never returns.
  Task<void> release_admission_at_broken_link(Admission& admission);
  Task<Result<SealReply>> seal_member(NodeId peer, SealRequest request);
  Task<Result<std::vector<SealReply>>> seal_members(PgRecord record);
  void ping_new_members(const std::set<NodeId>& former_ids);
  StageRequest plan_stage(const PgRecord& record, std::vector<SealReply>& seal_replies,
                          bool lacks_space);
  StageRequest attach_request_rows(StageRequest request, NodeId receiver,
                                   const std::vector<SealReply>& seal_replies) const;
  Task<Result<std::vector<RangeSet>>> stage_members(const StageRequest& request,
                                                    const std::vector<SealReply>& seal_replies,
                                                    Admission& admission);
  Task<Result<void>> commit_activation(const ActivatePgRequest& request, Admission& admission);

  // Calls `peer`, which may be this node. `scope` owns a local call.
  template <typename Request>
  Future<Result<typename Request::Reply>> call_member(TaskScope& scope, NodeId peer,
                                                      const Request& request, Duration timeout,
                                                      Channel channel);

  PgId get_pg() const { return membership_.get_replica().get_pg(); }

  PgContext& context_;
  Membership& membership_;
  uint64_t attempt_count_ = 0;
  std::unique_ptr<Urgency> urgency_;
  Step step_ = Step::Map;
  // Since start_attempts(). Until then, a later activation than the known one may exist.
  bool has_read_record_ = false;
  // An attempt has failed since start_attempts().
  bool has_failed_ = false;
  // Ends the latest wait for the pacer or the background window.
  Future<> delay_end_;
  Timer delay_timer_{context_.scheduler};
  TaskScope tasks_;
};

}  // namespace reckon
