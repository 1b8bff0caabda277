#pragma once

#include <array>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "common/fair_queue.h"
#include "common/file_descriptor.h"
#include "runtime/callback.h"

namespace reckon::net {

// Threads that wait for sockets and move their bytes in bounded steps. Any thread runs any step, so
// the load is balanced, and the two directions of a socket run concurrently. The pool has no thread
// or descriptor before its first socket, and starts another thread only when a step finds all busy.
// One thread calls the methods. See journal/io-threads.md.
class IoThreadPool {
 public:
  enum class Direction : uint8_t { Receive, Send };
  enum class StepResult : uint8_t { Continue, AwaitSocket, Done };

  using SocketId = uint64_t;
  // Must not block or throw.
  using StepFunction = absl::AnyInvocable<StepResult(Direction)>;

  // Each `key_name` gets an equal share of the total `step_cost`.
  struct Share {
    std::string key_name;
    uint64_t step_cost = 1;
  };

  // A thread that runs out of memory calls `on_allocation_failure`, and all threads exit.
  explicit IoThreadPool(Callback<> on_allocation_failure)
      : on_allocation_failure_(std::move(on_allocation_failure)) {}
  ~IoThreadPool();

  void set_max_thread_count(size_t count);
  size_t get_thread_count();

  // Returns nothing if the process cannot create the first thread or the pool's descriptors.
  std::optional<SocketId> add_socket(int descriptor, Share share, StepFunction run_step);
  // Runs steps in `direction`, from when the socket is ready until one returns Done. If a step is
  // running, this takes effect after it.
  void start_steps(SocketId id, Direction direction);
  // Waits for the steps that are running. The socket must still be open.
  void remove_socket(SocketId id);

 private:
  enum class State : uint8_t { Idle, Waiting, Queued, Running, RunningBeforeRestart };

  struct Socket {
    State& get_state(Direction direction) { return states[static_cast<size_t>(direction)]; }

    int descriptor = -1;
    Share share;
    StepFunction run_step;
    std::array<State, 2> states{};
    bool is_being_removed = false;
  };

  struct QueuedStep {
    SocketId socket_id = 0;
    Direction direction{};
  };

  // All of these require `mutex_`. Those with a `lock` release it temporarily.
  bool start_first_thread();
  void start_thread();
  Socket* find_socket(SocketId id);
  void watch_socket(SocketId id, Socket& socket);
  void enqueue_step(QueuedStep step, Socket& socket);
  void poll_sockets(std::unique_lock<std::mutex>& lock);
  void run_next_step(std::unique_lock<std::mutex>& lock);

  void run_thread();
  void wake_thread() const;

  Callback<> on_allocation_failure_;
  FileDescriptor epoll_descriptor_;
  FileDescriptor wakeup_descriptor_;

  std::mutex mutex_;
  std::condition_variable step_ended_;
  size_t max_thread_count_ = 3;
  SocketId last_socket_id_ = 0;
  // The threads use it after add_socket() has thrown, which would corrupt an Abseil container.
  std::map<SocketId, Socket> sockets_;
  // Unusable once `is_stopping_` is set, since a failed allocation may have corrupted it.
  FairQueue<QueuedStep> steps_;
  // The threads that are starting or are blocked in epoll_wait().
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace reckon::net
