#include "net/poller.h"

#include <bit>
#include <cstring>
#include <system_error>

#include "common/assertion.h"

namespace reckon::net {
namespace {

FileDescriptor create_epoll() {
  return adopt_descriptor_or_throw(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
}

uint32_t get_descriptor(uint64_t token) { return static_cast<uint32_t>(token); }

}  // namespace

FileDescriptor adopt_descriptor_or_throw(int descriptor, const char* system_call) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), system_call);
  return FileDescriptor(descriptor);
}

void Poller::EpollSet::update(int operation, const Watch& watch) const {
  epoll_event event{.events = watch.events, .data = {.u64 = watch.token}};
  const int status = ::epoll_ctl(descriptor.get(), operation, get_descriptor(watch.token), &event);
  RECKON_ASSERT(status == 0, "epoll_ctl({}): {}", operation, std::strerror(errno));
}

void Poller::EpollSet::wait(int timeout_ms) {
  int count = 0;
  // The retry lets a process that resumes from SIGSTOP read replies before their timeouts fire.
  do {
    count = ::epoll_wait(descriptor.get(), buffer.data(), buffer.size(), timeout_ms);
  } while (count < 0 && errno == EINTR);
  RECKON_ASSERT(count >= 0, "epoll_wait: {}", std::strerror(errno));
  ready_events = std::span(buffer).first(count);
  is_full = ready_events.size() == buffer.size();
}

Poller::Poller() : all_{create_epoll()}, high_priority_{create_epoll()} {}

void Poller::enable_medium_priority() {
  if (!medium_priority_) medium_priority_ = std::make_unique<EpollSet>(EpollSet{create_epoll()});
}

void Poller::add(int descriptor, uint32_t events, Callback<uint32_t> callback) {
  // Destructors call remove(), which therefore must not allocate.
  removed_watches_.reserve(std::bit_ceil(removed_watches_.size() + watch_count_ + 1));
  if (descriptor >= std::ssize(watches_)) watches_.resize(descriptor + 1);
  const uint64_t token = uint64_t{++last_sequence_} << 32 | descriptor;
  watches_[descriptor] = std::make_unique<Watch>(Watch{token, events, std::move(callback)});
  ++watch_count_;
  all_.update(EPOLL_CTL_ADD, *watches_[descriptor]);
}

void Poller::set_events(int descriptor, uint32_t events) {
  Watch& watch = *watches_[descriptor];
  const bool needs_rearming = (events & EPOLLONESHOT) != 0 && events != EPOLLONESHOT;
  if (events == watch.events && !needs_rearming) return;
  watch.events = events;
  all_.update(EPOLL_CTL_MOD, watch);
  if (watch.priority != Priority::Normal) find_set(watch.priority)->update(EPOLL_CTL_MOD, watch);
}

void Poller::set_priority(int descriptor, Priority priority) {
  Watch& watch = *watches_[descriptor];
  if (watch.priority == priority) return;
  RECKON_ASSERT(find_set(priority) != nullptr, "Priority::Medium is not enabled");
  if (watch.priority != Priority::Normal) find_set(watch.priority)->update(EPOLL_CTL_DEL, watch);
  watch.priority = priority;
  if (priority != Priority::Normal) find_set(priority)->update(EPOLL_CTL_ADD, watch);
}

void Poller::remove(int descriptor) {
  set_priority(descriptor, Priority::Normal);
  all_.update(EPOLL_CTL_DEL, *watches_[descriptor]);
  removed_watches_.push_back(std::move(watches_[descriptor]));
  --watch_count_;
}

bool Poller::poll(bool may_block) {
  removed_watches_.clear();
  if (all_.ready_events.empty()) {
    all_.wait(may_block ? -1 : 0);
    if (!all_.is_full) {
      high_priority_.ready_events = all_.ready_events;
      if (medium_priority_) {
        medium_priority_->ready_events = all_.ready_events;
        medium_priority_->is_full = false;
      }
      return !all_.ready_events.empty();
    }
  }
  high_priority_.wait(0);
  if (medium_priority_) medium_priority_->wait(0);
  return true;
}

bool Poller::dispatch_next(Priority priority) {
  EpollSet* const set = find_set(priority);
  if (set == nullptr) return false;
  std::span<epoll_event>& ready_events = set->ready_events;
  while (!ready_events.empty()) {
    const epoll_event event = ready_events.front();
    ready_events = ready_events.subspan(1);
    if (Watch* watch = find_watch(event, priority)) {
      watch->callback(event.events);
      return true;
    }
  }
  return false;
}

Poller::EpollSet* Poller::find_set(Priority priority) {
  if (priority == Priority::Medium) return medium_priority_.get();
  return priority == Priority::High ? &high_priority_ : &all_;
}

Poller::Watch* Poller::find_watch(const epoll_event& event, Priority priority) const {
  Watch* watch = watches_[get_descriptor(event.data.u64)].get();
  const bool is_current = watch != nullptr && watch->token == event.data.u64;
  return is_current && watch->priority == priority ? watch : nullptr;
}

}  // namespace reckon::net
