#pragma once

#include <map>

#include "pg/pg_options.h"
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
  size_t count_permits_per_grant() const { return options_.recovery_concurrency / granted_count_; }

 private:
  bool can_grant_permit();
  void schedule_grants();

  Scheduler& scheduler_;
  const PgOptions& options_;
  size_t granted_count_ = 0;
  std::multimap<size_t, Future<>> queue_;
  bool has_new_client_request_ = false;
  MonotonicTime busy_until_;
  Timer grant_timer_;
};

}  // namespace reckon
