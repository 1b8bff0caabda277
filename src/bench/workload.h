#pragma once

#include <array>
#include <optional>

#include "common/result.h"
#include "common/units.h"

namespace reckon::bench {

enum class Action : uint8_t {
  Get,
  RangeGet,
  Stat,
  GetAbsent,
  GetCreated,
  Create,
  Overwrite,
  ConditionalPut,
  Delete
};

// The keys of table [mix] in a workload file, indexed by Action.
inline constexpr std::array kActionNames = {"get",        "range_get",       "stat",
                                            "get_absent", "get_created",     "create",
                                            "overwrite",  "conditional_put", "delete"};

inline constexpr uint64_t kMaxValueSize = kGiB;
inline constexpr uint64_t kMaxKeyCount = 1'000'000'000;

struct SizeDistribution {
  uint64_t min_bytes = 4 * kKiB;
  uint64_t mean_bytes = 4 * kKiB;
  uint64_t max_bytes = 4 * kKiB;
};

struct SizeClass {
  double fraction = 0;
  SizeDistribution sizes;
};

// docs/benchmarking.md describes the fields.
struct Workload {
  // Relative frequencies, indexed by Action.
  std::array<double, kActionNames.size()> action_weights{};
  SizeDistribution sizes;
  // If not empty, sizes come from this mixture, and `sizes` only summarizes it.
  std::vector<SizeClass> size_classes;
  uint64_t object_count = 10'000;
  double zipf_exponent = 0;
  uint64_t contended_key_count = 16;
  double contended_fraction = 0;

  double get_weight(Action action) const { return action_weights[static_cast<size_t>(action)]; }
};

struct WorkloadOverrides {
  std::optional<uint64_t> object_count;
  std::optional<uint64_t> size_bytes;
};

// `name` is "video", "video-real", "get", "put", "contended" or the path of a TOML file.
Result<Workload> load_workload(const std::string& name, const WorkloadOverrides& overrides = {});

}  // namespace reckon::bench
