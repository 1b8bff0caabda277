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
  if (!threads_.empty()) wake_thread();
  for (std::thread& thread : threads_) thread.join();
}

void IoThreadPool::set_max_thread_count(size_t count) {
  const std::lock_guard lock(mutex_);
  max_thread_count_ = count;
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
  const int count =
      ::epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), may_block ? -1 : 0);
  lock.lock();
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
  if (!steps_.is_empty() && !needs_wakeup) start_thread();
  State& state = socket->get_state(step.direction);
  state = State::Running;
  lock.unlock();
  if (needs_wakeup) wake_thread();
  const StepResult result = socket->run_step(step.direction);
  lock.lock();
  const bool is_restarted = std::exchange(state, State::Idle) == State::RunningBeforeRestart;
  if (socket->is_being_removed) return step_ended_.notify_one();
  if (result == StepResult::Continue) return enqueue_step(step, *socket);
  if (result == StepResult::Done && !is_restarted) return;
  state = State::Waiting;
  watch_socket(step.socket_id, *socket);
}

void IoThreadPool::run_thread() {
  std::unique_lock lock(mutex_);
  try {
    --idle_thread_count_;
    while (!is_stopping_) {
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
  wake_thread();
}

void IoThreadPool::wake_thread() const { ::eventfd_write(wakeup_descriptor_.get(), 1); }

}  // namespace reckon::net
