#include "net/udp/entropy_buffer.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <set>

#include "common/file_descriptor.h"

namespace reckon::net {
namespace {

// Its size does not divide that of the buffer.
using RandomValue = std::array<uint8_t, 17>;

RandomValue take_random_value(EntropyBuffer& buffer) {
  RandomValue value{};
  buffer.take_bytes(value);
  return value;
}

TEST(EntropyBuffer, NeverRepeatsItsBytes) {
  EntropyBuffer buffer;
  std::set<RandomValue> values;
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(values.insert(take_random_value(buffer)).second);
  }
}

TEST(EntropyBuffer, ChildProcessGetsOtherBytes) {
  EntropyBuffer buffer;
  take_random_value(buffer);
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  const RandomValue value = take_random_value(buffer);
  if (child == 0) ::_exit(::write(writer.get(), value.data(), value.size()) < 0 ? 1 : 0);

  RandomValue child_value{};
  ASSERT_EQ(::read(reader.get(), child_value.data(), child_value.size()), child_value.size());
  ::waitpid(child, nullptr, 0);
  EXPECT_NE(child_value, value);
  EXPECT_NE(child_value, RandomValue{});
}

}  // namespace
}  // namespace reckon::net
