#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "bench/operation_generator.h"

namespace reckon::bench {
namespace {

using testing::HasSubstr;

Result<Workload> load_workload_text(std::string_view text) {
  const std::string path = fmt::format("{}workload-{}.toml", testing::TempDir(), ::getpid());
  std::ofstream(path) << text;
  Result<Workload> workload = load_workload(path);
  std::filesystem::remove(path);
  return workload;
}

std::string get_load_error(std::string_view text) {
  const Result<Workload> workload = load_workload_text(text);
  return workload ? "" : workload.error().message;
}

TEST(Workload, VideoHasTheReferenceMixAndSizes) {
  constexpr int kOperationCount = 500'000;
  const Workload workload = load_workload("video").value();
  SharedKeyStates key_states(workload);
  KeySpace key_space("test", 1, workload, key_states);
  OperationGenerator generator(workload, key_space);
  std::map<OperationKind, double> counts;
  double total_size = 0;
  for (int index = 0; index < kOperationCount; ++index) {
    const Operation operation = generator.draw_operation();
    ++counts[operation.kind];
    total_size += operation.size_bytes;
    if (operation.kind == OperationKind::Put) {
      ASSERT_TRUE(operation.size_bytes >= kKiB && operation.size_bytes <= 16 * kKiB);
    }
  }
  EXPECT_NEAR(counts[OperationKind::Put] / kOperationCount, 0.08, 0.003);
  EXPECT_NEAR(counts[OperationKind::Delete] / kOperationCount, 0.02, 0.003);
  EXPECT_NEAR(1.0 * key_space.get_created_count() / kOperationCount, 0.06, 0.003);
  EXPECT_NEAR(total_size / counts[OperationKind::Put], 4096, 200);
}

TEST(Workload, VideoRealHasProductionSizes) {
  Workload workload = load_workload("video-real").value();
  EXPECT_EQ(workload.action_weights, load_workload("video")->action_weights);
  workload.action_weights = load_workload("put")->action_weights;
  SharedKeyStates key_states(workload);
  KeySpace key_space("test", 1, workload, key_states);
  OperationGenerator generator(workload, key_space);
  std::vector<uint64_t> sizes(500'000);
  for (uint64_t& size : sizes) size = generator.draw_operation().size_bytes;
  EXPECT_NEAR(std::accumulate(sizes.begin(), sizes.end(), 0.0) / sizes.size(), 667'000, 20'000);
  EXPECT_EQ(std::ranges::min(sizes), kKiB);
  EXPECT_NEAR(std::ranges::max(sizes), 62 * kMiB, 2 * kMiB);
}

TEST(Workload, ReadsAFileWithByteOrderMarkAndCrlf) {
  const Workload workload =
      load_workload_text(
          "\xEF\xBB\xBF[mix]\r\nget = 3\r\nconditional_put = 0.5\r\n\r\n"
          "[size]\r\nmin = 0\r\nmax = \"2kib\"\r\n[keys]\r\nobjects = 5\r\nzipf_exponent = 1\r\n")
          .value();
  EXPECT_EQ(workload.get_weight(Action::Get), 3);
  EXPECT_EQ(workload.get_weight(Action::ConditionalPut), 0.5);
  EXPECT_EQ(workload.sizes.mean_bytes, kKiB);
  EXPECT_EQ(workload.object_count, 5U);
}

TEST(Workload, ErrorNamesItsCause) {
  EXPECT_THAT(get_load_error("[mix]\nget = 1\ngte = 1"), HasSubstr("gte"));
  EXPECT_THAT(get_load_error("[mix]\nget = nan"), HasSubstr("mix.get"));
  EXPECT_THAT(get_load_error(""), HasSubstr("positive weight"));
  EXPECT_THAT(get_load_error("mix.get = 1\nsize.max = 1"), HasSubstr("size.max"));
  EXPECT_THAT(get_load_error("mix.get = 1\nkeys.objects = 0"), HasSubstr("object count is 0"));
}

TEST(ZipfDistribution, MatchesTheExactProbabilities) {
  constexpr int kIndexCount = 20;
  constexpr int kDrawCount = 500'000;
  RandomGenerator random;
  for (const double exponent : {0.0, 0.8, 1.0, 2.5}) {
    const ZipfDistribution distribution(kIndexCount, exponent);
    std::vector<double> counts(kIndexCount);
    for (int draw = 0; draw < kDrawCount; ++draw) ++counts.at(distribution.draw_index(random));
    double total_weight = 0;
    for (int rank = 1; rank <= kIndexCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (int rank = 1; rank <= kIndexCount; ++rank) {
      EXPECT_NEAR(counts[rank - 1] / kDrawCount, std::pow(rank, -exponent) / total_weight, 0.004)
          << exponent;
    }
  }
}

}  // namespace
}  // namespace reckon::bench
