#pragma once

#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <thread>

#include "common/allocation_failure.h"
#include "reckon/client.h"
#include "sdk/shared_client_state.h"

namespace reckon {

// Runs calls of a Client, from any number of threads, on one ClientLoop
// (journal/client-threads.md). A call is a function `start(ClientCore&, Callback<Result<T>>)`.
//
// One thread at a time runs the loop. A blocked caller does so if no other thread does, and
// otherwise posts its call and waits. A thread that stops running the loop while calls or streams
// remain wakes a successor: a background thread or, if all of those are running completions, a
// blocked caller. A thread leaves the loop before it runs a completion or `is_interrupted`, so
// those can neither stall nor reenter it. Thread-safe.
//
// A failed allocation leaves the loop inconsistent, so it is abandoned: it never runs again, and
// leaks. Its calls and streams fail, and the next call gets a new loop. Each call is therefore
// recorded outside the loop, and can complete without an allocation.
class CallDispatcher {
 public:
  CallDispatcher(
      ClientConfig config, const ClientOptions& options,
      std::shared_ptr<SharedClientState> shared_state = std::make_shared<SharedClientState>());
  // Waits for the asynchronous calls in flight.
  ~CallDispatcher();

  // See Client::close().
  void close();
  // Waits briefly for the calls of discard_stream(), which fail_calls() would end.
  void wait_for_discarded_streams();
  // Like close(), but does not wait.
  void fail_calls();
  // Waits until no asynchronous call is in flight.
  void wait_for_completions();
  // Returns false if the process lacks the descriptors for the loop.
  bool try_create_loop();
  // Starts the first background thread, or throws. Later calls and streams need no further one.
  void require_background_thread();
  bool is_closed() const { return is_closed_; }

  // The call of a stream passes the result of its add_stream() as `router`. Throws std::bad_alloc
  // if the call's loop is abandoned.
  template <typename T, typename Start>
  Result<T> run_call(Start start, const RequestRouter* router = nullptr) {
    struct Call : BlockingCall {
      std::optional<Result<T>> result;
    };
    const auto call = std::make_shared<Call>();
    RECKON_RETURN_IF_ERROR(run_blocking_call(
        *call, router,
        [this, call = std::shared_ptr(call), start = std::move(start)](ClientCore& core) mutable {
          start(core, [this, call = std::move(call)](Result<T> result) mutable {
            call->result = std::move(result);
            finish_blocking_call(std::move(call));
          });
        }));
    if (!call->result) throw std::bad_alloc();
    return std::move(*call->result);
  }

  // Refuses the call if too many are in flight.
  template <typename T, typename Start>
  void submit_bounded_call(Start start, Completion<T> on_done) {
    if (pending_call_count_ < options_.max_pending_call_count) {
      return submit_call<T>(std::move(start), std::move(on_done));
    }
    on_done(make_error(ErrorCode::Unavailable,
                       "max_pending_call_count={} asynchronous calls are in flight",
                       options_.max_pending_call_count));
  }

  // `router` is as in run_call().
  template <typename T, typename Start>
  void submit_call(Start start, Completion<T> on_done, const RequestRouter* router = nullptr) {
    auto call = std::make_unique<AsyncCall<T>>();
    call->on_done = std::move(on_done);
    if (is_closed_) {
      call->result = make_closed_error();
      return refuse_call(std::move(call));
    }
    Callback<ClientCore&> start_on_loop = [this, call = call.get(),
                                           start = std::move(start)](ClientCore& core) mutable {
      start(core, [this, call](Result<T> result) {
        call->result = std::move(result);
        finish_pending_call(*call);
      });
    };
    start_pending_call(std::move(call), router, std::move(start_on_loop));
  }

  // Keeps the loop alive and running until discard_stream() has finished.
  RequestRouter& add_stream();
  // Runs `function` on the loop of `router`, unless that is abandoned.
  void post_to_loop(const RequestRouter& router, Callback<ClientCore&> function);
  // Runs the task from `make_cleanup` in the same way, even after close(), and then removes the
  // stream. Does neither if there is no memory for that.
  void discard_stream(const RequestRouter& router,
                      absl::AnyInvocable<Task<Result<void>>()> make_cleanup) noexcept;

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Clock = std::chrono::steady_clock;

  using ListHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <typename T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

  // In `waiting_calls_` while it is unfinished and its caller waits on `wakeup`.
  struct BlockingCall : ListHook {
    std::condition_variable wakeup;
    bool is_waiting = false;
    bool is_finished = false;
    // Whether it counts in `detached_call_count_`.
    bool is_detached = false;
  };

