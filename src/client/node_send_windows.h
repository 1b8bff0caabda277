#pragma once

#include "rpc/send_window.h"

namespace reckon {

enum class RequestKind : uint8_t { Read, Mutation };

// The two send windows of the Channel::Data connection to one storage node. Only reads set the
// limit of the read window, so that a slow disk does not delay them. Mutations pass through both
// windows, so that an overload delays both kinds alike. See journal/overload.md.
class NodeSendWindows {
 public:
  // Well below the send timeout, but long enough for an overloaded node to read requests in
  // batches.
  static constexpr Duration kMaxQueueDelay = 500ms;

  // The default value is in neither window.
  struct Send {
    SendWindow::Send read_entry;
    SendWindow::Send mutation_entry;
  };

  // Returns the window whose limit requests of `kind` set.
  SendWindow& get_window(RequestKind kind) {
    return kind == RequestKind::Read ? read_window_ : mutation_window_;
  }
  // Returns a window that keeps a request of `kind` from being sent, or null.
  SendWindow* find_closed_window(RequestKind kind, MonotonicTime time);

  Send record_send(RequestKind kind, MonotonicTime time);
  // `is_latency_sample` is false if something other than a queue may have delayed the result.
  void release_send(RequestKind kind, const Send& send, bool is_latency_sample, MonotonicTime time);

 private:
  SendWindow read_window_{{.max_queue_delay = kMaxQueueDelay}};
  // Mutations also queue inside the node, behind the slowest member of their pg.
  SendWindow mutation_window_{{.max_queue_delay = kMaxQueueDelay, .is_ordered = false}};
};

}  // namespace reckon
