#pragma once

#include <csignal>
#include <cstdlib>

namespace reckon {

// A daemon outlives its terminal and the reader of its log. OpenSSL also writes to sockets without
// MSG_NOSIGNAL.
inline void ignore_disconnection_signals() {
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
}

// For a daemon's start-up, until its loop handles these signals. It serves nothing yet, and its
// files survive an exit at any point.
inline void exit_on_termination_signals() {
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int /*signal_number*/) { std::_Exit(0); });
  }
}

}  // namespace reckon
