#include "net/io_thread_pool.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <span>

#include "common/assertion.h"
#include "common/event_counter.h"

namespace reckon::net {
namespace {

// No socket has this id.
constexpr IoThreadPool::SocketId kWakeupId = 0;
constexpr std::chrono::milliseconds kLoadTimeConstant{4};
// A thread is added above the first utilization, and parked if the others would stay below the
// second.
static const double kMaxUtilization = getenv("X_U") ? atof(getenv("X_U")) : 0.85; //X
static const double kMinUtilization = kMaxUtilization - 0.15; //X
// The callbacks that the steps of a job post may wait for the end of that job.
constexpr int kMaxJobStepCount = 5;
constexpr std::array kDirections{IoThreadPool::Direction::Receive, IoThreadPool::Direction::Send};

uint32_t get_ready_event(IoThreadPool::Direction direction) {
  return direction == IoThreadPool::Direction::Receive ? EPOLLIN : EPOLLOUT;
}

bool update_epoll(const FileDescriptor& epoll, int operation, int descriptor, uint32_t events,
                  IoThreadPool::SocketId id) {
  epoll_event event{.events = events, .data = {.u64 = id}};
  return ::epoll_ctl(epoll.get(), operation, descriptor, &event) == 0;
}

}  // namespace

IoThreadPool::~IoThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  thread_unparked_.notify_all();
  if (!threads_.empty()) wake_thread();
  for (std::thread& thread : threads_) thread.join();
}

void IoThreadPool::set_max_thread_count(size_t count) {
  const std::lock_guard lock(mutex_);
  max_thread_count_ = count;
  if (getenv("X_T")) max_thread_count_ = atoi(getenv("X_T")); //X
}

size_t IoThreadPool::get_thread_count() {
  const std::lock_guard lock(mutex_);
  return threads_.size();
}

std::optional<IoThreadPool::SocketId> IoThreadPool::add_socket(int descriptor, Share share,
                                                               StepFunction run_step) {
  const std::lock_guard lock(mutex_);
  if (threads_.empty() && !start_first_thread()) return std::nullopt;
  const SocketId id = ++last_socket_id_;
  sockets_.emplace(id, Socket{descriptor, std::move(share), std::move(run_step)});
  if (update_epoll(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, EPOLLONESHOT, id)) return id;
  sockets_.erase(id);
  return std::nullopt;
}

void IoThreadPool::start_steps(SocketId id, Direction direction) {
  const std::lock_guard lock(mutex_);
  Socket& socket = sockets_.at(id);
  State& state = socket.get_state(direction);
  if (state == State::Running) state = State::RunningBeforeRestart;
  if (state != State::Idle) return;
  static const int x = getenv("X_D") ? atoi(getenv("X_D")) : 3; if (x >> (int)direction & 1) //X
  if (steps_.is_empty() && scheduler_ != nullptr && scheduler_->can_run_job()) {
    scheduler_->run_job([this, id, direction] { run_first_steps({id, direction}); });
    state = State::Queued;
    return;
  }
  state = State::Waiting;
  watch_socket(id, socket);
}

void IoThreadPool::remove_socket(SocketId id) {
  std::unique_lock lock(mutex_);
  Socket& socket = sockets_.at(id);
  socket.is_being_removed = true;
  step_ended_.wait(lock, [&] { return std::ranges::max(socket.states) < State::Running; });
  update_epoll(epoll_descriptor_, EPOLL_CTL_DEL, socket.descriptor, 0, id);
  sockets_.erase(id);
}

bool IoThreadPool::start_first_thread() {
  if (max_thread_count_ == 0) return false;
  epoll_descriptor_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  wakeup_descriptor_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // With edge triggering, each write wakes one thread and needs no read.
  if (update_epoll(epoll_descriptor_, EPOLL_CTL_ADD, wakeup_descriptor_.get(), EPOLLIN | EPOLLET,
                   kWakeupId)) {
    start_thread();
  }
  return !threads_.empty();
}

void IoThreadPool::start_thread() {
  if (is_stopping_ || threads_.size() >= max_thread_count_) return;
  try {
    threads_.emplace_back([this] { run_thread(); });
    ++idle_thread_count_;
  } catch (const std::system_error&) {
    RECKON_COUNT_EVENT("thread_limit_reached");
  }
}

void IoThreadPool::update_load() {
  const auto time = std::chrono::steady_clock::now();
  const double weight =
      1.0 * kLoadTimeConstant / (kLoadTimeConstant + (time - std::exchange(load_time_, time)));
  load_ = weight * load_ + (1 - weight) * (count_active_threads() - idle_thread_count_);
}

void IoThreadPool::activate_thread() {
  if (parked_thread_count_ == 0) return start_thread();
  --parked_thread_count_;
  ++unparked_thread_count_;
  ++idle_thread_count_;
  thread_unparked_.notify_one();
}

void IoThreadPool::park_thread(std::unique_lock<std::mutex>& lock) {
  ++parked_thread_count_;
  thread_unparked_.wait(lock, [this] { return is_stopping_ || unparked_thread_count_ > 0; });
  if (is_stopping_) return;
  --unparked_thread_count_;
  --idle_thread_count_;
}

