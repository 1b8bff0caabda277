#pragma once

#include "rpc/request_scheduler.h"
#include "runtime/task.h"

namespace reckon::gateway {

// Shares the time that one thread spends on large HTTP bodies among access keys, by bytes, and
// bounds it in each loop iteration. See journal/s3-fair-shares.md.
class BodyScheduler {
 public:
  explicit BodyScheduler(Scheduler& loop) : steps_(kOptions, loop) {}

  // Completes when a connection of `key_name` may transfer `size_bytes`.
  Future<> wait_for_turn(const std::string& key_name, size_t size_bytes);

 private:
  static constexpr RequestSchedulerOptions kOptions{.max_credit_bytes = 5 * kMiB};

  RequestScheduler steps_;
};

}  // namespace reckon::gateway
