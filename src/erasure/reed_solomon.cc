#include "erasure/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <vector>

#include "common/assertion.h"

namespace reckon {
namespace {

// Row-major, with k columns.
using CodingMatrix = std::array<uint8_t, kMaxSlotCount * kMaxSlotCount>;

// ec_init_tables() expands each coefficient to this many bytes.
constexpr size_t kTableBytesPerCoefficient = 32;

// Returns the matrix whose row i gives outputs[i] as a linear combination of `inputs`.
CodingMatrix compute_coefficients(ErasureProfile profile, std::span<const InputShard> inputs,
                                  std::span<const OutputShard> outputs) {
  const size_t width = profile.data_count;
  CodingMatrix generator{};
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(profile.get_slot_count()),
                        profile.data_count);
  CodingMatrix input_rows{};
  for (size_t row = 0; row < width; ++row) {
    std::copy_n(&generator[inputs[row].slot * width], width, &input_rows[row * width]);
  }
  CodingMatrix inverse{};
  const int status = gf_invert_matrix(input_rows.data(), inverse.data(), profile.data_count);
  RECKON_ASSERT(status == 0, "the input slots of a {} code are not distinct", profile);
  CodingMatrix coefficients{};
  for (size_t row = 0; row < outputs.size(); ++row) {
    for (size_t term = 0; term < width; ++term) {
      const uint8_t factor = generator[outputs[row].slot * width + term];
      for (size_t column = 0; factor != 0 && column < width; ++column) {
        coefficients[row * width + column] ^= gf_mul(factor, inverse[term * width + column]);
      }
    }
  }
  return coefficients;
}

}  // namespace

void compute_shards(ErasureProfile profile, size_t shard_size, std::span<const InputShard> inputs,
                    std::span<const OutputShard> outputs) {
  RECKON_ASSERT(profile.is_valid() && inputs.size() == profile.data_count &&
                outputs.size() <= profile.parity_count);
  const int output_count = static_cast<int>(outputs.size());
  CodingMatrix coefficients = compute_coefficients(profile, inputs, outputs);
  std::vector<uint8_t> tables(inputs.size() * outputs.size() * kTableBytesPerCoefficient);
  ec_init_tables(profile.data_count, output_count, coefficients.data(), tables.data());

  std::array<uint8_t*, kMaxSlotCount> sources{};
  std::array<uint8_t*, kMaxSlotCount> destinations{};
  // ISA-L only reads its sources, but does not declare them const.
  std::ranges::transform(inputs, sources.begin(), [](const InputShard& shard) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(shard.data));
  });
  std::ranges::transform(outputs, destinations.begin(), [](const OutputShard& shard) {
    return reinterpret_cast<uint8_t*>(shard.data);
  });
  ec_encode_data(static_cast<int>(shard_size), profile.data_count, output_count, tables.data(),
                 sources.data(), destinations.data());
}

}  // namespace reckon
