#include "daemon/logging.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

namespace reckon {
namespace {

// About 400 bytes each, allocated at the start.
constexpr size_t kMaxQueuedRecordCount = 1024;

constexpr const char* kTextPattern = "%Y-%m-%dT%H:%M:%S.%fZ %l %n %v";
constexpr const char* kJsonPattern =
    R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","process":"%n","message":%J})";

// Formats the message as a JSON string.
class JsonMessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string_view(message.payload.data(), message.payload.size());
    output.append(
        text.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFormatter>();
  }
};

}  // namespace

void configure_logging(const LogOptions& options, const std::string& process_name) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFormatter>('J').set_pattern(
      options.format == LogFormat::Json ? kJsonPattern : kTextPattern);
  // Replacing a pool waits until its records are written.
  if (!spdlog::thread_pool()) spdlog::init_thread_pool(kMaxQueuedRecordCount, /*thread_count=*/1);
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      process_name, std::make_shared<spdlog::sinks::stderr_sink_mt>(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(options.level);
}

void limit_log_flush_at_exit(int exit_code) {
  constexpr unsigned kFlushTimeoutSeconds = 2;
  static volatile std::sig_atomic_t pending_exit_code = 0;
  if (!spdlog::thread_pool()) return;
  pending_exit_code = exit_code;
  std::signal(SIGALRM, [](int /*signal_number*/) { ::_exit(pending_exit_code); });
  ::alarm(kFlushTimeoutSeconds);
}

}  // namespace reckon
