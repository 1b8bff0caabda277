#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace reckon {

// Raises the soft descriptor limit to the hard limit. Only a program may call it: the application
// that loads the library may use select(), which fails for descriptors above 1,023.
void raise_descriptor_limit();

// Returns the part of the soft descriptor limit that connections may use. The rest is for files,
// whose number grows with the capacity of the process's data disk.
size_t get_process_connection_limit(uint64_t disk_capacity_bytes = 0);

// Returns the count of files that may keep a second descriptor open, for direct I/O.
size_t get_direct_descriptor_limit();

// Counts one connection's socket toward the total of all transports in the process.
class SocketReservation {
 public:
  SocketReservation() { ++process_count; }
  SocketReservation(const SocketReservation&) = delete;
  ~SocketReservation() { --process_count; }

  static size_t get_process_count() { return process_count; }

 private:
  static inline std::atomic<size_t> process_count = 0;
};

}  // namespace reckon
