#pragma once

#include <cstdint>
#include <span>

namespace reckon::net {

// Bytes from the kernel's random generator, with one system call for many small requests. The child
// of a fork() finds the buffer empty, so no two processes get the same bytes. Not thread-safe.
class EntropyBuffer {
 public:
  EntropyBuffer();
  EntropyBuffer(const EntropyBuffer&) = delete;
  ~EntropyBuffer();

  void take_bytes(std::span<uint8_t> output);

 private:
  struct Page;

  Page* page_;
};

}  // namespace reckon::net
