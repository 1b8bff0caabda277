#include "common/event_counter.h"

#include <mutex>

namespace reckon {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters;
};

// Never destroyed, because other threads may count events during exit.
Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

}  // namespace

std::atomic<uint64_t>& get_event_counter(const std::string& name) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  return registry.counters[name];
}

std::map<std::string, uint64_t> get_event_counts() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  return {registry.counters.begin(), registry.counters.end()};
}

}  // namespace reckon
