#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "common/units.h"
#include "gateway/s3/md5.h"
#include "net/thread_pool.h"

namespace reckon::gateway {

// Threads that hash the inputs of concurrent uploads together, in vector lanes. Thread-safe. See
// journal/s3-checksums.md.
class Md5Pool {
 public:
  // Fewer inputs get a thread each, which takes about as much CPU time and a third of the latency.
  static constexpr size_t kMinBatchSize = 4;
  // At most one in this many of the uploads in progress waits for a batch to fill.
  static constexpr size_t kUploadsPerWaitingInput = 4;

  explicit Md5Pool(size_t max_thread_count, Duration max_batch_delay = 10ms)
      : max_thread_count_(max_thread_count), max_batch_delay_(max_batch_delay) {}
  // Waits for the submitted inputs.
  ~Md5Pool() { threads_.wait_until_idle(); }

  // An upload counts as in progress while the result exists. It may outlive the pool.
  std::shared_ptr<const void> register_upload() const { return upload_token_; }

  // Consumes the blocks of `input`, and then calls `on_done` on any thread. If `may_wait`, the
  // start is delayed by up to `max_batch_delay` while other inputs are likely to arrive.
  void submit(Md5Input& input, bool may_wait, Callback<> on_done);

 private:
  struct Job {
    Md5Input* input;
    Callback<> on_done;
  };

  // These require `mutex_`. A runner is a thread that takes jobs from `queue_`.
  size_t get_batch_size() const;
  size_t get_expected_runner_count() const;
  size_t get_max_waiting_count() const;

  // These release `lock`, the first for good.
  void start_runners(std::unique_lock<std::mutex>& lock);
  void run_step(std::unique_lock<std::mutex>& lock);

  void collect_batch();
  void run_jobs();

  const size_t max_thread_count_;
  const Duration max_batch_delay_;
  const std::shared_ptr<const void> upload_token_ = std::make_shared<char>();

  std::mutex mutex_;
  std::vector<Job> waiting_jobs_;
  std::condition_variable batch_filled_;
  std::deque<Job> queue_;
  // Those in `queue_`, and those that runners have taken.
  size_t job_count_ = 0;
  size_t runner_count_ = 0;
  // One more collects a batch.
  net::ThreadPool threads_{max_thread_count_ + 1};
};

}  // namespace reckon::gateway
