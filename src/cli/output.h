#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "config/quantity.h"

namespace reckon {

// Keeps fields in insertion order. Include <nlohmann/json.hpp> to build a value.
using Json = nlohmann::ordered_json;

// Replaces each byte that is not UTF-8 with \udcNN, as Python's surrogateescape handler does.
std::string escape_invalid_utf8(std::string_view text);
// Applies escape_invalid_utf8() to every string. A negative `indent` gives one line.
std::string format_json(const Json& value, int indent = -1);
// Prints format_json() of `value` to standard output.
void print_json(const Json& value);

using TableRow = std::vector<std::string>;

// Prints `rows` to standard output in aligned columns, with control characters escaped. A header,
// if any, is the first row.
void print_table(const std::vector<TableRow>& rows);

// Replaces each ASCII control character with \xNN, so that users' text cannot control a terminal.
std::string escape_control_characters(std::string_view text);

// One line on standard error that is rewritten in place and erased on destruction. It prints
// nothing unless standard error is a terminal.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { erase_line(); }

  // Each redraws the line at most ten times a second.
  void show_text(std::string_view text);
  void show_count(std::string_view label, uint64_t done_count, uint64_t total_count);

  void erase_line();

 private:
  bool is_terminal_;
  bool is_visible_ = false;
  std::chrono::steady_clock::time_point next_redraw_time_;
};

}  // namespace reckon
