#include "store/log/block_checksums.h"

#include <xxhash.h>
#ifdef __x86_64__
// Redirects the XXH3 functions to the widest vector instructions of the CPU.
#include <xxh_x86dispatch.h>
#endif

#include <boost/endian/conversion.hpp>

#include "runtime/buffer_pool.h"

namespace reckon {
namespace {

// Keeps the search among the ranges of one buffer short.
constexpr size_t kMinPrecomputedSize = 4 * kDataBlockSize;

// Returns the checksums of the buffer of `data`, or null unless those of `data` may be added.
std::vector<RangeChecksums>* find_ranges_without(const Bytes& data) {
  if (data.size() < kMinPrecomputedSize || !find_precomputed_checksums(data).empty())
    return nullptr;
  return find_buffer_checksums(data);
}

}  // namespace

void compute_block_checksums(std::string_view data, char* destination) {
  for (size_t offset = 0; offset < data.size(); offset += kDataBlockSize) {
    const std::string_view block = data.substr(offset, kDataBlockSize);
    boost::endian::store_little_u64(
        reinterpret_cast<uint8_t*>(destination + get_block_checksums_size(offset)),
        XXH3_64bits(block.data(), block.size()));
  }
}

void precompute_block_checksums(const Bytes& data) {
  std::vector<RangeChecksums>* const ranges = find_ranges_without(data);
  if (ranges == nullptr) return;
  std::string checksums(get_block_checksums_size(data.size()), '\0');
  compute_block_checksums(data.view(), checksums.data());
  ranges->push_back({data.view(), std::move(checksums)});
}

void adopt_block_checksums(const Bytes& data, std::string checksums) {
  std::vector<RangeChecksums>* const ranges = find_ranges_without(data);
  if (ranges == nullptr || checksums.size() != get_block_checksums_size(data.size())) return;
  ranges->push_back({data.view(), std::move(checksums)});
}

std::string_view find_precomputed_checksums(const Bytes& data) {
  if (data.size() < kMinPrecomputedSize) return {};
  if (const std::vector<RangeChecksums>* const ranges = find_buffer_checksums(data)) {
    for (const auto& [range, checksums] : *ranges) {
      if (range.data() == data.data() && range.size() == data.size()) return checksums;
    }
  }
  return {};
}

}  // namespace reckon
