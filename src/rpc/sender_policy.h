#pragma once

#include "rpc/latency_estimator.h"
#include "rpc/retry_budget.h"
#include "rpc/send_window.h"

namespace reckon {

enum class RequestKind : uint8_t { Read, Mutation };

// A window for each kind of request, so that a slow disk does not delay reads.
class RequestWindows {
 public:
  explicit RequestWindows(Scheduler& scheduler)
      : read_window_(scheduler),
        mutation_window_(scheduler, {.target_delay = kMutationTargetDelay}) {}

  SendWindow& get_window(RequestKind kind) {
    return kind == RequestKind::Read ? read_window_ : mutation_window_;
  }
  uint64_t get_in_flight_count() const {
    return read_window_.get_in_flight_count() + mutation_window_.get_in_flight_count();
  }
  bool is_overtaken(MonotonicTime send_time) const {
    return read_window_.is_overtaken(send_time) || mutation_window_.is_overtaken(send_time);
  }

 private:
  // A mutation waits in several queues in turn. With less than four times the target of reads, a
  // shortage of CPU time limits only mutations, which then starve.
  static constexpr Duration kMutationTargetDelay = 1s;

  SendWindow read_window_;
  SendWindow mutation_window_;
};

// Decides for one sender when a reply is overdue, how much work may be in flight, and whether a
// hedge, retry or poll may be sent. It pools the replies of all peers, because a client may use
// each too rarely to learn about it. No safety rule depends on it. See journal/sender-policy.md.
class SenderPolicy {
 public:
  // No reply is overdue before `min_timeout`.
  SenderPolicy(Scheduler& scheduler, Duration min_timeout)
      : latencies_(min_timeout), windows_(scheduler) {}

  Duration get_timeout() const { return latencies_.get_timeout(); }
  SendWindow& get_window(RequestKind kind) { return windows_.get_window(kind); }

  // A stall is an outage or a handshake. The backlog that it causes does not show excess demand.
  void record_stall(MonotonicTime time) { last_stall_time_ = time; }
  MonotonicTime get_last_stall_time() const { return last_stall_time_; }

  // Records that an operation has failed without being sent, which shows excess demand.
  void record_shed(MonotonicTime time) { last_shed_time_ = time; }
  MonotonicTime get_last_shed_time() const { return last_shed_time_; }

  // Counts a hedge, or a retry that would add load, unless it must not be sent.
  bool try_start_extra_send(MonotonicTime time);
  // The same for a poll. While no peer answers, only polls get the budget's probes.
  bool try_start_poll(MonotonicTime time);

  // `affects_timeout` is false for a request that is slower to execute than the others.
  void record_reply(RequestKind kind, const SendWindow::Sample& sample,
                    bool affects_timeout = true);
  // A connection that was refused at once has loaded nobody, so its credit is returned.
  void record_refused_connection(const SendWindow::Sample& sample);
  // Records a request that has no reply at `sample.end_time`. Returns false, with no effect, if a
  // later one had a prompt reply.
  bool record_silence(RequestKind kind, const SendWindow::Sample& sample);

 private:
  LatencyEstimator latencies_;
  RequestWindows windows_;
  RetryBudget budget_;
  MonotonicTime last_shed_time_ = MonotonicTime::min();
  MonotonicTime last_reply_time_ = MonotonicTime::min();
  MonotonicTime last_stall_time_ = MonotonicTime::min();
};

}  // namespace reckon
