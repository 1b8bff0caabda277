#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/object.h"
#include "rpc/request_scheduler.h"
#include "runtime/transport.h"

namespace reckon {

struct FairSchedulerOptions {
  RequestSchedulerOptions read{
      .min_request_bytes = 4 * kKiB, .min_window_bytes = 256 * kKiB, .max_credit_bytes = 4 * kMiB};
  RequestSchedulerOptions small_write{.min_request_bytes = 4 * kKiB,
                                      .min_window_bytes = 256 * kKiB,
                                      .max_credit_bytes = 256 * kKiB};
  RequestSchedulerOptions bulk_write{
      .min_window_bytes = kMiB, .max_credit_bytes = 5 * kMiB, .min_target_latency = 8ms};
  // A mutation with at least this much data is large.
  uint64_t min_bulk_write_bytes = kMinBulkSize;
  // Access keys compete for this long after two have sent requests. It is long, because the first
  // request of a key waits behind the backlog that another has built up in the sockets.
  Duration key_contention_duration = 1h;
};

// Shares a storage node, or one thread of a gateway, among access keys. Each class of requests has
// its own RequestScheduler, so that none waits behind another. See journal/node-scheduler.md.
class FairScheduler {
 public:
  FairScheduler(const FairSchedulerOptions& options, Scheduler& scheduler)
      : options_(options),
        reads_(options.read, scheduler),
        small_writes_(options.small_write, scheduler),
        bulk_writes_(options.bulk_write, scheduler) {}

  RequestScheduler& get_read_scheduler() { return reads_; }
  RequestScheduler& get_write_scheduler(bool is_bulk) {
    return is_bulk ? bulk_writes_ : small_writes_;
  }
  bool is_bulk_write(const StoredObject& object) const {
    return object.data.size() >= options_.min_bulk_write_bytes;
  }

  // Records a request of `key_name`, and returns whether another key has recently sent one.
  bool detect_key_contention(const std::string& key_name, MonotonicTime time);

  // The size of a read is unknown beforehand, so a key pays for the mean of its recent ones.
  uint64_t estimate_read_size(const std::string& key_name, const ByteRange& range) const;
  void record_read_size(const std::string& key_name, uint64_t size_bytes);

 private:
  const FairSchedulerOptions& options_;
  RequestScheduler reads_;
  RequestScheduler small_writes_;
  RequestScheduler bulk_writes_;
  std::optional<std::string> last_key_name_;
  MonotonicTime key_contention_end_time_ = MonotonicTime::min();
  absl::flat_hash_map<std::string, uint64_t> mean_read_sizes_;
};

}  // namespace reckon
