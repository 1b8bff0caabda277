#include "gateway/payload/md5_pool.h"

#include <algorithm>
#include <utility>

#include "common/event_counter.h"

namespace reckon::gateway {
namespace {

// A new job joins a batch after at most this many blocks, which take about 200 us.
constexpr size_t kMd5StepBlockCount = 1024;

}  // namespace

size_t Md5Pool::get_batch_size() const { return job_count_ >= kMinBatchSize ? kMd5LaneCount : 1; }

size_t Md5Pool::get_expected_runner_count() const {
  return std::min(max_thread_count_, (job_count_ + get_batch_size() - 1) / get_batch_size());
}

size_t Md5Pool::get_max_waiting_count() const {
  const auto upload_count = static_cast<size_t>(upload_token_.use_count() - 1);
  return std::min(kMd5LaneCount, upload_count / kUploadsPerWaitingInput);
}

void Md5Pool::submit(Md5Input& input, bool may_wait, Callback<> on_done) {
  std::unique_lock lock(mutex_);
  if (!may_wait || get_max_waiting_count() < kMinBatchSize) {
    queue_.push_back({&input, std::move(on_done)});
    ++job_count_;
    return start_runners(lock);
  }
  waiting_jobs_.push_back({&input, std::move(on_done)});
  const size_t waiting_count = waiting_jobs_.size();
  const bool is_filled = waiting_count >= get_max_waiting_count();
  lock.unlock();
  if (waiting_count == 1) threads_.submit([this] { collect_batch(); });
  if (is_filled) batch_filled_.notify_one();
}

void Md5Pool::collect_batch() {
  std::unique_lock lock(mutex_);
  batch_filled_.wait_for(lock, max_batch_delay_,
                         [&] { return waiting_jobs_.size() >= get_max_waiting_count(); });
  job_count_ += waiting_jobs_.size();
  std::ranges::move(waiting_jobs_, std::back_inserter(queue_));
  waiting_jobs_.clear();
  start_runners(lock);
}

void Md5Pool::start_runners(std::unique_lock<std::mutex>& lock) {
  const size_t new_count = std::max(runner_count_, get_expected_runner_count()) - runner_count_;
  runner_count_ += new_count;
  lock.unlock();
  for (size_t index = 0; index < new_count; ++index) threads_.submit([this] { run_jobs(); });
}

void Md5Pool::run_jobs() {
  std::unique_lock lock(mutex_);
  // If the queue is empty, other runners have every job, and they return the unfinished ones.
  while (!queue_.empty() && runner_count_ <= get_expected_runner_count()) run_step(lock);
  --runner_count_;
}

void Md5Pool::run_step(std::unique_lock<std::mutex>& lock) {
  std::vector<Job> jobs;
  std::vector<Md5Input*> inputs;
  size_t block_count = kMd5StepBlockCount;
  for (; jobs.size() < get_batch_size() && !queue_.empty(); queue_.pop_front()) {
    inputs.push_back(jobs.emplace_back(std::move(queue_.front())).input);
    block_count = std::min(block_count, inputs.back()->block_count);
  }
  // The end of a batch can leave jobs that now get a thread each.
  if (queue_.empty()) {
    lock.unlock();
  } else {
    start_runners(lock);
  }
  if (inputs.size() > 1) RECKON_COUNT_EVENT("gateway_md5_step_batched");
  hash_md5_blocks(inputs, block_count);
  const auto finished =
      std::ranges::partition(jobs, [](const Job& job) { return job.input->block_count > 0; });

  lock.lock();
  job_count_ -= finished.size();
  std::move(jobs.begin(), finished.begin(), std::back_inserter(queue_));
  if (finished.empty()) return;
  lock.unlock();
  for (Job& job : finished) std::exchange(job.on_done, nullptr)();
  lock.lock();
}

}  // namespace reckon::gateway
