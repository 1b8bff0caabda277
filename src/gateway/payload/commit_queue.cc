#include "gateway/payload/commit_queue.h"

namespace reckon::gateway {

CommitQueue::Entry::Entry(CommitQueue& queue, std::string name, Callback<> on_first)
    : queue_(queue), name_(std::move(name)) {
  const std::scoped_lock lock(queue_.mutex_);
  Waiters& waiters = queue_.waiters_[name_];
  is_first_ = waiters.empty();
  position_ = waiters.insert(waiters.end(), std::move(on_first));
}

CommitQueue::Entry::~Entry() {
  const std::scoped_lock lock(queue_.mutex_);
  const auto entry = queue_.waiters_.find(name_);
  Waiters& waiters = entry->second;
  const bool was_first = position_ == waiters.begin();
  waiters.erase(position_);
  if (waiters.empty()) {
    queue_.waiters_.erase(entry);
  } else if (was_first) {
    waiters.front()();
  }
}

}  // namespace reckon::gateway