IoThreadPool::Socket* IoThreadPool::find_socket(SocketId id) {
  const auto entry = sockets_.find(id);
  return entry == sockets_.end() || entry->second.is_being_removed ? nullptr : &entry->second;
}

// With EPOLLONESHOT, the packets that arrive during a step wake no other thread.
void IoThreadPool::watch_socket(SocketId id, Socket& socket) {
  uint32_t events = 0;
  for (const Direction direction : kDirections) {
    if (socket.get_state(direction) == State::Waiting) events |= get_ready_event(direction);
  }
  if (events == 0) return;
  const bool is_updated =
      update_epoll(epoll_descriptor_, EPOLL_CTL_MOD, socket.descriptor, events | EPOLLONESHOT, id);
  RECKON_ASSERT(is_updated, "epoll_ctl failed with errno {}", errno);
}

void IoThreadPool::enqueue_step(QueuedStep step, Socket& socket) {
  if (is_stopping_) return;
  socket.get_state(step.direction) = State::Queued;
  steps_.push_item(socket.share.key_name, socket.share.step_cost, step);
}

void IoThreadPool::poll_sockets(std::unique_lock<std::mutex>& lock) {
  std::array<epoll_event, 64> events;
  const bool may_block = steps_.is_empty();
  idle_thread_count_ += may_block;
  lock.unlock();
  int count = 0;
  static const bool x = getenv("X_SPIN"); if (x && may_block) { auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(250); while ((count = ::epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), 0)) == 0 && std::chrono::steady_clock::now() < end) std::this_thread::yield(); } if (count <= 0) //X
  count =
      ::epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), may_block ? -1 : 0);
  lock.lock();
  update_load();
  idle_thread_count_ -= may_block;
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const SocketId id = event.data.u64;
    Socket* const socket = find_socket(id);
    if (socket == nullptr) continue;
    for (const Direction direction : kDirections) {
      if (socket->get_state(direction) == State::Waiting &&
          (event.events & (get_ready_event(direction) | EPOLLERR | EPOLLHUP)) != 0) {
        enqueue_step({id, direction}, *socket);
      }
    }
    watch_socket(id, *socket);
  }
}

void IoThreadPool::run_next_step(std::unique_lock<std::mutex>& lock) {
  const QueuedStep step = steps_.pop_item();
  Socket* const socket = find_socket(step.socket_id);
  if (socket == nullptr) return;
  const bool needs_wakeup = !steps_.is_empty() && idle_thread_count_ > 0;
  if (!steps_.is_empty() && !needs_wakeup && load_ > kMaxUtilization * count_active_threads()) {
    activate_thread();
  }
  const bool continues = run_step(step, *socket, lock, needs_wakeup);
  update_load();
  if (continues) enqueue_step(step, *socket);
}

bool IoThreadPool::run_step(QueuedStep step, Socket& socket, std::unique_lock<std::mutex>& lock,
                            bool needs_wakeup) {
  State& state = socket.get_state(step.direction);
  state = State::Running;
  lock.unlock();
  if (needs_wakeup) wake_thread();
  const StepResult result = socket.run_step(step.direction);
  lock.lock();
  const bool is_restarted = std::exchange(state, State::Idle) == State::RunningBeforeRestart;
  if (socket.is_being_removed) {
    step_ended_.notify_one();
    return false;
  }
  if (result == StepResult::AwaitSocket || (result == StepResult::Done && is_restarted)) {
    state = State::Waiting;
    watch_socket(step.socket_id, socket);
  }
  return result == StepResult::Continue;
}

void IoThreadPool::run_first_steps(QueuedStep step) {
  std::unique_lock lock(mutex_);
  Socket* const socket = find_socket(step.socket_id);
  if (socket == nullptr) return;
  int count = 0;
  do {
    if (!run_step(step, *socket, lock, /*needs_wakeup=*/false)) return;
  } while (steps_.is_empty() && ++count < kMaxJobStepCount);
  enqueue_step(step, *socket);
  lock.unlock();
  wake_thread();
}

void IoThreadPool::run_thread() {
  std::unique_lock lock(mutex_);
  try {
    --idle_thread_count_;
    while (!is_stopping_) {
      if (steps_.is_empty() && load_ < kMinUtilization * (count_active_threads() - 1)) {
        park_thread(lock);
        continue;
      }
      // While all threads are busy, sockets that become ready must still enter the fair queue.
      if (steps_.is_empty() || idle_thread_count_ == 0) poll_sockets(lock);
      if (!is_stopping_ && !steps_.is_empty()) run_next_step(lock);
    }
    lock.unlock();
  } catch (const std::bad_alloc&) {
    if (!lock.owns_lock()) lock.lock();
    is_stopping_ = true;
    lock.unlock();
    on_allocation_failure_();
  }
  thread_unparked_.notify_all();
  wake_thread();
}

void IoThreadPool::wake_thread() const { ::eventfd_write(wakeup_descriptor_.get(), 1); }

}  // namespace reckon::net
