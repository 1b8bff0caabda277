#pragma once

#include <sys/epoll.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "common/file_descriptor.h"
#include "runtime/callback.h"

namespace reckon::net {

// Takes the result of `system_call`, which creates a descriptor. Throws std::system_error if it is
// negative.
FileDescriptor adopt_descriptor_or_throw(int descriptor, const char* system_call);

// Level-triggered readiness with three priorities. Normal descriptors are served round-robin, even
// if the caller dispatches only some of them between polls.
class Poller {
 public:
  enum class Priority : uint8_t { Normal, Medium, High };

  // The most events that one poll collects.
  static constexpr size_t kBatchSize = 256;

  Poller();

  // The contracts are those of EventLoop::watch_descriptor() and its related methods.
  void add(int descriptor, uint32_t events, Callback<uint32_t> callback);
  void set_events(int descriptor, uint32_t events);
  void enable_medium_priority();
  void set_priority(int descriptor, Priority priority);
  void remove(int descriptor);

  // Collects ready descriptors. Blocks only if `may_block` and none is left from an earlier poll.
  // Returns whether any is ready.
  bool poll(bool may_block);
  // Returns whether the last collection may have omitted a ready descriptor.
  bool was_batch_full() const { return all_.is_full; }
  // The same for the descriptors with Priority::Medium.
  bool was_medium_batch_full() const { return medium_priority_ && medium_priority_->is_full; }

  // Runs the callback of the next ready descriptor with `priority`. Returns false if there is none.
  bool dispatch_next(Priority priority);

 private:
  struct Watch {
    // The descriptor and a sequence number, so that the events of a removed watch are recognized.
    uint64_t token;
    uint32_t events;
    Callback<uint32_t> callback;
    Priority priority = Priority::Normal;
  };

  struct EpollSet {
    FileDescriptor descriptor;
    std::array<epoll_event, kBatchSize> buffer;
    // The events in `buffer` that have not been dispatched.
    std::span<epoll_event> ready_events;
    bool is_full = false;

    void update(int operation, const Watch& watch) const;
    void wait(int timeout_ms);
  };

  // Returns the set that collects the events of `priority`, or null if that is not enabled.
  EpollSet* find_set(Priority priority);
  Watch* find_watch(const epoll_event& event, Priority priority) const;

  EpollSet all_;
  // These are polled only when one batch from `all_` may have missed one of their descriptors.
  EpollSet high_priority_;
  // Null in most processes, which have no such descriptor.
  std::unique_ptr<EpollSet> medium_priority_;
  uint32_t last_sequence_ = 0;
  // Indexed by descriptor.
  std::vector<std::unique_ptr<Watch>> watches_;
  size_t watch_count_ = 0;
  // Kept until the next poll, because a callback may remove its own watch.
  std::vector<std::unique_ptr<Watch>> removed_watches_;
};

}  // namespace reckon::net
