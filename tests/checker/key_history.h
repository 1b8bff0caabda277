#pragma once

#include <vector>

#include "checker/operation.h"

namespace checker {

// The operations on one key, classified by what the history proves about them.
struct KeyHistory {
  // Every operation that took effect, by start time. An unknown put whose value was read is here,
  // as a successful put that ends with the first such read.
  std::vector<Operation> definite_operations;
  // The successful writes among them, by version, except those with a placeholder.
  std::vector<size_t> write_indexes;
  // The other writes with an unknown outcome, by start time.
  std::vector<Operation> unknown_writes;
};

// Throws Violation if the values and versions contradict each other, regardless of timing. Throws
// std::invalid_argument if two puts have the same value.
KeyHistory classify_operations(std::vector<Operation> operations);

}  // namespace checker
