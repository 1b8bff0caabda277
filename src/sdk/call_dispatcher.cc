#include "sdk/call_dispatcher.h"

#include "common/assertion.h"

namespace reckon {

CallDispatcher::CallDispatcher(ClientConfig config, const ClientOptions& options)
    : config_(std::move(config)), options_(options), background_threads_(options.thread_count) {}

CallDispatcher::~CallDispatcher() {
  while (const uint32_t count = pending_call_count_) pending_call_count_.wait(count);
  for (BackgroundThread& background : background_threads_) {
    if (!background.thread.joinable()) continue;
    background.loop->event_loop.stop();
    background.thread.join();
  }
}

// Direct calls share one half of the descriptor limit, and background threads the other.
std::unique_ptr<ClientLoop> CallDispatcher::create_loop(size_t loop_count) const {
  constexpr size_t kMinConnectionCount = 16;
  const size_t share = TlsTransportOptions::get_process_connection_limit() / 2 / loop_count;
  return std::make_unique<ClientLoop>(config_, std::max(share, kMinConnectionCount));
}

std::unique_ptr<ClientLoop> CallDispatcher::acquire_idle_loop() {
  const std::lock_guard lock(idle_loops_mutex_);
  if (direct_call_count_ == options_.max_direct_call_count) return nullptr;
  if (idle_loops_.empty()) idle_loops_.push_back(create_loop(options_.max_direct_call_count));
  ++direct_call_count_;
  std::unique_ptr<ClientLoop> loop = std::move(idle_loops_.back());
  idle_loops_.pop_back();
  return loop;
}

void CallDispatcher::release_idle_loop(std::unique_ptr<ClientLoop> loop) {
  publish_epoch(*loop);
  const std::lock_guard lock(idle_loops_mutex_);
  --direct_call_count_;
  idle_loops_.push_back(std::move(loop));
}

ClientLoop& CallDispatcher::select_background_loop() {
  if (current_dispatcher == this) return *current_loop;
  BackgroundThread& background =
      background_threads_[next_thread_index_++ % background_threads_.size()];
  std::call_once(background.start_flag, [&] {
    background.loop = create_loop(background_threads_.size());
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