  // A thread inside run_call().
  struct Caller : ListHook {
    explicit Caller(BlockingCall& blocking_call) : call(blocking_call) {}

    BlockingCall& call;
  };

  // An asynchronous call, or the cleanup of a stream. The list that holds it owns it.
  struct PendingCall : ListHook {
    virtual ~PendingCall() = default;
    virtual void run_completion() {}

    bool is_stream_cleanup = false;
  };

  template <typename T>
  struct AsyncCall final : PendingCall {
    void run_completion() override {
      if (result) return on_done(std::move(*result));
      constexpr bool kIsMutation =
          std::is_void_v<T> || std::is_same_v<T, Version> || std::is_same_v<T, MultipartUpload>;
      on_done(tl::unexpected(
          make_allocation_error(kIsMutation ? ErrorCode::OutcomeUnknown : ErrorCode::Unavailable)));
    }

    Completion<T> on_done;
    // Stays empty if the loop is abandoned.
    std::optional<Result<T>> result;
  };

  static tl::unexpected<Error> make_closed_error();
  void refuse_call(std::unique_ptr<PendingCall> call);
  Result<void> run_blocking_call(BlockingCall& call, const RequestRouter* router,
                                 Callback<ClientCore&> start);
  void finish_blocking_call(std::shared_ptr<BlockingCall> call);
  void start_pending_call(std::unique_ptr<PendingCall> call, const RequestRouter* router,
                          Callback<ClientCore&> start);
  void finish_pending_call(PendingCall& call);
  void run_background_thread();
  void post_call(ClientLoop& loop, Callback<ClientCore&> start);
  void start_call(ClientLoop& loop, Callback<ClientCore&>& start);

  // The remaining methods require `mutex_`.

  // Each returns when `call` has finished, or at `deadline`. The second also returns when the
  // caller is to run the loop.
  void run_loop_for_call(Lock& lock, const BlockingCall& call, Callback<ClientCore&> start,
                         Clock::time_point deadline);
  void wait_for_wakeup(Lock& lock, BlockingCall& call, Clock::time_point deadline);
  // Runs `function` without the lock, as the only user of the loop. Abandons the loop if an
  // allocation fails.
  void use_loop(Lock& lock, absl::FunctionRef<void(ClientLoop&)> function);
  bool check_interruption(Lock& lock) const;
  void abandon_call(Lock& lock, BlockingCall& call);
  void abandon_loop();
  // Returns false for a null `router`.
  bool is_abandoned(const RequestRouter* router) const;
  bool needs_background_thread() const {
    return detached_call_count_ + stream_count_ > 0 || !waiting_calls_.empty();
  }
  // Refused calls come last, because their repetitions would keep the loop from ending the others.
  bool has_ready_completion() const {
    return !finished_calls_.empty() || (!refused_calls_.empty() && detached_call_count_ == 0);
  }
  void wake_successor();
  // For a completion that the loop has not produced.
  void wake_thread_for_completion();
  void start_background_thread();
  // Returns false if all background threads are busy, and no further one can start.
  bool wake_background_thread();
  ClientLoop& get_loop();

  const ClientConfig config_;
  const ClientOptions options_;
  const std::shared_ptr<SharedClientState> shared_state_;

  // Guards the members below, but not the contents of `loop_`.
  std::mutex mutex_;
  // Created on first use.
  std::unique_ptr<ClientLoop> loop_;
  bool is_loop_running_ = false;
  std::atomic<bool> is_closed_ = false;

  List<Caller> callers_;
  // Asynchronous calls whose completions have not returned.
  std::atomic<size_t> pending_call_count_ = 0;
  // Those of them that began after close(), which does not wait for them.
  size_t refused_call_count_ = 0;
  // Unfinished calls for which no caller will run the loop.
  size_t detached_call_count_ = 0;
  size_t stream_count_ = 0;
  // Those of them whose discard_stream() has begun.
  size_t discarded_stream_count_ = 0;
  // Notified when the last call or discarded stream of one of these counts ends.
  std::condition_variable calls_finished_;
  List<BlockingCall> waiting_calls_;
  // Waking a thread costs about as much as a send, so the loop wakes only the caller of
  // `notifier_call_`, which wakes the callers whose calls have finished in the meantime.
  const BlockingCall* notifier_call_ = nullptr;
  std::vector<std::shared_ptr<BlockingCall>> unnotified_calls_;
  List<PendingCall> running_calls_;
  // These two wait for their completions.
  List<PendingCall> finished_calls_;
  List<PendingCall> refused_calls_;

  std::vector<std::thread> background_threads_;
  size_t idle_thread_count_ = 0;
  std::condition_variable background_wakeup_;
  bool is_stopping_ = false;
};

}  // namespace reckon
