#include "rpc/relay_limiter.h"

namespace reckon {
namespace {

constexpr Duration kSecond = 1s;

}  // namespace

bool RelayLimiter::can_forward_to(NodeId id) {
  if (busy_until_ > scheduler_.get_time() + kBurstDuration) return false;
  const auto entry = stalled_connections_.find(id);
  if (entry == stalled_connections_.end()) return true;
  if (transport_.is_stalled(entry->second)) return false;
  stalled_connections_.erase(entry);
  return true;
}

void RelayLimiter::charge_call(size_t request_bytes) {
  charge_time(kSecond / kMaxCallsPerSecond + kSecond * request_bytes / kMaxBytesPerSecond);
}

void RelayLimiter::charge_reply(size_t reply_bytes) {
  charge_time(kSecond * reply_bytes / kMaxBytesPerSecond);
}

bool RelayLimiter::check_stall(NodeId id, ConnectionId connection) {
  if (!transport_.is_stalled(connection)) return false;
  stalled_connections_[id] = connection;
  return true;
}

void RelayLimiter::charge_time(Duration cost) {
  busy_until_ = std::max(busy_until_, scheduler_.get_time()) + cost;
}

}  // namespace reckon
