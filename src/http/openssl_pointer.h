#pragma once

#include <memory>

namespace reckon {

template <auto free_object>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_object(object); }
};

template <typename T, auto free_object>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_object>>;

}  // namespace reckon
