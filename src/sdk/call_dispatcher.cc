#include "sdk/call_dispatcher.h"

#include <absl/cleanup/cleanup.h>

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
  if (is_loop_running_) loop_->event_loop.stop();
  background_wakeup_.notify_all();
  lock.unlock();
  for (std::thread& thread : background_threads_) thread.join();
  for (List<PendingCall>* calls : {&finished_calls_, &refused_calls_}) {
    calls->clear_and_dispose(std::default_delete<PendingCall>());
  }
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
  if (!is_loop_running_) return;
  try {
    post_call(*loop_, [](ClientCore& core) { core.get_router().get_context().is_closed = true; });
  } catch (const std::bad_alloc&) {
    loop_->event_loop.post_allocation_failure();
  }
}

void CallDispatcher::close() {
  fail_calls();
  Lock lock(mutex_);
  // A signal handler that `is_interrupted` runs would wait for its own thread's call.
  if (is_checking_interruption && !callers_.empty()) return;
  calls_finished_.wait(lock, [&] {
    // Without a background thread, an interrupted call never runs again.
    return callers_.empty() && pending_call_count_ == refused_call_count_ &&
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

void CallDispatcher::post_to_loop(const RequestRouter& router, Callback<ClientCore&> function) {
  const Lock lock(mutex_);
  if (is_abandoned(&router)) return;
  post_call(*loop_, std::move(function));
  wake_successor();
}

void CallDispatcher::discard_stream(
    const RequestRouter& router, absl::AnyInvocable<Task<Result<void>>()> make_cleanup) noexcept {
  std::ignore = catch_allocation_failure([&] {
    auto call = std::make_unique<PendingCall>();
    call->is_stream_cleanup = true;
    Callback<ClientCore&> start = [this, call = call.get(), make_cleanup = std::move(make_cleanup)](
                                      ClientCore& core) mutable {
      core.get_router().run_task(make_cleanup(),
                                 [this, call](const Result<void>&) { finish_pending_call(*call); });
    };
    start_pending_call(std::move(call), &router, std::move(start));
    return Result<void>();
  });
}

tl::unexpected<Error> CallDispatcher::make_closed_error() {
  return make_error(ErrorCode::Unavailable, "the client is closed");
}

void CallDispatcher::refuse_call(std::unique_ptr<PendingCall> call) {
  require_background_thread();
  const Lock lock(mutex_);
  refused_calls_.push_back(*call.release());
  ++pending_call_count_;
  ++refused_call_count_;
  wake_thread_for_completion();
}

Result<void> CallDispatcher::run_blocking_call(BlockingCall& call, const RequestRouter* router,
                                               Callback<ClientCore&> start) {
  const auto get_check_time = [&] {
    return options_.is_interrupted ? Clock::now() + kInterruptCheckInterval
                                   : Clock::time_point::max();
  };
  Clock::time_point check_time = get_check_time();
  const bool may_run_loop = options_.max_direct_call_count > 0;
  if (!may_run_loop) require_background_thread();
  Lock lock(mutex_);
  if (is_closed_) return make_closed_error();
  if (is_abandoned(router)) throw std::bad_alloc();
  ClientLoop& loop = get_loop();
  Caller caller(call);
  callers_.push_back(caller);
  const absl::Cleanup remove_caller = [&] {
    if (!lock.owns_lock()) lock.lock();
    caller.unlink();
    if (callers_.empty()) calls_finished_.notify_all();
  };
  if (!may_run_loop) {
    // A call that throws must not have been counted.
    post_call(loop, std::exchange(start, nullptr));
    call.is_detached = true;
    ++detached_call_count_;
    wake_successor();
  } else if (is_loop_running_) {
    lock.unlock();
    post_call(loop, std::exchange(start, nullptr));
    lock.lock();
  }

  bool is_interrupted = false;
  while (!call.is_finished && !is_interrupted) {
    if (may_run_loop && !is_loop_running_) {
      run_loop_for_call(lock, call, std::exchange(start, nullptr), check_time);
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

void CallDispatcher::start_pending_call(std::unique_ptr<PendingCall> call,
                                        const RequestRouter* router, Callback<ClientCore&> start) {
  // A call that throws must not have been posted.
  require_background_thread();
  const Lock lock(mutex_);
  if (is_abandoned(router)) {
    finished_calls_.push_back(*call.release());
    ++pending_call_count_;
    return wake_thread_for_completion();
  }
  post_call(get_loop(), std::move(start));
  if (call->is_stream_cleanup) ++discarded_stream_count_;
  running_calls_.push_back(*call.release());
  ++pending_call_count_;
  ++detached_call_count_;
  if (!is_loop_running_) wake_background_thread();
}

void CallDispatcher::finish_pending_call(PendingCall& call) {
  const Lock lock(mutex_);
  shared_state_->publish_updates(*loop_);
  --detached_call_count_;
  if (call.is_stream_cleanup) {
    --stream_count_;
    if (--discarded_stream_count_ == 0) calls_finished_.notify_all();
  }
  call.unlink();
  finished_calls_.push_back(call);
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
      const bool is_refused = finished_calls_.empty();
      std::unique_ptr<PendingCall> call(&(is_refused ? refused_calls_ : finished_calls_).front());
      call->unlink();
      if (has_ready_completion()) wake_background_thread();
      wake_successor();
      lock.unlock();
      call->run_completion();
      // Destroying the completion may submit a call, so that precedes the decrement.
      call.reset();
      lock.lock();
      if (is_refused) --refused_call_count_;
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
    // Destroying `start` may submit a call, so that must not happen under the lock.
    if (Callback<ClientCore&> own_start = std::move(start)) start_call(loop, own_start);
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
  try {
    function(loop);
  } catch (const std::bad_alloc&) {
    loop.event_loop.stop_with_error(make_allocation_error());
  }
  lock.lock();
  is_loop_running_ = false;
  if (loop.event_loop.has_failed()) abandon_loop();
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
  if (callers_.size() == 1 && !is_loop_running_ && !needs_background_thread()) {
    std::unique_ptr<ClientLoop> loop = std::move(loop_);
    lock.unlock();
    loop.reset();
    return lock.lock();
  }
  if (!std::exchange(call.is_detached, true)) ++detached_call_count_;
  wake_successor();
}

void CallDispatcher::abandon_loop() {
  std::ignore = loop_.release();
  detached_call_count_ = stream_count_ = discarded_stream_count_ = 0;
  waiting_calls_.clear();
  for (const Caller& caller : callers_) {
    caller.call.is_finished = true;
    caller.call.wakeup.notify_one();
  }
  finished_calls_.splice(finished_calls_.end(), running_calls_);
  if (has_ready_completion()) wake_background_thread();
  calls_finished_.notify_all();
}

// A loop with streams is never destroyed, so no later loop has the address of its router.
bool CallDispatcher::is_abandoned(const RequestRouter* router) const {
  return router != nullptr && (!loop_ || router != &loop_->core.get_router());
}

void CallDispatcher::wake_successor() {
  if (is_loop_running_) return;
  if (needs_background_thread() && wake_background_thread()) return;
  if (!waiting_calls_.empty()) waiting_calls_.back().wakeup.notify_one();
}

void CallDispatcher::wake_thread_for_completion() {
  wake_background_thread();
  // The only free background thread may be waiting for events in the loop.
  if (is_loop_running_) loop_->event_loop.post_wakeup();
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
  } catch (const std::bad_alloc&) {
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
