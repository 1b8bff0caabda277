#include "common/assertion.h"

#include <cstdio>
#include <cstdlib>

namespace reckon {

void abort_on_assertion(const char* file, int line, const char* condition,
                        std::string_view message) {
  fmt::print(stderr, "{}:{}: assertion failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace reckon
