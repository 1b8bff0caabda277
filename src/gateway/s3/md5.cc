#include "gateway/s3/md5.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace reckon::gateway {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kMd5WordCount = kMd5BlockSize / sizeof(uint32_t);
// The hardware's prefetcher stops at the end of each page.
constexpr size_t kMd5PrefetchDistance = 512;
// The integer parts of 2^32 * abs(sin(step + 1)).
constexpr uint32_t kMd5Constants[] = {
    0xd76aa478, 0xe8c7b756, 0x242070db, 0xc1bdceee, 0xf57c0faf, 0x4787c62a, 0xa8304613, 0xfd469501,
    0x698098d8, 0x8b44f7af, 0xffff5bb1, 0x895cd7be, 0x6b901122, 0xfd987193, 0xa679438e, 0x49b40821,
    0xf61e2562, 0xc040b340, 0x265e5a51, 0xe9b6c7aa, 0xd62f105d, 0x02441453, 0xd8a1e681, 0xe7d3fbc8,
    0x21e1cde6, 0xc33707d6, 0xf4d50d87, 0x455a14ed, 0xa9e3e905, 0xfcefa3f8, 0x676f02d9, 0x8d2a4c8a,
    0xfffa3942, 0x8771f681, 0x6d9d6122, 0xfde5380c, 0xa4beea44, 0x4bdecfa9, 0xf6bb4b60, 0xbebfbc70,
    0x289b7ec6, 0xeaa127fa, 0xd4ef3085, 0x04881d05, 0xd9d4d039, 0xe6db99e5, 0x1fa27cf8, 0xc4ac5665,
    0xf4292244, 0x432aff97, 0xab9423a7, 0xfc93a039, 0x655b59c3, 0x8f0ccc92, 0xffeff47d, 0x85845dd1,
    0x6fa87e4f, 0xfe2ce6e0, 0xa3014314, 0x4e0811a1, 0xf7537e82, 0xbd3af235, 0x2ad7d2bb, 0xeb86d391};
constexpr int kMd5Shifts[4][4] = {
    {7, 12, 17, 22}, {5, 9, 14, 20}, {4, 11, 16, 23}, {6, 10, 15, 21}};

// `Word` is an integer, or a vector of them. These functions are always inlined, so that they get
// the instruction set of their caller.
template <size_t kStep, typename Word>
[[gnu::always_inline]] inline void run_md5_step(Word* state, const Word* block) {
  constexpr size_t kRound = kStep / kMd5WordCount;
  constexpr size_t kIndexes[] = {kStep, 5 * kStep + 1, 3 * kStep + 5, 7 * kStep};
  constexpr int kShift = kMd5Shifts[kRound][kStep % 4];
  Word& a = state[(64 - kStep) % 4];
  const Word& b = state[(65 - kStep) % 4];
  const Word& c = state[(66 - kStep) % 4];
  const Word& d = state[(67 - kStep) % 4];
  a += block[kIndexes[kRound] % kMd5WordCount] + kMd5Constants[kStep];
  if constexpr (kRound == 1) a += c & ~d;
#ifdef __x86_64__
  // Only `b` is from the previous step. This keeps the compiler from adding the other terms later.
  if constexpr (sizeof(Word) == sizeof(uint32_t)) {
    asm("" : "+r"(a));
  }
#endif
  if constexpr (kRound == 0) a += d ^ (b & (c ^ d));
  if constexpr (kRound == 1) a += b & d;
  if constexpr (kRound == 2) a += b ^ (c ^ d);
  if constexpr (kRound == 3) a += c ^ (b | ~d);
  a = b + ((a << kShift) | (a >> (32 - kShift)));
}

template <typename Word, size_t... kSteps>
[[gnu::always_inline]] inline void hash_md5_block(Word* state, const Word* block,
                                                  std::index_sequence<kSteps...> /*steps*/) {
  Word next[] = {state[0], state[1], state[2], state[3]};
  (run_md5_step<kSteps>(next, block), ...);
#pragma GCC unroll 4
  for (size_t index = 0; index < 4; ++index) state[index] += next[index];
}

void hash_one_input(Md5Input& input, size_t block_count) {
  Md5State state = input.state;
  for (size_t offset = 0; offset < block_count * kMd5BlockSize; offset += kMd5BlockSize) {
    uint32_t block[kMd5WordCount];
    std::memcpy(block, input.data + offset, kMd5BlockSize);
    hash_md5_block(state.data(), block, std::make_index_sequence<64>());
  }
  input.state = state;
}

using Md5Lanes [[gnu::vector_size(kMd5LaneCount * sizeof(uint32_t))]] = uint32_t;

// Returns the index, in the concatenation of two rows, of `word` in the first or second result of
// exchange_words(). Width 1 interleaves each group of four, which is one instruction on every CPU.
constexpr size_t select_source_word(size_t width, size_t word, bool is_second) {
  const size_t row_start = (word & width) != 0 ? kMd5WordCount : 0;
  if (width == 1) return row_start + word / 4 * 4 + word % 4 / 2 + (is_second ? 2 : 0);
  return row_start + (word & ~width) + (is_second ? width : 0);
}

