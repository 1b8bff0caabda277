#pragma once

#include "reckon/error.h"

namespace reckon {

// Returns "ok" or the name of the error, which reads well in a failed expectation.
template <typename T>
std::string_view get_outcome(const Result<T>& result) {
  return result ? "ok" : get_error_name(result.error().code);
}

}  // namespace reckon
