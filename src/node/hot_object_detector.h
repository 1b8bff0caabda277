#pragma once

#include <array>

#include "node/hot_object_options.h"

namespace reckon {

// Finds the objects that dominate the large reads of one member, in constant memory. Performs no
// I/O.
class HotObjectDetector {
 public:
  explicit HotObjectDetector(const HotObjectOptions& options) : options_(options) {}

  // `version_hash` identifies one version of an object. Returns the number of nodes that its
  // recent reads would keep busy, which is 0 unless it is hot.
  uint32_t record_read(uint64_t version_hash, uint64_t client_id, uint64_t size_bytes,
                       MonotonicTime time);

 private:
  // A sum whose terms fall to 1/e in a second.
  struct DecayingSum {
    double value = 0;
    MonotonicTime update_time;

    double add_term(double term, MonotonicTime time);
  };

  // A majority vote, weighted by bytes.
  struct Slot {
    uint64_t version_hash = 0;
    uint64_t last_client_id = 0;
    DecayingSum bytes;
  };

  const HotObjectOptions options_;
  std::array<Slot, 256> slots_;
  DecayingSum total_bytes_;
};

}  // namespace reckon
