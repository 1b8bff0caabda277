#pragma once

#include <absl/cleanup/cleanup.h>

#include "sdk/call_dispatcher.h"
#include "sdk/loop_count_estimator.h"

namespace reckon {

// The event loops of one Client (journal/client-threads.md). Blocking calls on objects use as many
// as their throughput justifies, and all other calls the first. So a client that is mostly idle, or
// that an outage or overload has slowed, starts all calls in one window and on one set of
// connections. Thread-safe.
class DispatcherPool {
 public:
  DispatcherPool(const ClientConfig& config, const ClientOptions& options);
  ~DispatcherPool();

  // See Client::close().
  void close();
  uint64_t get_epoch() const { return shared_state_->get_epoch(); }

  CallDispatcher& get_first_dispatcher() { return slots_.front().dispatcher; }

  // Like CallDispatcher::run_call(). `request_size_bytes` is the size of the data that it sends.
  template <typename T, typename Start>
  Result<T> run_object_call(Start start, size_t request_size_bytes = 0) {
    Slot& slot = acquire_slot();
    const absl::Cleanup release_slot = [&] { --slot.caller_count; };
    Result<T> result = slot.dispatcher.run_call<T>(std::move(start));
    size_t size_bytes = request_size_bytes;
    if constexpr (std::is_same_v<T, Object>) size_bytes += result ? result->data.size() : 0;
    if (result || result.error().code == ErrorCode::NotFound) {
      estimator_.record_call(size_bytes, LoopCountEstimator::Clock::now());
    }
    return result;
  }

 private:
  struct Slot {
    Slot(const ClientConfig& config, const ClientOptions& options,
         const std::shared_ptr<SharedClientState>& shared_state)
        : dispatcher(config, options, shared_state) {}

    CallDispatcher dispatcher;
    std::atomic<size_t> caller_count = 0;
    // Set once a further loop has got its descriptors.
    std::atomic<bool> is_usable = false;
  };

  // Increments `caller_count` of the first usable slot that has the fewest callers.
  Slot& acquire_slot();

  const std::shared_ptr<SharedClientState> shared_state_ = std::make_shared<SharedClientState>();
  const size_t max_connection_count_ = get_process_connection_limit();
  LoopCountEstimator estimator_;
  // A dispatcher creates its loop on first use.
  std::deque<Slot> slots_;
};

}  // namespace reckon
