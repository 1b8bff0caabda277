#include "pg/write/replicator.h"

#include "common/event_counter.h"
#include "pg/context/entry_group.h"
#include "protocol/large_object.h"
#include "store/log/block_checksums.h"

namespace reckon {
namespace {

// An append waits for up to two log writes, each shorter than NodeOptions::disk_stall_timeout.
constexpr int kLateReplyTimeoutFactor = 8;
// Probes renew a report several times in this period, but only while their activation lasts.
constexpr Duration kFullReportLifetime = 2s;

Channel choose_append_channel(const std::vector<LogEntry>& entries) {
  // A writer sends its first chunks while its marker is pending, and they keep its channel.
  const auto needs_bulk_channel = [](const StoredObject& object) {
    return object.data.size() >= kMinBulkSize ||
           (object.info.exists() && get_key_space(object.key) == KeySpace::Upload &&
            object.info.tag != kMultipartTag);
  };
  return std::ranges::any_of(entries, needs_bulk_channel, &LogEntry::object) ? Channel::Bulk
                                                                             : Channel::Data;
}

std::vector<std::string> list_block_checksums(const std::vector<LogEntry>& entries) {
  std::vector<std::string> list;
  for (size_t index = 0; index < entries.size(); ++index) {
    const std::string_view checksums = find_precomputed_checksums(entries[index].object.data);
    if (checksums.empty()) continue;
    list.resize(index);
    list.emplace_back(checksums);
  }
  return list;
}

}  // namespace

Replicator::Replicator(ActivationContext& context, Callback<Sequence> on_commit)
    : context_(context),
      node_(context.node),
      on_commit_(std::move(on_commit)),
      local_durable_end_(context.activation.start_after),
      commit_notice_timer_(node_.scheduler) {
  for (const Member& member : std::span(context.activation.members).subspan(1)) {
    send_append(followers_.emplace_back(member.node_id, local_durable_end_, node_));
  }
}

void Replicator::append_entry(LogEntry entry) {
  node_.store.append_entry(context_.get_pg(), std::move(entry));
  context_.replica.record_append();
  if (!std::exchange(is_flush_scheduled_, true)) {
    node_.scheduler.defer(guard_.bind([this] { flush_entries(); }));
  }
}

std::optional<NodeId> Replicator::find_full_member() {
  if (node_.store.get_usage().is_full) return node_.self.node_id;
  for (Follower& follower : followers_) {
    if (is_reported_full(follower)) {
      schedule_probe(follower);
      return follower.node_id;
    }
  }
  return std::nullopt;
}

bool Replicator::is_reported_full(const Follower& follower) const {
  const auto report = node_.full_peers.find(follower.node_id);
  return report != node_.full_peers.end() &&
         node_.scheduler.get_time() - report->second < kFullReportLifetime;
}

std::optional<NodeId> Replicator::find_slowest_member() const {
  if (context_.replica.get_state().pending.empty()) return std::nullopt;
  const auto follower = std::ranges::min_element(followers_, {}, &Follower::durable_end);
  const bool is_local = follower == followers_.end() || local_durable_end_ <= follower->durable_end;
  return is_local ? node_.self.node_id : follower->node_id;
}

void Replicator::flush_entries() {
  is_flush_scheduled_ = false;
  for (Follower& follower : followers_) send_entries(follower);
  node_.store.sync_changes(guard_.bind([this, end = context_.replica.get_state().get_end()] {
    local_durable_end_ = end;
    advance_watermark();
  }));
}

void Replicator::send_entries(Follower& follower) {
  while (follower.sent_end < context_.replica.get_state().get_end()) {
    if (!follower.window.is_open(node_.scheduler.get_time())) {
      RECKON_COUNT_EVENT("pg_append_delayed");
      return follower.window.add_waiter(follower.window_waiter,
                                        [this, &follower] { send_entries(follower); });
    }
    send_append(follower);
  }
}

void Replicator::send_append(Follower& follower, bool needs_bulk_channel) {
  const MonotonicTime time = node_.scheduler.get_time();
  const ReplicaState& state = context_.replica.get_state();
  AppendRequest request{
      .pg = context_.get_pg(), .activation = context_.activation.id, .committed = state.committed};
  if (!follower.has_replied) request.record = context_.replica.get_record();
  size_t entry_count = state.get_end() - follower.sent_end;
  if (!follower.window.is_open(time)) {
    entry_count = 0;
  } else if (follower.window.is_limited(time)) {
    entry_count = std::min(entry_count, node_.options.append_window.min_limit);
  }
  const auto first_entry = state.pending.begin() + (follower.sent_end - state.committed);
  request.entries.assign(first_entry, first_entry + entry_count);
  request.block_checksums = list_block_checksums(request.entries);
  follower.sent_end += entry_count;
  follower.sent_watermark = state.committed;
  // Channels are not ordered with each other, so the channel changes only when it is idle.
  const bool is_idle = follower.in_flight_count++ == 0;
  if (is_idle) follower.channel = choose_append_channel(request.entries);
  if (needs_bulk_channel) follower.channel = Channel::Bulk;
  if (follower.channel == Channel::Bulk && entry_count > 0) follower.bulk_end = follower.sent_end;

  const SentAppend sent{follower.sent_end, follower.rewind_count, time, follower.channel};
  // The window relies on the order of one connection.
  auto record_result = node_.append_pacer.record_append(
      follower.window, follower.channel == Channel::Data ? entry_count : 0);
  auto on_reply =
      guard_.bind([this, &follower, sent](const Result<AppendReply>& reply, bool has_timed_out) {
        if (has_timed_out) return handle_late_reply(follower, sent, *reply);
        handle_append_reply(follower, sent, reply);
      });
  node_.messenger.call(node_.get_destination(follower.node_id), request,
                       {.timeout = node_.options.peer_timeout,
                        .channel = follower.channel,
                        .late_reply_timeout = kLateReplyTimeoutFactor * node_.options.peer_timeout,
                        // The first append tells the follower the connection for reverse calls.
                        .allows_datagram = is_idle && follower.has_replied && entry_count > 0 &&
                                           follower.channel == Channel::Data},
                       [record_result = std::move(record_result), on_reply = std::move(on_reply),
                        has_timed_out = false](const Result<AppendReply>& reply) mutable {
                         if (!has_timed_out) record_result(reply);
                         on_reply(reply, has_timed_out);
                         has_timed_out = has_error_code(reply, ErrorCode::Timeout);
                       });
}

// In a general overload, a peer that answers late must not be reported as silent. A peer that alone
// is so slow is faulty, and its timeouts stand.
// Either way the entries are durable, and on a slow disk no probe would be answered in time either.
void Replicator::handle_late_reply(Follower& follower, const SentAppend& sent,
                                   const AppendReply& reply) {
  if (node_.append_pacer.are_most_peers_slow()) {
    RECKON_COUNT_EVENT("pg_late_append_reply");
    node_.services.record_peer_response(follower.node_id,
                                        node_.scheduler.get_time() - sent.send_time,
                                        /*has_answered=*/true);
  }
  record_durable_end(follower, reply);
  // Behind the large entries of other pgs, no reply on that channel may be timely.
  if (sent.channel == Channel::Bulk) resend_missing_entries(follower, sent);
  advance_watermark();
}

void Replicator::record_durable_end(Follower& follower, const AppendReply& reply) const {
  const Sequence reported_end = std::min(reply.durable_end, context_.replica.get_state().get_end());
  follower.durable_end = std::max(follower.durable_end, reported_end);
  follower.sent_end = std::max(follower.sent_end, follower.durable_end);
}

void Replicator::handle_append_reply(Follower& follower, const SentAppend& sent,
                                     const Result<AppendReply>& reply) {
  if (has_error_code(reply, ErrorCode::Sealed)) return context_.seal_activation();
  --follower.in_flight_count;
  if (!has_error_code(reply, ErrorCode::Timeout) || !node_.append_pacer.is_timeout_expected()) {
    node_.services.record_peer_response(
        follower.node_id, node_.scheduler.get_time() - sent.send_time, reply.has_value());
  }
  // A full store may answer too late to renew its report.
  if (reply ? reply->is_store_full : is_reported_full(follower)) {
    node_.full_peers[follower.node_id] = node_.scheduler.get_time();
  }
  if (!reply) return schedule_probe(follower);

  follower.has_replied = true;
  if (reply->is_store_full) {
    schedule_probe(follower);
  } else {
    node_.full_peers.erase(follower.node_id);
    follower.probe_backoff.reset();
  }

  record_durable_end(follower, *reply);
  resend_missing_entries(follower, sent);
  advance_watermark();
}

void Replicator::resend_missing_entries(Follower& follower, const SentAppend& sent) {
  if (follower.durable_end >= sent.end || follower.rewind_count != sent.rewind_count) return;
  // `sent` may have overtaken entries that have timed out on a slow link, and each resend would
  // queue another copy behind them. Only an append that follows them shows whether they are lost.
  if (sent.channel != Channel::Bulk && follower.durable_end < follower.bulk_end) {
    return send_append(follower, /*needs_bulk_channel=*/true);
  }
  RECKON_COUNT_EVENT("pg_entries_resent");
  ++follower.rewind_count;
  follower.sent_end = follower.durable_end;
  follower.bulk_end = 0;
  send_entries(follower);
}

// A probe repeats no entries, so a slow member gets no extra load. Its reply reveals any gap.
void Replicator::schedule_probe(Follower& follower) {
  if (follower.probe_timer.is_running()) return;
  follower.probe_timer.start(follower.probe_backoff.get_next_delay(node_.scheduler),
                             [this, &follower] { send_append(follower); });
}

void Replicator::advance_watermark() {
  Sequence watermark = local_durable_end_;
  for (const Follower& follower : followers_) watermark = std::min(watermark, follower.durable_end);
  const ReplicaState& state = context_.replica.get_state();
  if (watermark <= state.committed) return;
  const size_t entry_count = count_committable_entries(state.pending, watermark - state.committed);
  if (entry_count == 0) return;
  watermark = state.committed + entry_count;

  context_.replica.apply_watermark(state.activation, watermark);
  if (!commit_notice_timer_.is_running()) {
    commit_notice_timer_.start(node_.options.commit_notice_delay,
                               [this] { send_commit_notices(); });
  }
  on_commit_(watermark);
}

void Replicator::send_commit_notices() {
  const CommitNotice notice{context_.get_pg(), context_.activation.id, context_.get_committed()};
  for (Follower& follower : followers_) {
    if (std::exchange(follower.sent_watermark, notice.committed) < notice.committed) {
      node_.messenger.send_notice(node_.get_destination(follower.node_id), notice,
                                  CallOptions{.allows_datagram = true});
    }
  }
}

}  // namespace reckon
