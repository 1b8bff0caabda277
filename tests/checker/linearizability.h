#pragma once

#include <vector>

#include "checker/operation.h"

namespace checker {

// Throws Violation unless the `operations` on one initially absent key are linearizable, with
// increasing versions and each write applied at most once. The answer is exact.
// journal/history-checker.md explains the search.
void check_linearizability(std::vector<Operation> operations);

}  // namespace checker
