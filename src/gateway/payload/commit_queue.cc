#include "gateway/payload/commit_queue.h"

#include <algorithm>
#include <utility>

namespace reckon::gateway {

CommitQueue::Entry::Entry(CommitQueue& queue, std::string name,
                          std::optional<MonotonicTime> start_time, Callback<> on_first)
    : queue_(queue), name_(std::move(name)) {
  const std::scoped_lock lock(queue_.mutex_);
  Waiters& waiters = queue_.waiters_[name_];
  is_first_ = std::ranges::none_of(waiters, [&](const Waiter& waiter) {
    return !start_time || (waiter.start_time && waiter.start_time <= start_time);
  });
  if (is_first_) on_first = nullptr;
  position_ = waiters.insert(waiters.end(), Waiter{start_time, std::move(on_first)});
}

CommitQueue::Entry::~Entry() {
  const std::scoped_lock lock(queue_.mutex_);
  const auto entry = queue_.waiters_.find(name_);
  Waiters& waiters = entry->second;
  waiters.erase(position_);
  if (waiters.empty()) {
    queue_.waiters_.erase(entry);
    return;
  }
  // Without any start time, this is the first entry.
  Waiter& earliest = *std::ranges::min_element(waiters, {}, [](const Waiter& waiter) {
    return waiter.start_time.value_or(MonotonicTime::max());
  });
  if (earliest.on_first) std::exchange(earliest.on_first, nullptr)();
  Waiter& first = waiters.front();
  if (!first.start_time && first.on_first) std::exchange(first.on_first, nullptr)();
}

}  // namespace reckon::gateway
