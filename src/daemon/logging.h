#pragma once

#include <spdlog/common.h>

namespace reckon {

enum class LogFormat : uint8_t { Text, Json };

struct LogOptions {
  spdlog::level::level_enum level = spdlog::level::info;
  LogFormat format = LogFormat::Text;
};

// Sends the process's log to standard error, one record on each line. `process_name`, such as
// "node-3", needs no escaping. Another thread writes the records, so a slow reader or disk never
// blocks the caller; it loses the oldest unwritten records instead.
void configure_logging(const LogOptions& options, const std::string& process_name);

// After configure_logging(), ends the process with `exit_code` in 2 s, even if a write to standard
// error still blocks.
void limit_log_flush_at_exit(int exit_code);

}  // namespace reckon
