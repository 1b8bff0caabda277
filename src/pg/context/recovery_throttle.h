#pragma once

#include <algorithm>
#include <map>

#include "pg/context/background_pacer.h"
#include "pg/context/pg_options.h"
#include "protocol/monitor_messages.h"
#include "runtime/task.h"

namespace reckon {

// Limits the steps of background work, such as copy pages, that one node has in flight, and makes
// them yield to client traffic.
class RecoveryThrottle {
 public:
  // The `copy_count` of work that restores no redundancy.
  static constexpr size_t kLowestPriority = SIZE_MAX;

  // A position in the queue and then the right to run one step, until it is destroyed. Its owner
  // must not wait for a second one.
  class Permit {
   public:
    // Permits are granted by ascending `copy_count`, then in order of creation.
    // `remaining_bytes` is what the owner has yet to copy, for get_progress().
    Permit(RecoveryThrottle& throttle, size_t copy_count, uint64_t remaining_bytes = 0);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    Future<> wait_for_grant() const { return grant_; }

   private:
    RecoveryThrottle& throttle_;
    bool is_repair_;
    uint64_t remaining_bytes_;
    Future<> grant_;
    std::multimap<size_t, Future<>>::iterator position_;
  };

  RecoveryThrottle(Scheduler& scheduler, const PgOptions& options);

  void record_latency(BackgroundPacer::SampleKind kind, Duration latency, MonotonicTime now) {
    pacer_.record_latency(kind, latency, now);
  }

  // Returns the size of a page that leaves each other permit its share of the pacer's window.
  // Requires that one is granted.
  size_t get_max_page_bytes() const;

  // Returns how many permits there are for each granted one. Requires that one is granted.
  size_t count_permits_per_grant() const {
    return std::max<size_t>(get_permit_limit() / granted_count_, 1);
  }

  size_t get_granted_count() const { return granted_count_; }
  bool is_repairing() const { return repair_permit_count_ > 0; }
  // Adapts the number of permits to a page whose transfer began beside `page_count` - 1 others.
  // Large appends wait behind the pages in flight, so those must not take long.
  void record_page(uint64_t page_bytes, size_t page_count, Duration duration);

  RecoveryProgress get_progress() const;

  // Admits one page at a time from a holder that is down. It lives as long as the throttle.
  SendWindow& get_fallback_window(NodeId holder) {
    return fallback_windows_.try_emplace(holder, scheduler_, SendWindowOptions{.initial_limit = 1})
        .first->second;
  }

 private:
  static constexpr double kMinPermitCount = 2;

  size_t get_permit_limit() const;
  // Returns how many steps of the first waiter's kind fit in the pacer's window.
  double count_steps_in_window() const;
  // Returns how long the first waiter must wait so that steps larger than the window keep its rate.
  Duration get_pause() const;
  void update_work_kind();
  bool can_grant_permit() const;
  void schedule_grants();

  Scheduler& scheduler_;
  const PgOptions& options_;
  size_t granted_count_ = 0;
  double permit_limit_ = 2 * kMinPermitCount;
  Duration min_page_duration_ = Duration::max();
  std::multimap<size_t, Future<>> queue_;
  // They get no samples, so their limits are constant.
  std::map<NodeId, SendWindow> fallback_windows_;
  BackgroundPacer pacer_;
  // Summed over the permits.
  uint64_t remaining_bytes_ = 0;
  // The bytes of the pages since `rate_start_time_`.
  uint64_t recent_bytes_ = 0;
  MonotonicTime rate_start_time_;
  MonotonicTime last_page_time_ = MonotonicTime::min();
  // The permits, granted or not, that do not have kLowestPriority.
  size_t repair_permit_count_ = 0;
  // Moving means of the bytes of a step.
  double repair_step_bytes_ = 0;
  double optional_step_bytes_ = kMiB;
  MonotonicTime last_grant_time_;
  MonotonicTime last_release_time_;
  Timer grant_timer_;
};

}  // namespace reckon
