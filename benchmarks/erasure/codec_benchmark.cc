// Measures the codec on 1 MiB records that are in the CPU's cache. Arguments: k, m, and for
// decoding the number of missing data shards.

#include <benchmark/benchmark.h>

#include "bench/object_value.h"
#include "common/assertion.h"
#include "erasure/codec.h"

namespace reckon {
namespace {

ErasureProfile get_profile(const benchmark::State& state) {
  return {static_cast<uint8_t>(state.range(0)), static_cast<uint8_t>(state.range(1))};
}

void measure_encoding(benchmark::State& state) {
  const Bytes content = bench::make_content("key", 1, kMiB);
  for ([[maybe_unused]] auto iteration : state) {
    RECKON_ASSERT(encode_content(get_profile(state), content));
  }
}

void measure_decoding(benchmark::State& state) {
  const ErasureProfile profile = get_profile(state);
  const EncodedContent encoded = *encode_content(profile, bench::make_content("key", 1, kMiB));
  for ([[maybe_unused]] auto iteration : state) {
    ShardDecoder decoder(encoded.locator);
    for (int64_t slot = state.range(2); slot < state.range(2) + profile.data_count; ++slot) {
      RECKON_ASSERT(decoder.add_shard(slot, encoded.shards[slot]));
    }
    RECKON_ASSERT(decoder.read_range({}));
  }
}

BENCHMARK(measure_encoding)->Args({8, 3})->Args({7, 5})->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_decoding)->ArgsProduct({{8}, {3}, {0, 1, 3}})->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace reckon
