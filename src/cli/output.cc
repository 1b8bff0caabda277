#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

namespace reckon {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

constexpr std::string_view kEraseLineSequence = "\r\x1b[K";

// Returns `value` with each byte of its strings as one code point, which dump() accepts.
Json widen_strings(const Json& value) {
  const auto widen_text = [](std::string_view text) {
    std::string widened;
    for (const char byte : text)
      Utf8::encode(static_cast<uint8_t>(byte), std::back_inserter(widened));
    return widened;
  };
  if (value.is_string()) return widen_text(value.get_ref<const std::string&>());
  if (!value.is_structured()) return value;
  Json widened(value.type());
  for (const auto& item : value.items()) {
    Json& element = value.is_array() ? widened.emplace_back() : widened[widen_text(item.key())];
    element = widen_strings(item.value());
  }
  return widened;
}

// The inverse of widen_strings(), for its JSON text.
std::string narrow_text(std::string_view text) {
  std::string narrowed;
  for (const char* next = text.begin(); next != text.end();) {
    narrowed += static_cast<char>(Utf8::decode_valid(next));
  }
  return narrowed;
}

}  // namespace

std::string escape_invalid_utf8(std::string_view text) {
  std::string escaped;
  for (const char* start = text.begin(); start != text.end();) {
    const char* end = start;
    if (boost::locale::utf::is_valid_codepoint(Utf8::decode(end, text.end()))) {
      escaped.append(std::exchange(start, end), end);
    } else {
      escaped += fmt::format("\\udc{:02x}", static_cast<uint8_t>(*start++));
    }
  }
  return escaped;
}

std::string format_json(const Json& value, int indent) {
  return escape_invalid_utf8(narrow_text(widen_strings(value).dump(indent)));
}

void print_json(const Json& value) { fmt::print("{}\n", format_json(value, /*indent=*/2)); }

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
