#include "sdk/dispatcher_pool.h"

namespace reckon {
namespace {

constexpr size_t kMaxLoopCount = 32;
// Channel::Data and Channel::Bulk.
constexpr size_t kConnectionsPerNode = 2;
// Two epoll sets, a timer, an eventfd and a UDP socket for each address family.
constexpr size_t kOtherDescriptorsPerLoop = 6;

}  // namespace

DispatcherPool::DispatcherPool(const ClientConfig& config, const ClientOptions& options) {
  while (slots_.size() < std::clamp<size_t>(options.max_direct_call_count, 1, kMaxLoopCount)) {
    slots_.emplace_back(config, options, shared_state_);
  }
}

// A completion may call the client, and so use any slot.
DispatcherPool::~DispatcherPool() { get_first_dispatcher().wait_for_completions(); }

void DispatcherPool::close() {
  get_first_dispatcher().wait_for_discarded_streams();
  for (Slot& slot : slots_) slot.dispatcher.fail_calls();
  for (Slot& slot : slots_) slot.dispatcher.close();
}

DispatcherPool::Slot& DispatcherPool::acquire_slot() {
  // Beyond the descriptor limit, a further loop would cause evictions and handshakes.
  const size_t descriptors_per_loop =
      kConnectionsPerNode * shared_state_->get_node_count() + kOtherDescriptorsPerLoop;
  const size_t slot_count = std::min({slots_.size(), max_connection_count_ / descriptors_per_loop,
                                      estimator_.get_loop_count(LoopCountEstimator::Clock::now())});
  Slot* selected = &slots_.front();
  for (size_t index = 0; index < slot_count; ++index) {
    Slot& slot = slots_[index];
    if (index > 0 && !slot.is_usable) {
      if (!slot.dispatcher.try_create_loop()) break;
      slot.is_usable = true;
    }
    size_t caller_count = slot.caller_count;
    if (caller_count == 0 && slot.caller_count.compare_exchange_strong(caller_count, 1))
      return slot;
    if (caller_count < selected->caller_count) selected = &slot;
  }
  ++selected->caller_count;
  return *selected;
}

}  // namespace reckon
