#include "gateway/s3/md5.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <future>
#include <latch>
#include <thread>

#include "common/mix_bits.h"
#include "gateway/payload/md5_pool.h"

namespace reckon::gateway {
namespace {

std::string generate_md5_input(size_t size, uint64_t seed) {
  std::string data(size, 0);
  for (size_t index = 0; index < size; ++index) {
    data[index] = static_cast<char>(mix_bits((seed << 32) + index));
  }
  return data;
}

std::string compute_openssl_md5(std::string_view data) {
  std::string digest(kMd5Size, 0);
  EVP_Digest(data.data(), data.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
             EVP_md5(), nullptr);
  return digest;
}

std::string compute_split_md5(std::string_view data, size_t offset) {
  const std::unique_ptr<Hasher> hasher = Hasher::create("md5");
  hasher->add_data(data.substr(0, offset));
  hasher->add_data(data.substr(offset));
  return hasher->finish_digest();
}

TEST(Md5, MatchesOpenSslForEachSizeAndSplitPoint) {
  for (size_t size = 0; size < 4 * kMd5BlockSize; ++size) {
    const std::string data = generate_md5_input(size, size);
    for (size_t offset = 0; offset <= size; ++offset) {
      ASSERT_EQ(compute_split_md5(data, offset), compute_openssl_md5(data))
          << "size " << size << ", offset " << offset;
    }
  }
}

class Md5Lanes : public testing::TestWithParam<InstructionSet> {};
INSTANTIATE_TEST_SUITE_P(, Md5Lanes,
                         testing::Values(InstructionSet::Baseline, InstructionSet::Avx2,
                                         InstructionSet::Avx512));

TEST_P(Md5Lanes, EachLaneMatchesASingleInput) {
  if (GetParam() > detect_instruction_set()) GTEST_SKIP() << "the CPU lacks these instructions";
  constexpr size_t kBlockCount = 3;
  const std::string data = generate_md5_input(100 * kMd5BlockSize, 1);
  for (size_t count = 2; count <= kMd5LaneCount; ++count) {
    std::vector<Md5Input> inputs(count);
    std::vector<Md5Input*> pointers;
    for (size_t lane = 0; lane < count; ++lane) {
      inputs[lane] = {.data = &data[131 * lane], .block_count = kBlockCount + 1};
      pointers.push_back(&inputs[lane]);
      hash_md5_blocks(std::array{&inputs[lane]}, 1);
    }
    std::vector<Md5Input> expected = inputs;
    hash_md5_blocks(pointers, kBlockCount, GetParam());
    for (size_t lane = 0; lane < count; ++lane) {
      hash_md5_blocks(std::array{&expected[lane]}, kBlockCount);
      EXPECT_EQ(inputs[lane].state, expected[lane].state) << "lane " << lane << " of " << count;
    }
  }
}

std::future<void> submit_data(Md5Pool& pool, Md5Hasher& hasher, std::string_view data,
                              bool may_wait) {
  std::promise<void> promise;
  std::future<void> finished = promise.get_future();
  pool.submit(hasher.stage_data(data), may_wait,
              [promise = std::move(promise)]() mutable { promise.set_value(); });
  return finished;
}

TEST(Md5Pool, ConcurrentUploadsGetTheirOwnDigests) {
  for (const size_t upload_count : {2, 6, 70}) {
    Md5Pool pool(/*max_thread_count=*/3, /*max_batch_delay=*/1ms);
    std::latch start(static_cast<ptrdiff_t>(upload_count));
    std::vector<std::jthread> threads;
    threads.reserve(upload_count);
    for (size_t index = 0; index < upload_count; ++index) {
      threads.emplace_back([&, index, registration = pool.register_upload()] {
        const std::string text = generate_md5_input(20'000 + mix_bits(index) % 400'000, index);
        const std::string_view data = text;
        const std::string expected = compute_openssl_md5(data);
        start.arrive_and_wait();
        for (size_t offset = 0; offset < 20'000; offset += 1999) {
          Md5Hasher hasher;
          submit_data(pool, hasher, data.substr(0, offset), /*may_wait=*/true).get();
          submit_data(pool, hasher, data.substr(offset), /*may_wait=*/false).get();
          EXPECT_EQ(hasher.finish_digest(), expected);
        }
      });
    }
  }
}

TEST(Md5Pool, InputWaitsOnlyUntilAQuarterOfTheUploadsHaveOne) {
  Md5Pool pool(/*max_thread_count=*/2, /*max_batch_delay=*/1h);
  const std::string data = generate_md5_input(100'000, 1);
  std::array<Md5Hasher, Md5Pool::kMinBatchSize> hashers;
  std::vector registrations(hashers.size() * Md5Pool::kUploadsPerWaitingInput - 1,
                            pool.register_upload());
  submit_data(pool, hashers[0], data, /*may_wait=*/true).get();

  registrations.push_back(pool.register_upload());
  const std::future<void> first = submit_data(pool, hashers[0], data, /*may_wait=*/true);
  submit_data(pool, hashers[1], data, /*may_wait=*/false).get();
  EXPECT_EQ(first.wait_for(20ms), std::future_status::timeout);

  std::vector<std::future<void>> others;
  for (Md5Hasher& hasher : std::span(hashers).subspan(1)) {
    others.push_back(submit_data(pool, hasher, data, /*may_wait=*/true));
  }
  first.wait();
  for (const std::future<void>& other : others) other.wait();
  EXPECT_EQ(hashers[0].finish_digest(), compute_openssl_md5(data + data));
  EXPECT_EQ(hashers.back().finish_digest(), compute_openssl_md5(data));
}

}  // namespace
}  // namespace reckon::gateway
