#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace reckon {

// Returns the process-wide counter `name`, creating it at zero. Thread-safe.
std::atomic<uint64_t>& get_event_counter(const std::string& name);

// Returns every counter that has been used, by name. Thread-safe.
std::map<std::string, uint64_t> get_event_counts();

}  // namespace reckon

// Counts one occurrence of an infrequent event. `name` is a snake_case literal that starts with
// the module. Metrics export the counts, and the simulator reports them as path coverage.
#define RECKON_COUNT_EVENT(name)                                    \
  do {                                                              \
    static auto& event_counter = ::reckon::get_event_counter(name); \
    event_counter.fetch_add(1, std::memory_order_relaxed);          \
  } while (false)
