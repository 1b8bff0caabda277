#include "sdk/call_dispatcher.h"

#include "common/assertion.h"

namespace reckon {
namespace {

constexpr Duration kInterruptCheckInterval = 100ms;
// Limits the delay of close() while the cluster is unreachable.
constexpr Duration kDiscardTimeout = 1s;

thread_local bool is_checking_interruption = false;

}  // namespace

CallDispatcher::CallDispatcher(ClientConfig config, const ClientOptions& options,
                               std::shared_ptr<SharedClientState> shared_state)
    : config_(std::move(config)), options_(options), shared_state_(std::move(shared_state)) {}

CallDispatcher::~CallDispatcher() {
  wait_for_completions();
  // Ends the calls that were interrupted.
  close();

  Lock lock(mutex_);
  is_stopping_ = true;
  if (is_loop_running_) loop_->event_loop.post([] {});
  background_wakeup_.notify_all();
  lock.unlock();
  for (std::thread& thread : background_threads_) thread.join();
}

void CallDispatcher::wait_for_completions() {
  Lock lock(mutex_);
  calls_finished_.wait(lock, [&] { return pending_call_count_ == 0; });
}

void CallDispatcher::wait_for_discarded_streams() {
  Lock lock(mutex_);
  calls_finished_.wait_for(lock, kDiscardTimeout, [&] { return discarded_stream_count_ == 0; });
}

void CallDispatcher::fail_calls() {
  const Lock lock(mutex_);
  is_closed_ = true;
  if (is_loop_running_) {
    post_call(*loop_, [](ClientCore& core) { core.get_router().get_context().is_closed = true; });
  }
}

void CallDispatcher::close() {
  fail_calls();
  Lock lock(mutex_);
  // A signal handler that `is_interrupted` runs would wait for its own thread's call.
  if (is_checking_interruption && caller_count_ > 0) return;
  calls_finished_.wait(lock, [&] {
    // Without a background thread, an interrupted call never runs again.
    return caller_count_ == 0 && pending_call_count_ == refused_call_count_ &&
           (detached_call_count_ == 0 || background_threads_.empty());
  });
}

bool CallDispatcher::try_create_loop() {
  const Lock lock(mutex_);
  try {
    get_loop();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void CallDispatcher::require_background_thread() {
  const Lock lock(mutex_);
  if (background_threads_.empty()) start_background_thread();
}

RequestRouter& CallDispatcher::add_stream() {
  require_background_thread();
  const Lock lock(mutex_);
  RequestRouter& router = get_loop().core.get_router();
  ++stream_count_;
  return router;
}

void CallDispatcher::post_to_loop(Callback<ClientCore&> function) {
  const Lock lock(mutex_);
  post_call(*loop_, std::move(function));
  wake_successor();
}

void CallDispatcher::discard_stream(Task<Result<void>> cleanup) {
  {
    const Lock lock(mutex_);
    ++discarded_stream_count_;
  }
  start_pending_call([this, cleanup = std::move(cleanup)](ClientCore& core) mutable {
    core.get_router().run_task(std::move(cleanup), [this](const Result<void>&) {
      {
        const Lock lock(mutex_);
        --stream_count_;
        if (--discarded_stream_count_ == 0) calls_finished_.notify_all();
      }
      finish_pending_call([] {});
    });
  });
}

tl::unexpected<Error> CallDispatcher::make_closed_error() {
  return make_error(ErrorCode::Unavailable, "the client is closed");
}

void CallDispatcher::refuse_call(Callback<> completion) {
  require_background_thread();
  const Lock lock(mutex_);
  completions_.push_back({std::move(completion), /*is_refused=*/true});
  ++pending_call_count_;
  ++refused_call_count_;
  wake_background_thread();
}

Result<void> CallDispatcher::run_blocking_call(BlockingCall& call, Callback<ClientCore&> start) {
  const auto get_check_time = [&] {
    return options_.is_interrupted ? Clock::now() + kInterruptCheckInterval
                                   : Clock::time_point::max();
  };
  Clock::time_point check_time = get_check_time();
  const bool may_run_loop = options_.max_direct_call_count > 0;
  if (!may_run_loop) require_background_thread();
  Lock lock(mutex_);
  if (is_closed_) return make_closed_error();
  ClientLoop& loop = get_loop();
  ++caller_count_;
  if (!may_run_loop) {
    call.is_detached = true;
    ++detached_call_count_;
    wake_successor();
  }
  if (is_loop_running_ || !may_run_loop) {
    lock.unlock();
    post_call(loop, std::exchange(start, nullptr));
    lock.lock();
  }

  bool is_interrupted = false;
  while (!call.is_finished && !is_interrupted) {
    if (may_run_loop && !is_loop_running_) {
      try {
        run_loop_for_call(lock, call, std::exchange(start, nullptr), check_time);
      } catch (const std::bad_alloc&) {
        lock.lock();
        abandon_loop();
        if (--caller_count_ == 0) calls_finished_.notify_all();
        throw;
      }
    } else {
      wait_for_wakeup(lock, call, check_time);
    }
    if (call.is_finished || Clock::now() < check_time) continue;
    // This thread may have been woken as the successor.
    wake_successor();
    is_interrupted = check_interruption(lock);
    check_time = get_check_time();
  }

  if (!call.is_finished) abandon_call(lock, call);
  if (--caller_count_ == 0) calls_finished_.notify_all();
  if (!is_interrupted) return {};
  return make_error(ErrorCode::OutcomeUnknown, "the call was interrupted");
}

void CallDispatcher::finish_blocking_call(std::shared_ptr<BlockingCall> call) {
  Lock lock(mutex_);
  shared_state_->publish_updates(*loop_);
  call->is_finished = true;
  call->unlink();
  const bool is_detached = call->is_detached;
  const bool must_notify = call->is_waiting && notifier_call_ == nullptr;
  if (must_notify) {
    notifier_call_ = call.get();
  } else if (call->is_waiting) {
    unnotified_calls_.push_back(call);
  }
  lock.unlock();
  if (must_notify) call->wakeup.notify_one();
  if (!is_detached) return;
  // Destroying the result of an interrupted call may submit a call, so that precedes the decrement.
  call.reset();
  lock.lock();
  if (--detached_call_count_ == 0) calls_finished_.notify_all();
  if (has_ready_completion()) wake_background_thread();
}

void CallDispatcher::start_pending_call(Callback<ClientCore&> start) {
  // A call that throws must not have been posted.
  require_background_thread();
  const Lock lock(mutex_);
  post_call(get_loop(), std::move(start));
  ++pending_call_count_;
  ++detached_call_count_;
  if (!is_loop_running_) wake_background_thread();
}

void CallDispatcher::finish_pending_call(Callback<> completion) {
  const Lock lock(mutex_);
  shared_state_->publish_updates(*loop_);
  --detached_call_count_;
  completions_.insert(
      std::ranges::lower_bound(completions_, true, {}, &QueuedCompletion::is_refused),
      {std::move(completion)});
  wake_background_thread();
}

void CallDispatcher::run_background_thread() {
  const auto should_leave_loop = [&] {
    const Lock lock(mutex_);
    return has_ready_completion() || !needs_background_thread() || is_stopping_;
  };
  Lock lock(mutex_);
  while (!is_stopping_) {
    if (has_ready_completion()) {
      QueuedCompletion completion = std::move(completions_.front());
      completions_.pop_front();
      if (has_ready_completion()) wake_background_thread();
      wake_successor();
      lock.unlock();
      // Destroying the completion may submit a call, so that precedes the decrement.
      std::exchange(completion.function, nullptr)();
      lock.lock();
      if (completion.is_refused) --refused_call_count_;
      if (--pending_call_count_ == refused_call_count_) calls_finished_.notify_all();
    } else if (!is_loop_running_ && needs_background_thread()) {
      use_loop(lock, [&](ClientLoop& loop) { loop.event_loop.run_until(should_leave_loop); });
    } else {
      ++idle_thread_count_;
      background_wakeup_.wait(lock);
      --idle_thread_count_;
    }
  }
}

void CallDispatcher::post_call(ClientLoop& loop, Callback<ClientCore&> start) {
  loop.event_loop.post(
      [this, &loop, start = std::move(start)]() mutable { start_call(loop, start); });
}

void CallDispatcher::start_call(ClientLoop& loop, Callback<ClientCore&>& start) {
  shared_state_->synchronize_loop(loop);
  start(loop.core);
}

void CallDispatcher::run_loop_for_call(Lock& lock, const BlockingCall& call,
                                       Callback<ClientCore&> start, Clock::time_point deadline) {
  use_loop(lock, [&](ClientLoop& loop) {
    if (start) start_call(loop, start);
    bool has_expired = false;
    Timer timer(loop.event_loop);
    if (options_.is_interrupted) timer.start(deadline - Clock::now(), [&] { has_expired = true; });
    loop.event_loop.run_until([&] { return call.is_finished || has_expired; });
  });
}

void CallDispatcher::wait_for_wakeup(Lock& lock, BlockingCall& call, Clock::time_point deadline) {
  if (!call.is_detached) waiting_calls_.push_back(call);
  call.is_waiting = true;
  if (options_.is_interrupted) {
    call.wakeup.wait_until(lock, deadline);
  } else {
    call.wakeup.wait(lock);
  }
  call.is_waiting = false;
  call.unlink();
  if (&call != notifier_call_) return;

  notifier_call_ = nullptr;
  if (unnotified_calls_.empty()) return;
  auto calls = std::exchange(unnotified_calls_, {});
  lock.unlock();
  for (const auto& other_call : calls) other_call->wakeup.notify_one();
  calls.clear();
  lock.lock();
}

void CallDispatcher::use_loop(Lock& lock, absl::FunctionRef<void(ClientLoop&)> function) {
  ClientLoop& loop = *loop_;
  is_loop_running_ = true;
  loop.context.is_closed = is_closed_;
  lock.unlock();
  function(loop);
  RECKON_ASSERT(!loop.event_loop.has_failed());
  lock.lock();
  is_loop_running_ = false;
  wake_successor();
}

bool CallDispatcher::check_interruption(Lock& lock) const {
  lock.unlock();
  const bool was_checking = std::exchange(is_checking_interruption, true);
  const bool is_interrupted = options_.is_interrupted();
  is_checking_interruption = was_checking;
  lock.lock();
  return is_interrupted;
}

// If nothing else uses the loop, destroying it cancels the call. Otherwise the call continues in
// the background.
void CallDispatcher::abandon_call(Lock& lock, BlockingCall& call) {
  if (caller_count_ == 1 && !is_loop_running_ && !needs_background_thread()) {
    std::unique_ptr<ClientLoop> loop = std::move(loop_);
    lock.unlock();
    loop.reset();
    return lock.lock();
  }
  if (!std::exchange(call.is_detached, true)) ++detached_call_count_;
  wake_successor();
}

// An exception leaves the loop inconsistent, so it can neither run again nor be destroyed.
void CallDispatcher::abandon_loop() {
  RECKON_ASSERT(caller_count_ == 1 && !needs_background_thread(),
                "out of memory on an event loop that other calls or streams use");
  std::ignore = loop_.release();
  is_loop_running_ = false;
}

void CallDispatcher::wake_successor() {
  if (is_loop_running_) return;
  if (needs_background_thread() && wake_background_thread()) return;
  if (!waiting_calls_.empty()) waiting_calls_.back().wakeup.notify_one();
}

void CallDispatcher::start_background_thread() {
  background_threads_.emplace_back([this] { run_background_thread(); });
}

bool CallDispatcher::wake_background_thread() {
  if (idle_thread_count_ > 0) {
    background_wakeup_.notify_one();
    return true;
  }
  if (background_threads_.size() == options_.thread_count || is_stopping_) return false;
  try {
    start_background_thread();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

ClientLoop& CallDispatcher::get_loop() {
  if (!loop_) {
    loop_ = std::make_unique<ClientLoop>(config_, get_process_connection_limit(),
                                         options_.thread_count);
    shared_state_->share_budget(*loop_);
  }
  return *loop_;
}

}  // namespace reckon
