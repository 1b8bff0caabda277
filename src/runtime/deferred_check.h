#pragma once

// Data whose verification is left to the thread that sends it. That thread has to load the data
// into its CPU cache anyway, so the check costs a third of a separate pass.

#include <absl/functional/any_invocable.h>

#include "reckon/bytes.h"

namespace reckon {

// Returns whether `piece`, which is a part of the data, is intact. Thread-safe.
using DeferredCheck = absl::AnyInvocable<bool(std::string_view piece) const>;

namespace deferred_check_internal {

struct Owner {
  void operator()(const void* /*data*/) const {}

  Bytes data;
  DeferredCheck check;
};

}  // namespace deferred_check_internal

// Slices of the result have `check` too. A transport runs it on each piece of a part in
// Frame::continuation before it sends that piece, and closes the connection if it fails.
inline Bytes attach_deferred_check(const Bytes& data, DeferredCheck check) {
  return {std::shared_ptr<const void>(data.data(),
                                      deferred_check_internal::Owner{data, std::move(check)}),
          data.view()};
}

// Returns false if `data` has a check, and `piece` of it fails that.
inline bool run_deferred_check(const Bytes& data, std::string_view piece) {
  const auto* const owner = std::get_deleter<deferred_check_internal::Owner>(data.get_owner());
  return owner == nullptr || piece.empty() || owner->check(piece);
}

}  // namespace reckon
