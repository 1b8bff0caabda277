#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

namespace reckon::python {

// Releases the GIL for its lifetime. Unlike pybind11::gil_scoped_release, it does not abort the
// process if the interpreter exits meanwhile.
class GilRelease {
 public:
  GilRelease() : thread_state_(PyEval_SaveThread()) {}
  GilRelease(const GilRelease&) = delete;

  ~GilRelease() {
    try {
      PyEval_RestoreThread(thread_state_);
    } catch (...) {
      // Finalization ends a daemon thread with pthread_exit(), whose unwinding would release Python
      // objects without the GIL. The thread blocks until the process exits instead.
      while (true) ::pause();
    }
  }

 private:
  PyThreadState* thread_state_;
};

}  // namespace reckon::python
