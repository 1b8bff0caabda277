#include "gateway/operations/part_selection.h"

#include <gtest/gtest.h>

#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

TEST(PartSelection, CombinedCrcIsThatOfTheConcatenation) {
  for (const char* algorithm : {"crc32", "crc32c", "crc64nvme"}) {
    for (const size_t size : {0, 1, 77, 65'537}) {
      const std::string second(size, 'x');
      EXPECT_EQ(combine_crcs(algorithm, compute_digest(algorithm, "first"),
                             compute_digest(algorithm, second), size),
                compute_digest(algorithm, "first" + second));
    }
  }
}

TEST(PartSelection, AcceptsCurrentTagsAndTheTruncatedOnesOfTheFirstRelease) {
  const std::string md5_hex = encode_hex(compute_digest("md5", "data"));
  for (const char* algorithm : {"crc32", "sha1", "sha256"}) {
    const std::string checksum = encode_base64(compute_digest(algorithm, "data"));
    const std::string other_checksum = encode_base64(compute_digest(algorithm, "other"));
    for (const std::string& tag :
         {format_part_tag({md5_hex, checksum}), (md5_hex + checksum).substr(0, 64)}) {
      EXPECT_LE(tag.size(), 64);
      EXPECT_TRUE(select_parts({{1, md5_hex, checksum}}, {{1, {.tag = tag}}}, {}));
      EXPECT_FALSE(select_parts({{1, md5_hex, other_checksum}}, {{1, {.tag = tag}}}, {}));
    }
  }
}

}  // namespace
}  // namespace reckon::gateway
