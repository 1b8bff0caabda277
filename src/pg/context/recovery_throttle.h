#pragma once

#include <algorithm>
#include <map>

#include "pg/context/pg_options.h"
#include "runtime/task.h"

namespace reckon {

// Limits the copy pages that one node has in flight, and makes them yield to client traffic.
class RecoveryThrottle {
 public:
  // A position in the queue and then the right to copy one page, until it is destroyed.
  class Permit {
   public:
    // Permits are granted by ascending `copy_count`, then in order of creation.
    Permit(RecoveryThrottle& throttle, size_t copy_count);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    Future<> wait_for_grant() const { return grant_; }

   private:
    RecoveryThrottle& throttle_;
    Future<> grant_;
    std::multimap<size_t, Future<>>::iterator position_;
  };

  RecoveryThrottle(Scheduler& scheduler, const PgOptions& options);

  void record_client_request() { has_new_client_request_ = true; }

  // Returns whether the node has recently served a client.
  bool has_client_traffic();

  // Returns how many permits there are for each granted one. Requires that one is granted.
  size_t count_permits_per_grant() const {
    return std::max<size_t>(get_permit_limit() / granted_count_, 1);
  }

  size_t get_granted_count() const { return granted_count_; }
  // Adapts the number of permits to a page whose transfer began beside `page_count` - 1 others.
  // Large appends wait behind the pages in flight, so those must not take long.
  void record_page(uint64_t page_bytes, size_t page_count, Duration duration);

 private:
  static constexpr double kMinPermitCount = 2;

  size_t get_permit_limit() const {
    return std::min(options_.recovery_concurrency, static_cast<size_t>(permit_limit_));
  }
  bool can_grant_permit();
  void schedule_grants();

  Scheduler& scheduler_;
  const PgOptions& options_;
  size_t granted_count_ = 0;
  double permit_limit_ = 2 * kMinPermitCount;
  Duration min_page_duration_ = Duration::max();
  std::multimap<size_t, Future<>> queue_;
  bool has_new_client_request_ = false;
  MonotonicTime busy_until_;
  Timer grant_timer_;
};

}  // namespace reckon
