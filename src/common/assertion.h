#pragma once

#include <fmt/core.h>

#include <string_view>

namespace reckon {

[[noreturn]] void abort_on_assertion(const char* file, int line, const char* condition,
                                     std::string_view message = {});

}  // namespace reckon

// Aborts, in release builds too, unless the internal invariant `condition` holds. Optional further
// arguments are a format string and its values. Never assert on network or disk input.
#define RECKON_ASSERT(condition, ...)                                                  \
  do {                                                                                 \
    if (!(condition)) [[unlikely]] {                                                   \
      ::reckon::abort_on_assertion(__FILE__, __LINE__,                                 \
                                   #condition __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                                  \
  } while (false)
