#pragma once

#include <vector>

#include "common/direct_io_allocator.h"
#include "reckon/bytes.h"

namespace reckon {

// The contents of one log write, which starts at a sector boundary. The whole sectors of large data
// stay in the memory in which they arrived, and everything else is copied.
class BatchBuffer {
 public:
  bool empty() const { return copied_.empty() && shared_parts_.empty(); }
  size_t size() const { return copied_.size() + shared_size_; }
  size_t get_copied_size() const { return copied_.size(); }

  // Prepares for copying `size` more bytes. If that needs new memory, it has `spare_size` more.
  void reserve_bytes(size_t size, size_t spare_size);
  // Returns the appended bytes, which are valid until the next change.
  char* append_zeros(size_t size);
  void append_copy(std::string_view data) { copied_.append(data); }
  // Returns the count of bytes that must be appended before append_shared(data), if
  // `preceding_size` others are appended too. It is less than a sector.
  size_t get_alignment_gap(size_t preceding_size, const Bytes& data) const;
  // Requires that get_alignment_gap(0, data) is 0.
  void append_shared(const Bytes& data);
  // Keeps the memory of the copies.
  void clear();

  // Returns fewer than `size` bytes at the end of the buffer.
  Bytes copy_range(size_t offset, size_t size) const;
  // The contents of `buffer`, in order. If its size is a multiple of a sector, so are the address
  // and the size of each part.
  static std::vector<Bytes> get_parts(const std::shared_ptr<const BatchBuffer>& buffer);

 private:
  struct SharedPart {
    // The offset in `copied_` of the bytes that follow `sectors`.
    size_t copied_offset = 0;
    Bytes sectors;
  };

  std::vector<std::string_view> get_views() const;

  std::basic_string<char, std::char_traits<char>, DirectIoAllocator<char>> copied_;
  std::vector<SharedPart> shared_parts_;
  size_t shared_size_ = 0;
};

}  // namespace reckon
