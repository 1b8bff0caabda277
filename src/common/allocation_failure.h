#pragma once

#include <new>

#include "reckon/error.h"

namespace reckon {

// Returns the Result of `function`, or Unavailable if that runs out of memory. An exception on an
// event loop would terminate the application. The caller must discard what `function` has changed.
template <typename Function>
auto catch_allocation_failure(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    // A message this short needs no allocation.
    return tl::unexpected(Error{ErrorCode::Unavailable, "out of memory"});
  }
}

}  // namespace reckon
