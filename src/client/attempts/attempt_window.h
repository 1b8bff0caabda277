#pragma once

#include <boost/intrusive/list.hpp>

#include "client/attempts/delay_limit.h"
#include "client/attempts/durations.h"
#include "client/attempts/service_order.h"
#include "rpc/latency_estimator.h"
#include "runtime/scheduler.h"

namespace reckon {

enum class RequestKind : uint8_t { Read, Mutation };

struct AttemptWindowOptions {
  // No reply is overdue earlier.
  Duration min_read_timeout;
  Duration min_mutation_timeout;
  // The queue delays that the window steers toward.
  Duration read_target_delay;
  Duration mutation_target_delay;
  // Up to DelayLimit::kInitialLimit attempts may always be in flight if their sizes total less.
  size_t min_size_bytes = 0;
};

// Bounds the first attempts that a client has in flight on one channel, to all nodes together, and
// estimates when a reply is overdue. The excess waits here, where it loads nobody else.
//
// Reads and mutations wait in one ServiceOrder, except that reads pass mutations that a slow disk
// holds back. See journal/client-attempts.md.
class AttemptWindow {
 public:
  // The right to have one attempt in flight, until it is released or destroyed.
  class Permit : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `start_time`, `timeout` and `size_bytes` are those of the operation.
    Permit(AttemptWindow& window, RequestKind kind, MonotonicTime start_time, Duration timeout,
           size_t size_bytes = 0)
        : window_(window),
          kind_(kind),
          start_time_(start_time),
          timeout_(timeout),
          size_bytes_(size_bytes),
          initial_counts_(window.order_.record_operation()) {}
    Permit(const Permit&) = delete;
    ~Permit() { release(); }

    bool is_granted() const { return is_granted_; }
    bool is_waiting() const { return is_linked(); }

    // Both require that the permit is neither granted nor waiting.
    bool try_acquire();
    // Follows a failed try_acquire(). `on_granted` never runs inside a call to the window.
    void wait_for_grant(Callback<> on_granted);
    void release();

   private:
    friend class AttemptWindow;

    bool fits_window() const;
    void mark_granted();

    AttemptWindow& window_;
    const RequestKind kind_;
    const MonotonicTime start_time_;
    const Duration timeout_;
    const size_t size_bytes_;
    const ServiceOrder::Counts initial_counts_;
    bool is_granted_ = false;
    Callback<> on_granted_;
  };

  AttemptWindow(Scheduler& scheduler, const AttemptWindowOptions& options);

  // Returns the longest latency that recent replies suggest.
  Duration get_timeout(RequestKind kind, bool opens_connection) const;
  // Returns what a new connection adds to it.
  Duration get_connect_timeout() const;
  // Returns the age at which an unanswered attempt has exceeded the target delay.
  Duration get_max_silence(RequestKind kind) const;
  // Returns whether `latency` is far above that of the other recent reads.
  bool is_slow_read(Duration latency, bool has_opened_connection) const;
  // Returns whether no recent reply has shown a queue.
  bool has_low_queue_delay(RequestKind kind, MonotonicTime time) const;
  // Returns whether demand has recently exceeded capacity.
  bool has_overload() const { return order_.has_overload(); }
  bool has_waiters(RequestKind kind) const { return !get_queue(kind).waiters.empty(); }

  void record_round_trip(Duration latency);
  // Call these before the permit of the attempt is released. `sync_latency` is from the reply.
  void record_reply(RequestKind kind, Duration latency, bool has_opened_connection,
                    MonotonicTime time, std::chrono::milliseconds sync_latency = {});
  // For a refusal with Overloaded.
  void record_overload(RequestKind kind, MonotonicTime time);
  // For an overdue attempt that nothing has overtaken. That shrinks the window, but shows no queue,
  // because broken links look the same.
  void record_silence(RequestKind kind, MonotonicTime time);
  // For evidence that a fault, and no queue, has caused the recent delays.
  void restore_initial_limits();

  // For an overdue attempt whose connection is transferring data.
  void record_transfer(MonotonicTime time) { last_transfer_time_ = time; }
  // Returns whether a slow link explains the wait for a permit: an attempt is transferring data,
  // and operations do not start faster than they finish.
  bool is_delayed_by_transfer(MonotonicTime time) const {
    return last_transfer_time_ >= time - durations::kMaxTimeout && !has_overload();
  }

 private:
  struct Queue {
    LatencyEstimator latencies;
    DelayLimit limit;
    size_t in_flight_count = 0;
    size_t in_flight_bytes = 0;
    MonotonicTime high_delay_time = MonotonicTime::min();
    boost::intrusive::list<Permit, boost::intrusive::constant_time_size<false>> waiters;
  };

  Queue& get_queue(RequestKind kind) { return kind == RequestKind::Read ? reads_ : mutations_; }
  const Queue& get_queue(RequestKind kind) const {
    return kind == RequestKind::Read ? reads_ : mutations_;
  }
  Duration get_target_delay(RequestKind kind) const;
  double get_backlog_factor(const Queue& queue, MonotonicTime time) const;
  double get_max_increase(const Queue& queue, Duration latency) const;
  void adjust_limit(RequestKind kind, Duration latency, MonotonicTime time);
  void schedule_grants();
  void grant_permits();
  // Returns null if no waiter may start.
  Permit* select_waiter(bool prefers_newest);

  Scheduler& scheduler_;
  const AttemptWindowOptions options_;
  Queue reads_;
  Queue mutations_;
  ServiceOrder order_;
  MonotonicTime last_transfer_time_ = MonotonicTime::min();
  Timer grant_timer_{scheduler_};
};

}  // namespace reckon
