#pragma once

#include <csignal>

namespace reckon {

// A daemon outlives its terminal and the reader of its log. OpenSSL also writes to sockets without
// MSG_NOSIGNAL.
inline void ignore_disconnection_signals() {
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace reckon
