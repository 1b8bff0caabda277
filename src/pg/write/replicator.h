#pragma once

#include "pg/context/activation_context.h"
#include "runtime/backoff.h"

namespace reckon {

// The primary's side of replication. Commits an entry once every member has it on disk.
class Replicator {
 public:
  // Tells the other members that the activation has started. Calls `on_commit` with each new
  // watermark.
  Replicator(ActivationContext& context, Callback<Sequence> on_commit);

  // Adds the next entry to the local log, and sends it at the end of the loop iteration.
  void append_entry(LogEntry entry);

  // Returns a member whose store is full, and keeps asking that member until it has space.
  std::optional<NodeId> find_full_member();
  // Returns the member with the fewest durable entries, if any entry is pending.
  std::optional<NodeId> find_slowest_member() const;

 private:
  struct Follower {
    Follower(NodeId id, Sequence end, PgContext& node)
        : node_id(id),
          sent_end(end),
          durable_end(end),
          sent_watermark(end),
          probe_timer(node.scheduler),
          window(node.append_pacer.get_window(id)) {}

    NodeId node_id;
    Sequence sent_end;
    Sequence durable_end;
    Sequence sent_watermark;
    bool has_replied = false;
    // Counts the times that `sent_end` was moved back, so that one gap causes one resend.
    uint64_t rewind_count = 0;
    size_t in_flight_count = 0;
    Channel channel = Channel::Data;
    // The end of the entries that were sent on Channel::Bulk since the last rewind.
    Sequence bulk_end = 0;
    Backoff probe_backoff{10ms, 500ms};
    Timer probe_timer;
    SendWindow& window;
    SendWindow::Waiter window_waiter;
  };

  struct SentAppend {
    Sequence end;
    uint64_t rewind_count;
    MonotonicTime send_time;
    Channel channel;
  };

  bool is_reported_full(const Follower& follower) const;
  void flush_entries();
  // Sends the unsent entries as the window permits.
  void send_entries(Follower& follower);
  void send_append(Follower& follower, bool needs_bulk_channel = false);
  void handle_append_reply(Follower& follower, const SentAppend& sent,
                           const Result<AppendReply>& reply);
  void handle_late_reply(Follower& follower, const SentAppend& sent, const AppendReply& reply);
  void record_durable_end(Follower& follower, const AppendReply& reply) const;
  // Resends the entries that the follower lacked when it answered `sent`, if they are lost.
  void resend_missing_entries(Follower& follower, const SentAppend& sent);
  void schedule_probe(Follower& follower);
  void advance_watermark();
  void send_commit_notices();

  ActivationContext& context_;
  PgContext& node_;
  Callback<Sequence> on_commit_;
  std::list<Follower> followers_;
  Sequence local_durable_end_;
  bool is_flush_scheduled_ = false;
  Timer commit_notice_timer_;
  LifetimeGuard guard_;
};

}  // namespace reckon
