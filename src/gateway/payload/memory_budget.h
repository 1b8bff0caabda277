#pragma once

#include <atomic>
#include <utility>

#include "common/units.h"
#include "gateway/s3/s3_error.h"

namespace reckon::gateway {

// The most that one streamed transfer buffers: the client's window of chunks and two more pieces.
inline constexpr uint64_t kStreamMemorySize = 10 * kMiB;

// The memory for object data, shared by all threads.
struct MemoryBudget {
  const uint64_t limit_bytes;
  std::atomic<uint64_t> used_bytes = 0;
};

// A part of a MemoryBudget, which is returned on destruction.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(&budget) {}
  MemoryReservation(MemoryReservation&& other) noexcept
      : budget_(other.budget_), size_bytes_(std::exchange(other.size_bytes_, 0)) {}

  ~MemoryReservation() {
    if (size_bytes_ > 0) budget_->used_bytes -= size_bytes_;
  }

  // Fails with SlowDown if the budget is exhausted. Small sizes always succeed, so that large
  // transfers cannot starve small ones; the connection limit bounds their total.
  S3Result<void> grow_to(uint64_t size_bytes) {
    if (size_bytes <= std::max(size_bytes_, kMaxUncountedSize)) return {};
    const uint64_t increase = size_bytes - size_bytes_;
    if (budget_->used_bytes.fetch_add(increase) + increase > budget_->limit_bytes) {
      budget_->used_bytes -= increase;
      return make_http_error(kSlowDown,
                             "transfers occupy gateway.memory_limit, {} bytes; retry later",
                             budget_->limit_bytes);
    }
    size_bytes_ = size_bytes;
    return {};
  }

 private:
  static constexpr uint64_t kMaxUncountedSize = 64 * kKiB;

  MemoryBudget* budget_;
  uint64_t size_bytes_ = 0;
};

}  // namespace reckon::gateway
