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

}  // namespace reckon
