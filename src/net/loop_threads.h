#pragma once

#include <atomic>
#include <exception>
#include <thread>
#include <vector>

#include "common/file_descriptor.h"
#include "runtime/callback.h"

namespace reckon::net {

// Lets several threads take turns at one event loop, so that the thread which has received a
// request can also wait for the disk and send the reply. One thread at a time owns the loop. It
// releases the loop to run a job, and takes it back afterwards. Another thread wakes only if an
// event arrives meanwhile. See journal/loop-threads.md.
class LoopThreads {
 public:
  struct TurnEnd {
    bool is_final = false;
    // May be null. Must not throw.
    Callback<> job;
  };

  struct Options {
    // Readable while the loop has events.
    int poller_descriptor = -1;
    // Runs the loop on the thread that owns it. It must not block while has_jobs().
    absl::AnyInvocable<TurnEnd()> run_turn;
    // Runs after a job if another thread owns the loop.
    Callback<> on_contended_job_end;
  };

  explicit LoopThreads(Options options) : options_(std::move(options)) {}

  // Runs turns until a final one, and waits for all jobs. Rethrows an exception from a turn.
  void run_turns();

  // Only the owner of the loop may call these.
  void set_max_job_count(size_t count) { max_job_count_ = count; }
  bool has_jobs() const { return job_count_ > 0; }
  // Returns whether the current turn may end with a job, because another thread can then take over.
  bool reserve_thread();

 private:
  bool create_descriptors();
  bool watch_poller(int operation, uint32_t events) const;
  void run_thread(bool is_owner);
  // Returns false after the final turn.
  bool wait_for_ownership();
  // Returns whether this thread owns the loop again.
  bool release_loop(Callback<> job) noexcept;

  Options options_;
  size_t max_job_count_ = 0;
  bool is_running_ = false;
  std::vector<std::thread> threads_;
  std::exception_ptr exception_;
  // The idle threads wait on this epoll set. It has the poller while the loop has no owner.
  FileDescriptor epoll_descriptor_;
  FileDescriptor stop_descriptor_;

  std::atomic<bool> is_owned_ = true;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> job_count_ = 0;
};

}  // namespace reckon::net
