#include "net/timer_queue.h"

#include <algorithm>

namespace reckon::net {
namespace {

constexpr size_t kMinHeapSizeToCompact = 256;

uint32_t get_slot_index(TimerId id) { return static_cast<uint32_t>(id.number); }

}  // namespace

TimerId TimerQueue::add(MonotonicTime deadline, Callback<> callback) {
  if (free_slot_indexes_.empty()) {
    slots_.emplace_back();
    // Destructors call cancel(), which therefore must not allocate.
    free_slot_indexes_.reserve(slots_.capacity());
    free_slot_indexes_.push_back(slots_.size() - 1);
  }
  const TimerId id{deadline, uint64_t{++last_sequence_} << 32 | free_slot_indexes_.back()};
  free_slot_indexes_.pop_back();
  slots_[get_slot_index(id)] = {id, std::move(callback)};
  heap_.push_back(id);
  std::ranges::push_heap(heap_, std::greater());
  return id;
}

void TimerQueue::cancel(TimerId id) {
  if (!is_pending(id)) return;
  release_slot(id);
  const size_t pending_count = slots_.size() - free_slot_indexes_.size();
  if (heap_.size() >= std::max(kMinHeapSizeToCompact, 4 * pending_count)) {
    std::erase_if(heap_, [&](TimerId entry) { return !is_pending(entry); });
    std::ranges::make_heap(heap_, std::greater());
  }
}

std::optional<MonotonicTime> TimerQueue::get_next_deadline() {
  while (!heap_.empty() && !is_pending(heap_.front())) {
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  }
  if (heap_.empty()) return std::nullopt;
  return heap_.front().deadline;
}

Callback<> TimerQueue::pop_expired(MonotonicTime time) {
  if (heap_.empty() || heap_.front().deadline > time) return nullptr;
  const std::optional<MonotonicTime> deadline = get_next_deadline();
  return deadline && *deadline <= time ? release_slot(heap_.front()) : nullptr;
}

bool TimerQueue::is_pending(TimerId id) const {
  const uint32_t index = get_slot_index(id);
  return index < slots_.size() && slots_[index].id == id && slots_[index].callback;
}

Callback<> TimerQueue::release_slot(TimerId id) {
  free_slot_indexes_.push_back(get_slot_index(id));
  return std::exchange(slots_[get_slot_index(id)].callback, nullptr);
}

}  // namespace reckon::net
