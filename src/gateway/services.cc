#include "gateway/services.h"

namespace reckon::gateway {
namespace {

// What a connection can hold without a reservation: a piece, its input buffer and its state.
constexpr uint64_t kConnectionMemorySize = 2 * kMaxUncountedMemorySize;

uint64_t subtract_saturating(uint64_t value, uint64_t amount) {
  return value - std::min(value, amount);
}

}  // namespace

SharedState::SharedState(GatewayOptions gateway_options) : options(std::move(gateway_options)) {
  memory.set_reclaimer(std::bind_front(&SharedState::shrink_cache, this));
}

uint64_t SharedState::get_min_cache_size() const {
  return std::min(options.cache_size_bytes, options.memory_limit_bytes / 8);
}

bool SharedState::is_memory_scarce() const {
  const uint64_t min_cache_size = get_min_cache_size();
  const uint64_t evictable_size = subtract_saturating(transfers.get_size(), min_cache_size);
  return subtract_saturating(memory.get_used_amount(), evictable_size) >
         min_cache_size + (options.memory_limit_bytes - min_cache_size) / 4;
}

void SharedState::shrink_cache(uint64_t increase) {
  const uint64_t transfer_size =
      subtract_saturating(memory.get_used_amount(), transfers.get_size()) + increase +
      connection_count * kConnectionMemorySize;
  transfers.shrink_to(std::max(get_min_cache_size(),
                               subtract_saturating(options.memory_limit_bytes / 2, transfer_size)));
}

}  // namespace reckon::gateway
