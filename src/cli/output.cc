#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace reckon {
namespace {

constexpr std::string_view kEraseLineSequence = "\r\x1b[K";

}  // namespace

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

void print_table(const std::vector<TableRow>& rows) {
  std::vector<TableRow> escaped_rows = rows;
  std::vector<size_t> widths;
  for (TableRow& row : escaped_rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_control_characters(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const TableRow& row : escaped_rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      const bool is_last = column + 1 == row.size();
      line += fmt::format("{:{}}", row[column], is_last ? 0 : widths[column] + 2);
    }
    fmt::print("{}\n", line);
  }
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_iscntrl(character)) {
      escaped += fmt::format("\\x{:02x}", character);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) == 1) {}

void ProgressLine::show_text(std::string_view text) {
  const auto now = std::chrono::steady_clock::now();
  if (!is_terminal_ || now < next_redraw_time_) return;
  next_redraw_time_ = now + 100ms;
  is_visible_ = true;
  fmt::print(stderr, "{}{}", kEraseLineSequence, escape_control_characters(text));
}

void ProgressLine::show_count(std::string_view label, uint64_t done_count, uint64_t total_count) {
  show_text(fmt::format("{}: {} of {}", label, done_count, total_count));
}

void ProgressLine::erase_line() {
  if (std::exchange(is_visible_, false)) fmt::print(stderr, "{}", kEraseLineSequence);
}

}  // namespace reckon
