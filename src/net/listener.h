#pragma once

#include "net/event_loop.h"
#include "net/socket.h"

namespace reckon::net {

// Accepts connections on a listening socket, at the rate that its handler permits.
class Listener {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // Returns how many connections to accept now. The rest wait in the kernel's backlog.
    virtual size_t get_accept_limit() const = 0;
    virtual void handle_accept(FileDescriptor socket, Address peer_address) = 0;
    // Closes one connection to free its descriptor. Returns false if none may be closed.
    virtual bool evict_connection() = 0;
  };

  Listener(EventLoop& loop, FileDescriptor socket, Handler& handler);
  ~Listener() { loop_.unwatch_descriptor(socket_.get()); }

 private:
  void accept_connections();
  void handle_accept_error(int error_number);

  EventLoop& loop_;
  FileDescriptor socket_;
  Handler& handler_;
  Timer retry_timer_;
};

}  // namespace reckon::net
