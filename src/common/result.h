#pragma once

#include <fmt/core.h>

#include "reckon/error.h"

namespace reckon {

// Returns an error that converts to any Result<T>.
template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected<Error>({code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns the error of the failed `result`, in a form that converts to any other Result<U>.
template <typename T>
tl::unexpected<Error> forward_error(const Result<T>& result) {
  return tl::unexpected<Error>(result.error());
}

template <typename T>
bool has_error_code(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace reckon

#define RECKON_FORWARD_ERROR_WITH(keyword, ...)                   \
  do {                                                            \
    if (auto&& checked_result = (__VA_ARGS__); !checked_result) { \
      keyword ::reckon::forward_error(checked_result);            \
    }                                                             \
  } while (false)

// These return from the enclosing function or coroutine if their argument, a Result, is an error.
#define RECKON_RETURN_IF_ERROR(...) RECKON_FORWARD_ERROR_WITH(return, __VA_ARGS__)
#define RECKON_CO_RETURN_IF_ERROR(...) RECKON_FORWARD_ERROR_WITH(co_return, __VA_ARGS__)
