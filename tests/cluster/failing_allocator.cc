#include "failing_allocator.h"

#include <atomic>
#include <new>

namespace reckon {
namespace {

std::atomic<bool> is_enabled = false;
std::atomic<size_t> min_failing_size = 0;
std::atomic<bool> is_failure_lasting = false;
// The allocation that decrements this to 0 fails.
std::atomic<int64_t> allocation_countdown = 0;

bool should_fail_allocation(size_t size) {
  if (!is_enabled || size < min_failing_size) return false;
  const int64_t countdown = --allocation_countdown;
  return countdown == 0 || (countdown < 0 && is_failure_lasting);
}

}  // namespace

void start_allocation_failures(int64_t number, size_t min_size, bool is_lasting) {
  allocation_countdown = number;
  min_failing_size = min_size;
  is_failure_lasting = is_lasting;
  is_enabled = true;
}

bool stop_allocation_failures() {
  is_enabled = false;
  return allocation_countdown <= 0;
}

}  // namespace reckon

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void* __real__Znwm(size_t size);
extern "C" void* __wrap__Znwm(size_t size) {
  if (reckon::should_fail_allocation(size)) throw std::bad_alloc();
  return __real__Znwm(size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