// Exchanges runs of kWidth words between the rows that are kWidth apart.
template <size_t kWidth, size_t... kWords>
[[gnu::always_inline]] inline void exchange_words(Md5Lanes* rows,
                                                  std::index_sequence<kWords...> /*words*/) {
#pragma GCC unroll 16
  for (size_t row = 0; row < kMd5LaneCount; ++row) {
    if ((row & kWidth) != 0) continue;
    const Md5Lanes first = rows[row];
    const Md5Lanes second = rows[row + kWidth];
    rows[row] =
        __builtin_shufflevector(first, second, select_source_word(kWidth, kWords, false)...);
    rows[row + kWidth] =
        __builtin_shufflevector(first, second, select_source_word(kWidth, kWords, true)...);
  }
}

// Turns one block for each lane into one vector for each word.
[[gnu::always_inline]] inline void transpose_words(Md5Lanes* rows) {
  constexpr auto kWords = std::make_index_sequence<kMd5WordCount>();
  exchange_words<1>(rows, kWords);
  exchange_words<2>(rows, kWords);
  // The interleaving has left each group of four rows in the order 0, 2, 1, 3.
#pragma GCC unroll 4
  for (size_t row = 0; row < kMd5WordCount; row += 4) std::swap(rows[row + 1], rows[row + 2]);
  exchange_words<4>(rows, kWords);
  exchange_words<8>(rows, kWords);
}

[[gnu::always_inline]] inline void hash_inputs_in_lanes(std::span<Md5Input* const> inputs,
                                                        size_t block_count) {
  Md5Lanes state[4];
  const char* data[kMd5LaneCount];
  for (size_t lane = 0; lane < kMd5LaneCount; ++lane) {
    // An unused lane repeats another.
    const Md5Input& input = *inputs[lane % inputs.size()];
    data[lane] = input.data;
    for (size_t index = 0; index < 4; ++index) state[index][lane] = input.state[index];
  }
  const size_t size_bytes = block_count * kMd5BlockSize;
  for (size_t offset = 0; offset < size_bytes; offset += kMd5BlockSize) {
    Md5Lanes block[kMd5WordCount];
#pragma GCC unroll 16
    for (size_t lane = 0; lane < kMd5LaneCount; ++lane) {
      std::memcpy(&block[lane], data[lane] + offset, kMd5BlockSize);
      __builtin_prefetch(data[lane] + std::min(offset + kMd5PrefetchDistance, size_bytes), /*rw=*/0,
                         /*locality=*/2);
    }
    transpose_words(block);
    hash_md5_block(state, block, std::make_index_sequence<64>());
  }
  for (size_t lane = 0; lane < inputs.size(); ++lane) {
    for (size_t index = 0; index < 4; ++index) inputs[lane]->state[index] = state[index][lane];
  }
}

#ifdef __x86_64__
[[gnu::target("avx2")]] void hash_inputs_with_avx2(std::span<Md5Input* const> inputs,
                                                   size_t block_count) {
  hash_inputs_in_lanes(inputs, block_count);
}

[[gnu::target("avx512f")]] void hash_inputs_with_avx512(std::span<Md5Input* const> inputs,
                                                        size_t block_count) {
  hash_inputs_in_lanes(inputs, block_count);
}
#endif

void hash_several_inputs(std::span<Md5Input* const> inputs, size_t block_count,
                         [[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::Avx512)
    return hash_inputs_with_avx512(inputs, block_count);
  if (instruction_set == InstructionSet::Avx2) return hash_inputs_with_avx2(inputs, block_count);
#endif
  hash_inputs_in_lanes(inputs, block_count);
}

}  // namespace

InstructionSet detect_instruction_set() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return InstructionSet::Avx512;
  if (__builtin_cpu_supports("avx2")) return InstructionSet::Avx2;
#endif
  return InstructionSet::Baseline;
}

void hash_md5_blocks(std::span<Md5Input* const> inputs, size_t block_count,
                     InstructionSet instruction_set) {
  if (inputs.size() == 1) {
    hash_one_input(*inputs.front(), block_count);
  } else {
    hash_several_inputs(inputs, block_count, instruction_set);
  }
  for (Md5Input* const input : inputs) {
    input->data += block_count * kMd5BlockSize;
    input->block_count -= block_count;
  }
}

Md5Input& Md5Hasher::stage_data(std::string_view data) {
  size_t offset = size_bytes_ % kMd5BlockSize;
  size_bytes_ += data.size();
  if (offset > 0 && offset + data.size() >= kMd5BlockSize) {
    data.remove_prefix(data.copy(&partial_block_[offset], kMd5BlockSize - offset));
    input_.data = partial_block_.data();
    hash_one_input(input_, 1);
    offset = 0;
  }
  input_.data = data.data();
  input_.block_count = data.size() / kMd5BlockSize;
  data.copy(&partial_block_[offset], kMd5BlockSize - offset, input_.block_count * kMd5BlockSize);
  return input_;
}

void Md5Hasher::add_data(std::string_view data) {
  Md5Input& input = stage_data(data);
  hash_md5_blocks(std::array{&input}, input.block_count);
}

std::string Md5Hasher::finish_digest() {
  static constexpr std::array<char, kMd5BlockSize> kPadding{'\x80'};
  const uint64_t bit_count = 8 * size_bytes_;
  add_data({kPadding.data(), kMd5BlockSize - (size_bytes_ + sizeof(bit_count)) % kMd5BlockSize});
  add_data({reinterpret_cast<const char*>(&bit_count), sizeof(bit_count)});
  return {reinterpret_cast<const char*>(input_.state.data()), kMd5Size};
}

}  // namespace reckon::gateway
