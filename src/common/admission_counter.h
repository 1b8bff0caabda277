#pragma once

#include <cstdint>

namespace reckon {

struct AdmissionLimits {
  uint64_t max_request_count = 0;
  // Limits the total size of the requests.
  uint64_t max_bytes = 0;
};

// Counts one class of requests in flight.
class AdmissionCounter {
 public:
  explicit AdmissionCounter(AdmissionLimits limits) : limits_(limits) {}

  // Counts the request unless a limit has been reached. The last request may exceed `max_bytes`, so
  // that small requests cannot starve large ones. A request that `may_use_reserve` has twice the
  // limits.
  [[nodiscard]] bool admit_request(uint64_t size_bytes, bool may_use_reserve = false) {
    const uint64_t factor = may_use_reserve ? 2 : 1;
    if (request_count_ >= factor * limits_.max_request_count ||
        total_bytes_ >= factor * limits_.max_bytes) {
      return false;
    }
    ++request_count_;
    total_bytes_ += size_bytes;
    return true;
  }

  void release_request(uint64_t size_bytes) {
    --request_count_;
    total_bytes_ -= size_bytes;
  }

  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  AdmissionLimits limits_;
  uint64_t request_count_ = 0;
  uint64_t total_bytes_ = 0;
};

// Counts one request, if it is admitted, until its own destruction.
class AdmissionPermit {
 public:
  AdmissionPermit(AdmissionCounter& counter, uint64_t size_bytes)
      : counter_(counter),
        size_bytes_(size_bytes),
        is_granted_(counter.admit_request(size_bytes)) {}
  AdmissionPermit(const AdmissionPermit&) = delete;
  AdmissionPermit& operator=(const AdmissionPermit&) = delete;
  ~AdmissionPermit() {
    if (is_granted_) counter_.release_request(size_bytes_);
  }

  bool is_granted() const { return is_granted_; }

 private:
  AdmissionCounter& counter_;
  uint64_t size_bytes_;
  bool is_granted_;
};

}  // namespace reckon
