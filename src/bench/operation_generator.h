#pragma once

#include <absl/random/discrete_distribution.h>

#include "bench/key_space.h"
#include "bench/zipf_distribution.h"

namespace reckon::bench {

// Makes one worker's operations. Each records its key's state, so send it at once.
class OperationGenerator {
 public:
  // Both arguments must outlive the generator.
  OperationGenerator(const Workload& workload, KeySpace& key_space);

  // Draws from the workload's mix.
  Operation draw_operation();

  // Returns an unconditional operation on the whole object.
  Operation make_operation(OperationKind kind, KeyId key_id);

 private:
  KeyId draw_key(Action action);
  SizeDistribution draw_size_class();
  uint64_t draw_size();
  uint64_t draw_index(uint64_t count) { return absl::Uniform<uint64_t>(random_, 0, count); }

  const Workload& workload_;
  KeySpace& key_space_;
  RandomGenerator random_;
  absl::discrete_distribution<int> actions_;
  ZipfDistribution preloaded_indexes_;
  // Starts at random, so that values differ between workers and runs.
  uint64_t next_serial_number_;
};

}  // namespace reckon::bench
