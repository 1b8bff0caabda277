#include "paxos/return_path.h"

#include "common/event_counter.h"

namespace reckon::paxos {

Result<void> ReturnPathChecker::check_return_path(MonitorId id, const Address& address) {
  Path& path = paths_[{id, address}];
  // A leader that its followers cannot call gets no heartbeats either. They must refuse it before
  // its heartbeat timeout, or it marks working nodes down.
  const Duration interval = context_.options.tick_interval;
  const Duration timeout = interval * (context_.options.election_timeout_ticks + 1);
  if (context_.scheduler.get_time() >= path.next_ping_time) {
    path.next_ping_time = MonotonicTime::max();
    const Destination destination{id, address};
    if (path.is_broken) context_.messenger.get_transport().close_stalled_connections(destination);
    context_.messenger.call(
        destination, PingRequest{}, {timeout, Channel::Control},
        guard_.bind([this, &path, interval](const Result<PingRequest::Reply>& reply) {
          // A lost connection proves neither state, and the next ping opens another.
          if (!has_error_code(reply, ErrorCode::ConnectionLost)) {
            path.is_broken = is_unanswered(reply);
          }
          path.next_ping_time =
              context_.scheduler.get_time() + (is_unanswered(reply) ? 0s : interval);
        }));
  }
  if (!path.is_broken) return {};
  RECKON_COUNT_EVENT("paxos_return_path_broken");
  return make_error(ErrorCode::Unavailable, "monitor {} cannot reach monitor {} at {}",
                    context_.options.id, id, address);
}

}  // namespace reckon::paxos
