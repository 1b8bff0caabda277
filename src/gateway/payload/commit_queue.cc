#include "gateway/payload/commit_queue.h"

#include <algorithm>
#include <utility>

namespace reckon::gateway {

CommitQueue::Entry::Entry(CommitQueue& queue, std::string name, std::optional<ReadStamp> start,
                          Callback<> on_first)
    : queue_(queue), name_(std::move(name)) {
  const std::scoped_lock lock(queue_.mutex_);
  Waiters& waiters = queue_.waiters_[name_];
  is_first_ = std::ranges::none_of(waiters, [&](const Waiter& waiter) {
    return !start || (waiter.start && waiter.start->boot_id == start->boot_id &&
                      waiter.start->time <= start->time);
  });
  if (is_first_) on_first = nullptr;
  position_ = waiters.insert(waiters.end(), Waiter{start, std::move(on_first)});
}

CommitQueue::Entry::~Entry() {
  const std::scoped_lock lock(queue_.mutex_);
  const auto entry = queue_.waiters_.find(name_);
  Waiters& waiters = entry->second;
  const std::optional<ReadStamp> start = position_->start;
  waiters.erase(position_);
  if (waiters.empty()) {
    queue_.waiters_.erase(entry);
    return;
  }
  Waiter* earliest = nullptr;
  for (Waiter& waiter : waiters) {
    if (!start || !waiter.start || waiter.start->boot_id != start->boot_id) continue;
    if (earliest == nullptr || earliest->start->is_after(*waiter.start)) earliest = &waiter;
  }
  if (earliest != nullptr && earliest->on_first) std::exchange(earliest->on_first, nullptr)();
  Waiter& first = waiters.front();
  if (!first.start && first.on_first) std::exchange(first.on_first, nullptr)();
}

}  // namespace reckon::gateway
