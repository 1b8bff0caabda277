#include "bench/workload.h"

#include <absl/strings/ascii.h>

#include <filesystem>
#include <numeric>

#include "config/config_reader.h"

namespace reckon::bench {
namespace {

using enum Action;

auto make_weights(std::initializer_list<std::pair<Action, double>> mix) {
  decltype(Workload::action_weights) weights{};
  for (const auto& [action, weight] : mix) weights[static_cast<size_t>(action)] = weight;
  return weights;
}

void read_number(ConfigReader& reader, std::string_view key, double& value, double max_value) {
  reader.read(key, value);
  if (!(value >= 0 && value <= max_value)) {
    reader.reject(key, fmt::format("must be from 0 to {}", max_value));
  }
}

void read_sizes(ConfigReader& reader, SizeDistribution& sizes) {
  reader.read_size("size.min", sizes.min_bytes);
  sizes.max_bytes = sizes.min_bytes;
  reader.read_size("size.max", sizes.max_bytes);
  if (sizes.max_bytes < sizes.min_bytes) reader.reject("size.max", "must be at least size.min");
  sizes.mean_bytes = std::midpoint(sizes.max_bytes, sizes.min_bytes);
  reader.read_size("size.mean", sizes.mean_bytes);
  if (sizes.mean_bytes < sizes.min_bytes || sizes.mean_bytes > sizes.max_bytes) {
    reader.reject("size.mean", "must be from size.min to size.max");
  }
}

Result<Workload> read_workload_file(const std::string& path) {
  Result<ConfigReader> reader = ConfigReader::open(path);
  RECKON_RETURN_IF_ERROR(reader);
  Workload workload;
  for (size_t index = 0; index < kActionNames.size(); ++index) {
    read_number(*reader, fmt::format("mix.{}", kActionNames[index]), workload.action_weights[index],
                1e9);
  }
  if (workload.action_weights == make_weights({})) reader->reject("mix", "needs a positive weight");
  read_sizes(*reader, workload.sizes);
  reader->read("keys.objects", workload.object_count);
  read_number(*reader, "keys.zipf_exponent", workload.zipf_exponent, 10);
  read_number(*reader, "keys.contended_fraction", workload.contended_fraction, 1);
  reader->read("keys.contended_count", workload.contended_key_count);
  if (workload.contended_key_count == 0 || workload.contended_key_count > kMaxKeyCount) {
    reader->reject("keys.contended_count", fmt::format("must be from 1 to {}", kMaxKeyCount));
  }
  RECKON_RETURN_IF_ERROR(reader->finish());
  return workload;
}

Result<Workload> find_workload(const std::string& name) {
  const std::string lowercase_name = absl::AsciiStrToLower(name);
  if (lowercase_name == "video") {
    return Workload{.action_weights = make_weights({{Get, 69},
                                                    {RangeGet, 12},
                                                    {Stat, 6},
                                                    {GetAbsent, 2},
                                                    {GetCreated, 1},
                                                    {Create, 6},
                                                    {Overwrite, 2},
                                                    {Delete, 2}}),
                    .sizes = {kKiB, 4 * kKiB, 16 * kKiB},
                    .zipf_exponent = 0.8};
  }
  if (lowercase_name == "video-real") {
    Workload workload = *find_workload("video");
    workload.sizes = {kKiB, 667'000, 64 * kMiB};
    // Playlists, segments and whole files.
    workload.size_classes = {{0.2, {kKiB, 4 * kKiB, 16 * kKiB}},
                             {0.798, {64 * kKiB, 771'740, 4 * kMiB}},
                             {0.002, {4 * kMiB, 24 * kMiB, 64 * kMiB}}};
    workload.object_count = 2000;
    return workload;
  }
  if (lowercase_name == "contended") {
    return Workload{.action_weights = make_weights({{Get, 30},
                                                    {RangeGet, 8},
                                                    {Stat, 8},
                                                    {GetAbsent, 1},
                                                    {GetCreated, 8},
                                                    {Create, 15},
                                                    {Overwrite, 12},
                                                    {ConditionalPut, 10},
                                                    {Delete, 8}}),
                    .sizes = {256, kKiB, 8 * kKiB},
                    .object_count = 1000,
                    .contended_fraction = 0.5};
  }
  if (lowercase_name == "get") return Workload{.action_weights = make_weights({{Get, 1}})};
  if (lowercase_name == "put") {
    return Workload{.action_weights = make_weights({{Create, 1}}), .object_count = 0};
  }
  if (std::error_code error; std::filesystem::exists(name, error)) return read_workload_file(name);
  return make_error(
      ErrorCode::InvalidArgument,
      "workload {:?} is not video, video-real, get, put, contended or an existing file", name);
}

}  // namespace

Result<Workload> load_workload(const std::string& name, const WorkloadOverrides& overrides) {
  Result<Workload> workload = find_workload(name);
  RECKON_RETURN_IF_ERROR(workload);
  workload->object_count = overrides.object_count.value_or(workload->object_count);
  if (const auto size = overrides.size_bytes) {
    workload->sizes = {*size, *size, *size};
    workload->size_classes.clear();
  }

  if (workload->sizes.max_bytes > kMaxValueSize) {
    return make_error(ErrorCode::InvalidArgument,
                      "the object size is {} bytes; the benchmark's limit is {}",
                      workload->sizes.max_bytes, kMaxValueSize);
  }
  const bool needs_objects = workload->contended_fraction < 1 &&
                             std::ranges::any_of(
                                 std::array{Get, RangeGet, Stat, Overwrite, ConditionalPut},
                                 [&](Action action) { return workload->get_weight(action) > 0; });
  const uint64_t min_object_count = needs_objects ? 1 : 0;
  if (workload->object_count < min_object_count || workload->object_count > kMaxKeyCount) {
    return make_error(ErrorCode::InvalidArgument,
                      "the object count is {}; workload {:?} needs {} to {}",
                      workload->object_count, name, min_object_count, kMaxKeyCount);
  }
  return workload;
}

}  // namespace reckon::bench
