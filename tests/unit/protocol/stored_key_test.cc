#include "protocol/stored_key.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

TEST(StoredKey, InternalKeysHaveTheHashOfTheirObject) {
  const uint64_t key_hash = get_key_hash(make_object_key("live/0001.ts"));
  for (const KeySpace space : {KeySpace::Chunk, KeySpace::Upload}) {
    const std::string key = make_internal_prefix(space, key_hash) + "suffix";
    ASSERT_TRUE(is_valid_key(key));
    EXPECT_EQ(get_key_space(key), space);
    EXPECT_EQ(get_key_hash(key), key_hash);
  }
}

TEST(StoredKey, ValidatesSpaceAndLength) {
  EXPECT_TRUE(is_valid_key(make_object_key(std::string(kMaxNameSize, '\0'))));
  EXPECT_FALSE(is_valid_key(make_object_key(std::string(kMaxNameSize + 1, 'k'))));
  EXPECT_FALSE(is_valid_key(make_object_key("")));
  EXPECT_FALSE(is_valid_key(""));
  EXPECT_FALSE(is_valid_key("cshort"));
  EXPECT_FALSE(is_valid_key("x123456789"));
}

}  // namespace
}  // namespace reckon
