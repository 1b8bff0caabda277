#include "bench/history_writer.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "bench/object_value.h"
#include "bench/reply_verifier.h"

namespace reckon::bench {
namespace {

constexpr size_t kFlushSize = 64 * kKiB;
// Indexed by OperationKind and by Outcome.
constexpr std::array kOperationNames = {"get", "stat", "put", "delete"};
constexpr std::array kOutcomeNames = {"ok", "not_found", "condition_failed", "refused", "unknown"};

void format_value_fields(fmt::appender output, const Operation& operation, const Reply& reply) {
  const bool is_put = operation.kind == OperationKind::Put;
  if (is_put || (reply && !operation.is_write())) {
    // No put has value id 0.
    const uint64_t value_id =
        is_put ? operation.value_id : parse_value_id(reply->stat.tag).value_or(0);
    fmt::format_to(output, FMT_COMPILE(R"(,"value":"{:016x}","size":{})"), value_id,
                   is_put ? operation.size_bytes : reply->stat.size_bytes);
  } else {
    fmt::format_to(output, R"(,"value":null,"size":null)");
  }
  if (reply) {
    fmt::format_to(output, FMT_COMPILE(R"(,"version":{})"), reply->stat.version);
  } else {
    fmt::format_to(output, R"(,"version":null)");
  }
}

}  // namespace

// Formats the line directly, because a JSON object would allocate memory for each field.
Result<void> HistoryWriter::append_record(const Completion& completion) {
  const Operation& operation = completion.operation;
  const fmt::appender output(buffer_);
  fmt::format_to(output, FMT_COMPILE(R"({{"client":{},"op":"{}","key":"{}")"), completion.client_id,
                 kOperationNames[static_cast<size_t>(operation.kind)], operation.key);
  format_value_fields(output, operation, completion.reply);
  fmt::format_to(
      output, FMT_COMPILE(R"(,"start_ns":{},"end_ns":{},"result":"{}","epoch":{},"map_hash":{})"),
      operation.start_time.time_since_epoch().count(),
      completion.end_time.time_since_epoch().count(),
      kOutcomeNames[static_cast<size_t>(get_outcome(completion.reply))],
      completion.map_stamp.epoch.value, completion.map_stamp.hash.value);
  if (operation.if_absent) fmt::format_to(output, R"(,"if_absent":true)");
  if (operation.if_version) fmt::format_to(output, R"(,"if_version":{})", *operation.if_version);
  if (!completion.verdict) {
    fmt::format_to(output, R"(,"wrong":{})",
                   nlohmann::json(completion.verdict.error().message).dump());
  }
  buffer_.append(std::string_view("}\n"));
  return buffer_.size() >= kFlushSize ? flush_records() : Result<void>();
}

Result<void> HistoryWriter::flush_records() {
  Result<void> result = file_.write({buffer_.data(), buffer_.size()});
  buffer_.clear();
  return result;
}

}  // namespace reckon::bench
