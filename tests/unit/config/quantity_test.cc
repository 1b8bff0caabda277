#include "config/quantity.h"

#include <gtest/gtest.h>

#include <random>

namespace reckon {
namespace {

TEST(Quantity, ParsesDurationsInAnyLetterCase) {
  EXPECT_EQ(parse_duration("10s"), 10s);
  EXPECT_EQ(parse_duration(" 250 MS\r\n"), 250ms);
  EXPECT_EQ(parse_duration("1.5h"), 90min);
  EXPECT_EQ(parse_duration("1m30s"), 90s);
  EXPECT_EQ(parse_duration("2Min"), 2min);
  EXPECT_EQ(parse_duration("0.7s"), 700ms);
  EXPECT_EQ(parse_duration("0"), 0s);
}

TEST(Quantity, RefusesAmbiguousOrOversizedDurations) {
  for (const char* text : {"", "10", "s", "-1s", "1,5s", "1.2.3s", "1e3s", "5 years", "106752d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(Quantity, DistinguishesBinaryFromDecimalSizes) {
  EXPECT_EQ(parse_size("4096"), 4096U);
  EXPECT_EQ(parse_size("4kib"), 4096U);
  EXPECT_EQ(parse_size("4k"), 4096U);
  EXPECT_EQ(parse_size("4 KB"), 4000U);
  EXPECT_EQ(parse_size("1.5GiB"), 1536 * kMiB);
}

TEST(Quantity, RefusesMalformedOrOversizedSizes) {
  for (const char* text : {"", "KiB", "-1", "1,024", "1 024", "4KiB4", "4bits", "8192PiB"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(Quantity, FormatsInTheLargestUnit) {
  EXPECT_EQ(format_duration(90s), "90s");
  EXPECT_EQ(format_duration(120s), "2m");
  EXPECT_EQ(format_size(1536 * kKiB), "1536KiB");
  EXPECT_EQ(format_approximate_size(1536 * kKiB), "1.5 MiB");
  EXPECT_EQ(format_approximate_size(0), "0 B");
}

TEST(Quantity, ParsingRestoresFormattedValues) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const uint64_t value = random() >> (1 + trial % 63);
    EXPECT_EQ(parse_size(format_size(value)), value);
    EXPECT_EQ(parse_duration(format_duration(Duration(value))), Duration(value));
  }
}

}  // namespace
}  // namespace reckon
