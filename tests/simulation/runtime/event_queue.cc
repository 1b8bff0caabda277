#include "simulation/runtime/event_queue.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <boost/container_hash/hash.hpp>
#include <mutex>

#include "common/assertion.h"

namespace reckon {
namespace {

constexpr uint64_t kMaxEventCountAtOneTime = 5'000'000;
constexpr std::string_view kDefaultLogSource = "simulator";

// Global, like the logger that reads them.
Duration log_time;
std::string_view log_source = kDefaultLogSource;

class LogPrefixFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:11.6f} {:10}",
                   std::chrono::duration<double>(log_time).count(), log_source);
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<LogPrefixFormatter>();
  }
};

void configure_logging() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<LogPrefixFormatter>('*').set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

}  // namespace

EventQueue::EventQueue(uint64_t seed) : random_(seed) {
  static std::once_flag logging_flag;
  std::call_once(logging_flag, configure_logging);
}

void EventQueue::schedule_event(Duration delay, Callback<> callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const size_t index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[index] = std::move(callback);
  events_.push({time_ + std::max(delay, Duration::zero()), ++last_event_number_, index});
}

void EventQueue::add_to_fingerprint(uint64_t value) { boost::hash_combine(fingerprint_, value); }

void EventQueue::set_log_source(std::string_view name) { log_source = name; }

bool EventQueue::run_next_event(Duration deadline) {
  if (events_.empty() || events_.top().time > deadline) {
    advance_time(deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  advance_time(event.time);
  ++event_count_at_time_;
  RECKON_ASSERT(event_count_at_time_ < kMaxEventCountAtOneTime,
                "livelock: virtual time does not advance");
  add_to_fingerprint(time_.count());
  Callback<> callback = std::move(callbacks_[event.callback_index]);
  free_callback_indexes_.push_back(event.callback_index);
  callback();
  log_source = kDefaultLogSource;
  return true;
}

void EventQueue::advance_time(Duration time) {
  log_time = time;
  if (time <= time_) return;
  time_ = time;
  event_count_at_time_ = 0;
}

}  // namespace reckon
