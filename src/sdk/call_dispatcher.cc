#include "sdk/call_dispatcher.h"

#include "common/assertion.h"

namespace reckon {
namespace {

thread_local bool is_checking_interruption = false;

// Returns whether `is_done` became true within `duration`.
bool run_loop_for(EventLoop& event_loop, Duration duration, absl::FunctionRef<bool()> is_done) {
  bool has_expired = false;
  Timer timer(event_loop);
  timer.start(duration, [&] { has_expired = true; });
  event_loop.run_until([&] { return has_expired || is_done(); });
  return is_done();
}

}  // namespace

CallDispatcher::CallDispatcher(ClientConfig config, const ClientOptions& options)
    : config_(std::move(config)), options_(options), background_threads_(options.thread_count) {}

CallDispatcher::~CallDispatcher() {
  wait_for_pending_calls();
  for (BackgroundThread& background : background_threads_) {
    if (!background.thread.joinable()) continue;
    background.loop->event_loop.stop();
    background.thread.join();
  }
}

void CallDispatcher::close() {
  std::unique_lock lock(loops_mutex_);
  is_closed_ = true;
  for (const BackgroundThread& background : background_threads_) {
    if (ClientLoop* loop = background.loop.get()) {
      loop->event_loop.post([loop] { loop->context.is_closed = true; });
    }
  }
  // A signal handler that `is_interrupted` runs would wait for its own thread's call.
  if (is_checking_interruption) return;
  direct_call_finished_.wait(lock, [&] { return direct_call_count_ == 0; });
  lock.unlock();
  wait_for_pending_calls();
}

void CallDispatcher::wait_for_pending_calls() const {
  while (const uint32_t count = pending_call_count_) pending_call_count_.wait(count);
}

std::unique_ptr<ClientLoop> CallDispatcher::create_loop() const {
  return std::make_unique<ClientLoop>(config_, get_process_connection_limit());
}

std::unique_ptr<ClientLoop> CallDispatcher::acquire_idle_loop() {
  const std::lock_guard lock(loops_mutex_);
  if (direct_call_count_ == options_.max_direct_call_count) return nullptr;
  if (idle_loops_.empty()) idle_loops_.push_back(create_loop());
  ++direct_call_count_;
  std::unique_ptr<ClientLoop> loop = std::move(idle_loops_.back());
  idle_loops_.pop_back();
  loop->context.is_closed = is_closed_;
  return loop;
}

Result<void> CallDispatcher::run_and_release_loop(std::unique_ptr<ClientLoop> loop,
                                                  absl::FunctionRef<bool()> is_done) {
  Result<void> result;
  while (result && !run_loop_for(loop->event_loop, kInterruptCheckInterval, is_done)) {
    loop->context.is_closed = is_closed_;
    result = check_not_interrupted();
  }
  publish_epoch(*loop);
  if (!result) loop.reset();
  const std::lock_guard lock(loops_mutex_);
  if (loop) idle_loops_.push_back(std::move(loop));
  --direct_call_count_;
  direct_call_finished_.notify_all();
  return result;
}

Result<void> CallDispatcher::check_not_interrupted() const {
  const bool was_checking = std::exchange(is_checking_interruption, true);
  const bool is_interrupted = options_.is_interrupted && options_.is_interrupted();
  is_checking_interruption = was_checking;
  if (!is_interrupted) return {};
  return make_error(ErrorCode::OutcomeUnknown, "the call was interrupted");
}

ClientLoop& CallDispatcher::select_background_loop() {
  if (current_dispatcher == this) return *current_loop;
  BackgroundThread& background =
      background_threads_[next_thread_index_++ % background_threads_.size()];
  std::call_once(background.start_flag, [&] {
    const std::lock_guard lock(loops_mutex_);
    background.loop = create_loop();
    background.loop->context.is_closed = is_closed_;
    background.thread = std::thread([this, loop = background.loop.get()] {
      current_dispatcher = this;
      current_loop = loop;
      const Result<void> result = loop->event_loop.run();
      RECKON_ASSERT(result, "{}", result.error().message);
    });
  });
  return *background.loop;
}

void CallDispatcher::publish_epoch(const ClientLoop& loop) {
  const uint64_t epoch = loop.core.get_map_stamp().epoch.value;
  uint64_t published = epoch_;
  while (published < epoch && !epoch_.compare_exchange_weak(published, epoch)) {
  }
}

}  // namespace reckon
