#include "net/parallel_loop.h"

#include <atomic>
#include <memory>

namespace reckon::net {
namespace {

// A worker may start after run_in_parallel() has returned. It then finds no item, and so does not
// use `run_item_`.
class ParallelLoop {
 public:
  ParallelLoop(size_t item_count, absl::FunctionRef<void(size_t)> run_item)
      : item_count_(item_count), run_item_(run_item) {}

  void run_remaining_items() {
    size_t count = 0;
    for (size_t index = next_index_++; index < item_count_; index = next_index_++, ++count) {
      run_item_(index);
    }
    const std::lock_guard lock(mutex_);
    finished_count_ += count;
    if (finished_count_ == item_count_) all_finished_.notify_one();
  }

  void wait_until_finished() {
    std::unique_lock lock(mutex_);
    all_finished_.wait(lock, [this] { return finished_count_ == item_count_; });
  }

 private:
  const size_t item_count_;
  const absl::FunctionRef<void(size_t)> run_item_;
  std::atomic<size_t> next_index_ = 0;
  std::mutex mutex_;
  std::condition_variable all_finished_;
  size_t finished_count_ = 0;
};

}  // namespace

void run_in_parallel(ThreadPool& threads, size_t worker_count, size_t item_count,
                     absl::FunctionRef<void(size_t)> run_item) {
  const auto loop = std::make_shared<ParallelLoop>(item_count, run_item);
  for (size_t count = 0; count < worker_count; ++count) {
    try {
      threads.submit([loop] { loop->run_remaining_items(); });
    } catch (const std::bad_alloc&) {
      // An exception would destroy `run_item` while the earlier workers use it.
      break;
    }
  }
  loop->run_remaining_items();
  loop->wait_until_finished();
}

}  // namespace reckon::net
