#include "node/hot_object_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace reckon {

double HotObjectDetector::DecayingSum::add_term(double term, MonotonicTime time) {
  const Duration age = time - std::exchange(update_time, time);
  if (value > 0) value *= std::exp(-(age / 1.0s));
  return value += term;
}

uint32_t HotObjectDetector::record_read(uint64_t version_hash, uint64_t client_id,
                                        uint64_t size_bytes, MonotonicTime time) {
  if (size_bytes < options_.min_read_size_bytes) return 0;
  Slot& slot = slots_[version_hash % slots_.size()];
  const auto size = static_cast<double>(size_bytes);
  // One client is limited by its own link, and asks twice if its first request is a datagram.
  const bool is_repetition = slot.version_hash == version_hash && slot.last_client_id == client_id;
  const double weight = is_repetition ? 0 : size;
  const double total_bytes = total_bytes_.add_term(weight, time);
  if (slot.version_hash != version_hash) {
    if (slot.bytes.add_term(-size, time) > 0) return 0;
    slot = {.version_hash = version_hash};
  }
  slot.last_client_id = client_id;
  const double bytes = slot.bytes.add_term(weight, time);
  if (bytes < options_.min_share * total_bytes) return 0;
  return static_cast<uint32_t>(std::min({bytes / size / options_.reads_per_cache_node,
                                         bytes / options_.bytes_per_cache_node, 1.0 * UINT32_MAX}));
}

}  // namespace reckon
