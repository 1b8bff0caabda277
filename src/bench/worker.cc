#include "bench/worker.h"

#include <spdlog/spdlog.h>

#include "bench/reply_verifier.h"
#include "bench/timed_phase.h"

namespace reckon::bench {
namespace {

// These three are limits for the whole process.
constexpr size_t kScanConcurrency = 512;
constexpr size_t kMaxOpenLoopConcurrency = 1024 * 1024;
constexpr uint64_t kMaxInFlightBytes = 4 * kGiB;

constexpr uint64_t kMaxLoggedWrongCount = 10;

uint64_t get_thread_cpu_ns() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

Worker::Worker(const BenchOptions& options, SharedKeyStates& key_states, uint32_t thread_index)
    : options_(options),
      key_states_(key_states),
      thread_index_(thread_index),
      // 48 bits stay exact in JSON parsers that use doubles.
      worker_id_(loop_.generate_random() >> 16),
      clients_(loop_, options, thread_index),
      key_space_(options.key_prefix, worker_id_, options.workload, key_states),
      generator_(options.workload, key_space_) {
  if (options.history_file) history_.emplace(*options.history_file);
  result_.counters.client_count = clients_.get_client_count();
}

Result<void> Worker::fetch_maps() {
  // A cold start replaces these clients, so one map suffices to learn the first epoch.
  const size_t client_count = options_.starts_cold ? 1 : clients_.get_client_count();
  clients_.fetch_maps(client_count, [this](Result<void> result) {
    if (status_) status_ = std::move(result);
    loop_.stop();
  });
  RECKON_RETURN_IF_ERROR(loop_.run());
  return status_;
}

Result<void> Worker::preload_objects() {
  ScanPhase phase(generator_, OperationKind::Put,
                  {get_key_share(KeyClass::Preloaded, key_states_.preloaded.size())},
                  limit_concurrency(kScanConcurrency), options_.timeout);
  RECKON_RETURN_IF_ERROR(run_phase(phase));
  return phase.get_result();
}

Result<void> Worker::run_timed_phase(MonotonicTime start_time,
                                     const std::atomic<MonotonicTime>& end_time) {
  LoadSchedule schedule{
      .start_time = start_time,
      .end_time = end_time,
      .max_in_flight_count = options_.get_thread_share(options_.concurrency, thread_index_),
      .timeout = options_.timeout};
  if (options_.ops_per_s) {
    schedule.ops_per_s = *options_.ops_per_s / options_.thread_count;
    for (const auto& [offset, ops_per_s] : options_.rate_changes) {
      schedule.rate_changes.push_back({offset, ops_per_s / options_.thread_count});
    }
    schedule.max_in_flight_count = limit_concurrency(kMaxOpenLoopConcurrency);
  }
  TimedPhase phase(generator_, std::move(schedule), result_);

  const auto read_counters = [this] {
    return clients_.get_counters() += {.cpu_ns = get_thread_cpu_ns()};
  };
  result_.first_epoch = clients_.get_max_epoch().value;
  if (options_.starts_cold) {
    clients_.replace_all_clients();
    // One iteration lets the replaced clients exit.
    loop_.stop();
    RECKON_RETURN_IF_ERROR(loop_.run());
  }
  result_.counters -= read_counters();
  if (options_.client_lifetime > 0s)
    clients_.start_replacements(start_time, options_.client_lifetime);
  Result<void> status = run_phase(phase);
  clients_.stop_replacements();
  result_.counters += read_counters();
  result_.counters.connection_count = clients_.get_connection_count();
  result_.last_epoch = std::max(result_.first_epoch, clients_.get_max_epoch().value);
  return status;
}

Result<void> Worker::read_written_keys() {
  ScanPhase phase(generator_, OperationKind::Get,
                  {get_key_share(KeyClass::Preloaded, key_states_.preloaded.size()),
                   get_key_share(KeyClass::Contended, key_states_.contended.size()),
                   {KeyClass::Created, 0, key_space_.get_created_count(), 1}},
                  limit_concurrency(kScanConcurrency), options_.timeout);
  RECKON_RETURN_IF_ERROR(run_phase(phase));
  result_.counters.final_read_count = phase.get_completed_count();
  return phase.get_result();
}

void Worker::wake_up() {
  loop_.post([this] {
    if (phase_ != nullptr) send_operations(loop_.get_time());
  });
}

void Worker::cancel_phases(Error error) {
  loop_.post([this, error = std::move(error)] { status_ = tl::unexpected(error); });
  wake_up();
}

KeySequence Worker::get_key_share(KeyClass key_class, uint64_t key_count) const {
  const size_t shard_count = options_.preload_shard_count;
  return {key_class, thread_index_ * shard_count + options_.preload_shard, key_count,
          options_.thread_count * shard_count};
}

size_t Worker::limit_concurrency(size_t process_limit) const {
  const size_t memory_limit = kMaxInFlightBytes / (options_.workload.sizes.mean_bytes + 1);
  return std::max<size_t>(std::min(process_limit, memory_limit) / options_.thread_count, 1);
}

Result<void> Worker::run_phase(Phase& phase) {
  phase_ = &phase;
  completed_count_ = 0;
  wake_up();
  const Result<void> loop_result = loop_.run();
  wakeup_timer_.cancel();
  phase_ = nullptr;
  if (history_) RECKON_RETURN_IF_ERROR(history_->flush_records());
  return loop_result ? status_ : loop_result;
}

// While replies keep a thread busy, it sends fewer operations than complete. If it sent its whole
// backlog, unread replies would accumulate until every operation timed out
// (journal/load-generator.md).
size_t Worker::take_send_budget() {
  constexpr size_t kBurstSize = 256;
  const size_t reply_count = std::exchange(recent_reply_count_, 0);
  return reply_count == 0 || in_flight_count_ < kBurstSize ? kBurstSize : (reply_count + 1) / 2;
}

void Worker::send_operations(MonotonicTime now) {
  const size_t send_budget = take_send_budget();
  size_t sent_count = 0;
  for (; status_ && sent_count < send_budget; ++sent_count) {
    std::optional<Operation> next = phase_->take_operation(now, in_flight_count_);
    if (!next) break;
    auto owner = std::make_unique<Operation>(std::move(*next));
    Operation& operation = *owner;
    operation.start_time = now;
    ++in_flight_count_;
    const size_t client_index = next_client_index_++ % clients_.get_client_count();
    clients_.send_operation(
        client_index, operation,
        [this, owner = std::move(owner)](const Reply& reply, uint64_t number, MapStamp stamp) {
          handle_reply(*owner, reply, number, stamp);
        });
  }

  std::optional<MonotonicTime> wakeup_time = status_ ? phase_->get_wakeup_time() : std::nullopt;
  if (sent_count == send_budget) wakeup_time = now;
  if (!wakeup_time && in_flight_count_ == 0) loop_.stop();
  // Wakeup times never decrease, so a running timer is never late.
  if (wakeup_time && !wakeup_timer_.is_running()) {
    wakeup_timer_.start(std::max<Duration>(*wakeup_time - loop_.get_time(), 0s),
                        [this] { send_operations(loop_.get_time()); });
  }
}

void Worker::handle_reply(const Operation& operation, const Reply& reply, uint64_t client_number,
                          MapStamp map_stamp) {
  const Completion completion{.operation = operation,
                              .reply = reply,
                              .verdict = verify_reply(operation, reply, key_space_),
                              .end_time = loop_.get_time(),
                              .client_id = worker_id_ + client_number,
                              .map_stamp = map_stamp};
  if (!completion.verdict && ++result_.counters.wrong_count <= kMaxLoggedWrongCount) {
    spdlog::error("wrong reply for key {}: {}", operation.key, completion.verdict.error().message);
  }
  if (history_) {
    if (Result<void> appended = history_->append_record(completion); !appended) {
      status_ = std::move(appended);
    }
  }
  phase_->handle_completion(completion);
  completed_count_.store(get_completed_count() + 1, std::memory_order_relaxed);
  --in_flight_count_;
  ++recent_reply_count_;
  if (!wakeup_timer_.is_running()) send_operations(completion.end_time);
}

}  // namespace reckon::bench
