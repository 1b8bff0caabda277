#include "client/node_send_windows.h"

namespace reckon {

SendWindow* NodeSendWindows::find_closed_window(RequestKind kind, MonotonicTime time) {
  if (kind == RequestKind::Mutation && !mutation_window_.is_open(time)) return &mutation_window_;
  return read_window_.is_open(time) ? nullptr : &read_window_;
}

NodeSendWindows::Send NodeSendWindows::record_send(RequestKind kind, MonotonicTime time) {
  Send send{.read_entry = read_window_.record_send(time)};
  if (kind == RequestKind::Mutation) send.mutation_entry = mutation_window_.record_send(time);
  return send;
}

void NodeSendWindows::release_send(RequestKind kind, const Send& send, bool is_latency_sample,
                                   MonotonicTime time) {
  const auto release_entry = [&](RequestKind window_kind, const SendWindow::Send& entry) {
    SendWindow& window = get_window(window_kind);
    if (is_latency_sample && window_kind == kind) return window.record_reply(entry, time);
    window.record_failure(entry, time);
  };
  release_entry(RequestKind::Mutation, send.mutation_entry);
  release_entry(RequestKind::Read, send.read_entry);
}

}  // namespace reckon
