#pragma once

// The checksums of object data in the log. The thread that receives or reads large data computes
// them while that data is in its CPU cache, and the event loop then only copies or compares them.

#include "common/units.h"
#include "reckon/bytes.h"

namespace reckon {

// Object data has one checksum for each block of this size.
inline constexpr size_t kDataBlockSize = 16 * kKiB;
inline constexpr size_t kBlockChecksumSize = 8;

constexpr size_t get_block_checksums_size(size_t data_size) {
  return (data_size + kDataBlockSize - 1) / kDataBlockSize * kBlockChecksumSize;
}

// Writes get_block_checksums_size(data.size()) bytes to `destination`.
void compute_block_checksums(std::string_view data, char* destination);

// Has no effect unless `data` is large and in a buffer of a BufferPool. No other thread may be
// using that buffer.
void precompute_block_checksums(const Bytes& data);
// As above, with the `checksums` that another node has computed. Ignores them if their size is
// wrong.
void adopt_block_checksums(const Bytes& data, std::string checksums);
// Returns the checksums that were precomputed for exactly `data`, or no bytes.
std::string_view find_precomputed_checksums(const Bytes& data);

}  // namespace reckon
