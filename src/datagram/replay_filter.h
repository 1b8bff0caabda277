#pragma once

#include <absl/container/flat_hash_set.h>

#include <bit>
#include <map>

#include "datagram/wire_format.h"
#include "protocol/object.h"

namespace reckon::datagram {

// A client's estimate of the cluster time is up to about 3 s behind a node's.
inline constexpr ClusterTime::duration kRequestValidity{6};

// Accepts each request at most once in one run of a node. It remembers
// a request until the expiry time that the request names, after which it refuses it anyway. Pure.
class ReplayFilter {
 public:
  enum class Verdict : uint8_t { Accepted, Duplicate, Refused };

  static constexpr ClusterTime::duration kMaxValidity = 2 * kRequestValidity;

  // Beyond `max_count` unexpired requests, it refuses further ones.
  explicit ReplayFilter(size_t max_count = 4'000'000) : max_count_(max_count) {}

  // `message_id` is that of an authenticated request, and determines `expiry_time`.
  Verdict record_request(const RandomId& message_id, ClusterTime expiry_time, ClusterTime time) {
    time_ = std::max(time_, time);
    while (!ids_.empty() && ids_.begin()->first < time_) {
      count_ -= ids_.extract(ids_.begin()).mapped().size();
    }
    if (expiry_time < time_ || expiry_time - time_ > kMaxValidity) return Verdict::Refused;
    // A collision of two prefixes only loses a request.
    const uint64_t prefix = std::bit_cast<std::array<uint64_t, 2>>(message_id)[0];
    absl::flat_hash_set<uint64_t>& ids = ids_[expiry_time];
    if (count_ == max_count_) return ids.contains(prefix) ? Verdict::Duplicate : Verdict::Refused;
    if (!ids.insert(prefix).second) return Verdict::Duplicate;
    ++count_;
    return Verdict::Accepted;
  }

 private:
  const size_t max_count_;
  size_t count_ = 0;
  ClusterTime time_;
  // By expiry time.
  std::map<ClusterTime, absl::flat_hash_set<uint64_t>> ids_;
};

}  // namespace reckon::datagram
