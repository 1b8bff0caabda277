#include "common/assertion.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace reckon {

void abort_on_assertion(const char* file, int line, const char* condition,
                        std::string_view message) {
  // SIGALRM ends the process if standard error is a full pipe.
  constexpr unsigned kPrintTimeoutSeconds = 10;
  ::alarm(kPrintTimeoutSeconds);
  fmt::print(stderr, "{}:{}: assertion failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace reckon
