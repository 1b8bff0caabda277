#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <utility>

namespace reckon {

// A move-only function.
template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;

// A member of an object whose callbacks may be invoked after it is destroyed.
class LifetimeGuard {
 public:
  LifetimeGuard() = default;
  LifetimeGuard(const LifetimeGuard&) = delete;
  LifetimeGuard& operator=(const LifetimeGuard&) = delete;

  // Returns a function that calls `function` only while this guard exists.
  template <typename Function>
  auto bind(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace reckon
