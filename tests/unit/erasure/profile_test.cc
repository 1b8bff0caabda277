#include "erasure/profile.h"

#include <gmock/gmock.h>

namespace reckon {
namespace {

using ::testing::HasSubstr;

TEST(ErasureProfile, ParsesAsUsersTypeIt) {
  for (const char* text : {"8+3", " 8 + 3 ", "8+3\r\n", "08+03"}) {
    EXPECT_EQ(parse_erasure_profile(text).value(), (ErasureProfile{8, 3})) << text;
  }
  EXPECT_EQ(fmt::format("{}", parse_erasure_profile("20+4").value()), "20+4");
}

TEST(ErasureProfile, RejectsMalformedText) {
  for (const char* text :
       {"", "8", "8+", "+3", "8+3+1", "8:3", "8+-3", "8.5+3", "k+m", "8+3x", "99999999999+3"}) {
    EXPECT_THAT(parse_erasure_profile(text).error().message, HasSubstr("such as 8+3")) << text;
  }
}

TEST(ErasureProfile, RejectsCountsOutOfRange) {
  for (const char* text : {"0+3", "1+3", "8+0", "21+4", "264+3", "8+259", "24+0"}) {
    EXPECT_THAT(parse_erasure_profile(text).error().message,
                AllOf(HasSubstr(text), HasSubstr("at most 24 shards")));
  }
}

TEST(ErasureProfile, NeedsAsManyParityShardsAsReplicas) {
  EXPECT_TRUE(check_erasure_profile({8, 3}, 3));
  EXPECT_TRUE(check_erasure_profile({7, 5}, 3));
  EXPECT_TRUE(check_erasure_profile({4, 2}, 2));
  EXPECT_THAT(check_erasure_profile({4, 2}, 3).error().message, HasSubstr("at least 3 parity"));
}

TEST(ErasureProfile, MustSaveSpace) {
  EXPECT_TRUE(check_erasure_profile({2, 3}, 3));
  EXPECT_THAT(check_erasure_profile({2, 4}, 3).error().message, HasSubstr("saves no space"));
  EXPECT_THAT(check_erasure_profile({8, 1}, 1).error().message, HasSubstr("saves no space"));
}

}  // namespace
}  // namespace reckon
