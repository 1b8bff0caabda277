#pragma once

#include <new>
#include <type_traits>

#include "reckon/error.h"

namespace reckon {

// A message this short needs no allocation.
inline Error make_allocation_error(ErrorCode code = ErrorCode::Unavailable) {
  return {code, "out of memory"};
}

// A copy of a tl::expected terminates the process if it runs out of memory. This one throws, so the
// client library uses no other.
template <typename T>
Result<T> copy_result(const Result<T>& result) {
  if (!result) return tl::unexpected<Error>(result.error());
  if constexpr (std::is_void_v<T>) {
    return {};
  } else {
    return *result;
  }
}

// Returns the Result of `function`, or Unavailable if that runs out of memory. An exception on an
// event loop would fail all of its calls. The caller must discard what `function` has changed.
template <typename Function>
auto catch_allocation_failure(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    return tl::unexpected(make_allocation_error());
  }
}

}  // namespace reckon
