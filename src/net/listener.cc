#include "net/listener.h"

#include "common/event_counter.h"

namespace reckon::net {
namespace {

constexpr Duration kAcceptRetryDelay = 20ms;

}  // namespace

Listener::Listener(EventLoop& loop, FileDescriptor socket, Handler& handler)
    : loop_(loop), socket_(std::move(socket)), handler_(handler), retry_timer_(loop) {
  loop_.watch_descriptor(socket_.get(), EPOLLIN, [this](uint32_t) { accept_connections(); });
  loop_.set_watch_priority(socket_.get(), EventLoop::Priority::High);
}

void Listener::accept_connections() {
  const size_t limit = handler_.get_accept_limit();
  for (size_t index = 0; index < limit; ++index) {
    Endpoint peer;
    FileDescriptor socket(
        ::accept4(socket_.get(), peer.get_sockaddr(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      // accept4() reports EMFILE even for an empty backlog, so only the first error is meaningful.
      if (index == 0) handle_accept_error(errno);
      return;
    }
    handler_.handle_accept(std::move(socket), format_endpoint(peer));
  }
}

void Listener::handle_accept_error(int error_number) {
  if (error_number == EAGAIN || error_number == ECONNABORTED) return;
  RECKON_COUNT_EVENT("net_accept_failed");
  if (error_number == EMFILE && handler_.evict_connection()) return;
  loop_.set_watched_events(socket_.get(), 0);
  retry_timer_.start(kAcceptRetryDelay,
                     [this] { loop_.set_watched_events(socket_.get(), EPOLLIN); });
}

}  // namespace reckon::net
