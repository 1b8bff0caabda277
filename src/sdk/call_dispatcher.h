#pragma once

#include <condition_variable>
#include <future>
#include <thread>

#include "client/client_core.h"
#include "config/client_config.h"
#include "net/tls_transport.h"
#include "reckon/client.h"

namespace reckon {

// A logical client with its own event loop and connections. One thread at a time runs it.
struct ClientLoop {
  ClientLoop(const ClientConfig& config, size_t max_connection_count)
      : transport(event_loop, config.key, {.max_connection_count = max_connection_count}),
        context(event_loop, messenger, {config.monitor_addresses}) {}

  EventLoop event_loop;
  TlsTransport transport;
  Messenger messenger{event_loop, transport};
  ClientContext context;
  ClientCore core{context};
};

// Decides on which loop and thread each call of a Client runs (journal/client-threads.md). A call
// is a function `start(ClientCore&, Callback<Result<T>>)`. Thread-safe.
class CallDispatcher {
 public:
  CallDispatcher(ClientConfig config, const ClientOptions& options);
  // Waits for the asynchronous calls in flight.
  ~CallDispatcher();

  // See Client::close().
  void close();

  // Runs an idle loop on the caller's thread or, if there is none, waits for a background loop.
  template <typename T, typename Start>
  Result<T> run_call(Start start) {
    std::unique_ptr<ClientLoop> loop = acquire_idle_loop();
    if (!loop) {
      return wait_for_result<T>([&](Completion<T> on_done) {
        submit_call<T>(select_background_loop(), std::move(start), std::move(on_done));
      });
    }
    std::optional<Result<T>> result;
    start(loop->core, [&](Result<T> value) { result = std::move(value); });
    RECKON_RETURN_IF_ERROR(
        run_and_release_loop(std::move(loop), [&] { return result.has_value(); }));
    return std::move(*result);
  }

  // Returns the loop of the calling thread if it has one, and otherwise each loop in turn.
  ClientLoop& select_background_loop();

  // Refuses the call if too many are in flight.
  template <typename T, typename Start>
  void submit_bounded_call(ClientLoop& loop, Start start, Completion<T> on_done) {
    if (pending_call_count_ < options_.max_pending_call_count) {
      return submit_call<T>(loop, std::move(start), std::move(on_done));
    }
    on_done(make_error(ErrorCode::Unavailable,
                       "max_pending_call_count={} asynchronous calls are in flight",
                       options_.max_pending_call_count));
  }

  template <typename T, typename Start>
  void submit_call(ClientLoop& loop, Start start, Completion<T> on_done) {
    ++pending_call_count_;
    auto run = [this, &loop, start = std::move(start), on_done = std::move(on_done)]() mutable {
      start(loop.core, [this, &loop, on_done = std::move(on_done)](Result<T> result) mutable {
        publish_epoch(loop);
        // Destroying the completion may submit a call, so that precedes the decrement.
        std::exchange(on_done, nullptr)(std::move(result));
        if (--pending_call_count_ == 0) pending_call_count_.notify_all();
      });
    };
    if (&loop == current_loop) return run();
    loop.event_loop.post(std::move(run));
  }

  // Calls `submit(Completion<T>)` and blocks until the completion runs.
  template <typename T, typename Submit>
  Result<T> wait_for_result(Submit submit) const {
    const auto promise = std::make_shared<std::promise<Result<T>>>();
    std::future<Result<T>> future = promise->get_future();
    submit([promise](Result<T> result) { promise->set_value(std::move(result)); });
    while (future.wait_for(kInterruptCheckInterval) == std::future_status::timeout) {
      RECKON_RETURN_IF_ERROR(check_not_interrupted());
    }
    return future.get();
  }

  uint64_t get_epoch() const { return epoch_; }

 private:
  static constexpr Duration kInterruptCheckInterval = 100ms;

  struct BackgroundThread {
    std::once_flag start_flag;
    std::unique_ptr<ClientLoop> loop;
    std::thread thread;
  };

  // Returns null if `max_direct_call_count` loops are in use.
  std::unique_ptr<ClientLoop> acquire_idle_loop();
  // An interruption destroys `loop`, which cancels its call.
  Result<void> run_and_release_loop(std::unique_ptr<ClientLoop> loop,
                                    absl::FunctionRef<bool()> is_done);
  Result<void> check_not_interrupted() const;
  void wait_for_pending_calls() const;
  std::unique_ptr<ClientLoop> create_loop() const;
  void publish_epoch(const ClientLoop& loop);

  // Set on background threads.
  static inline thread_local const CallDispatcher* current_dispatcher = nullptr;
  static inline thread_local ClientLoop* current_loop = nullptr;

  const ClientConfig config_;
  const ClientOptions options_;
  std::atomic<uint64_t> epoch_ = 0;
  std::atomic<bool> is_closed_ = false;

  // Guards the next three members, and the creation of background loops.
  std::mutex loops_mutex_;
  std::condition_variable direct_call_finished_;
  // A stack, so that sequential calls reuse one loop's connections.
  std::vector<std::unique_ptr<ClientLoop>> idle_loops_;
  size_t direct_call_count_ = 0;

  std::vector<BackgroundThread> background_threads_;
  std::atomic<size_t> next_thread_index_ = 0;
  std::atomic<uint32_t> pending_call_count_ = 0;
};

}  // namespace reckon
