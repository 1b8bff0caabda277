#include "bench/reply_verifier.h"

#include <gmock/gmock.h>
#include <zstd.h>

#include "bench/object_value.h"
#include "bench/operation_generator.h"

namespace reckon::bench {
namespace {

using enum OperationKind;
using testing::HasSubstr;

constexpr KeyId kPreloadedKey{KeyClass::Preloaded, 7};
constexpr KeyId kContendedKey{KeyClass::Contended, 3};

class ReplyVerifierTest : public testing::Test {
 protected:
  // Returns why `reply` is wrong, or "".
  std::string get_verdict(const Operation& operation, const Reply& reply) {
    const Result<void> verdict = verify_reply(operation, reply, key_space);
    return verdict ? "" : verdict.error().message;
  }

  std::string get_verdict(OperationKind kind, KeyId key_id, const Reply& reply) {
    return get_verdict(generator.make_operation(kind, key_id), reply);
  }

  // Acknowledges a put, and returns what a get of it would.
  Object put_object(KeyId key_id, Version version) {
    const Operation put = generator.make_operation(Put, key_id);
    Object object{.stat = {.version = version,
                           .size_bytes = put.size_bytes,
                           .tag = format_value_id(put.value_id)},
                  .data = make_content(put.key, put.value_id, put.size_bytes)};
    EXPECT_EQ(get_verdict(put, object), "");
    return object;
  }

  const Reply not_found = make_error(ErrorCode::NotFound, "absent");
  const Workload workload = load_workload("contended", {.size_bytes = 9001}).value();
  SharedKeyStates key_states{workload};
  KeySpace key_space{"test", 1, workload, key_states};
  OperationGenerator generator{workload, key_space};
};

TEST_F(ReplyVerifierTest, DetectsAFlippedBitInEveryByte) {
  Object object = put_object(kPreloadedKey, 5);
  EXPECT_EQ(get_verdict(Get, kPreloadedKey, object), "");
  const Bytes content = object.data;
  for (size_t index = 0; index < content.size(); ++index) {
    std::string corrupt(content.view());
    corrupt[index] ^= 1 << (index % 8);
    object.data = Bytes::from_string(corrupt);
    ASSERT_THAT(get_verdict(Get, kPreloadedKey, object), HasSubstr("content")) << index;
  }
}

TEST_F(ReplyVerifierTest, VerifiesTheOffsetAndLengthOfARange) {
  const Object object = put_object(kPreloadedKey, 5);
  Operation get = generator.make_operation(Get, kPreloadedKey);
  get.offset = 4001;
  get.length = 300;
  EXPECT_EQ(get_verdict(get, Object{object.stat, object.data.slice(4001, 300)}), "");
  EXPECT_THAT(get_verdict(get, Object{object.stat, object.data.slice(4001 + 4096, 300)}),
              HasSubstr("content"));
  EXPECT_THAT(get_verdict(get, Object{object.stat, object.data.slice(4001, 299)}),
              HasSubstr("expected 300"));
  get.length = 100'000;
  EXPECT_EQ(get_verdict(get, Object{object.stat, object.data.slice(4001)}), "");
}

TEST_F(ReplyVerifierTest, DetectsAnotherKeyOrSize) {
  Object object = put_object(kPreloadedKey, 5);
  EXPECT_NE(get_verdict(Get, {KeyClass::Absent, 7}, object), "");

  // A fixed value id, because a stat misses one mismatch in 65,535.
  object.stat = {.version = 6,
                 .size_bytes = 100,
                 .tag = format_value_id(make_value_id("test/object-7", 1, 100))};
  EXPECT_EQ(get_verdict(Stat, kPreloadedKey, object), "");
  EXPECT_THAT(get_verdict(Stat, kContendedKey, object), HasSubstr("no value"));
  object.stat.size_bytes = 99;
  EXPECT_THAT(get_verdict(Stat, kPreloadedKey, object), HasSubstr("no value"));
}

TEST_F(ReplyVerifierTest, OldVersionIsStaleOnlyForAReadThatStartsAfterTheOverwrite) {
  const Object old_object = put_object(kPreloadedKey, 5);
  const Operation concurrent_get = generator.make_operation(Get, kPreloadedKey);
  put_object(kPreloadedKey, 9);
  EXPECT_EQ(get_verdict(concurrent_get, old_object), "");
  EXPECT_THAT(get_verdict(Get, kPreloadedKey, old_object), HasSubstr("stale"));
  EXPECT_THAT(get_verdict(Put, kPreloadedKey, Object{.stat = {.version = 9}}),
              HasSubstr("a write"));
}

TEST_F(ReplyVerifierTest, DetectsAnObjectThatReturnsAfterItsDelete) {
  Object object = put_object(kContendedKey, 5);
  EXPECT_EQ(get_verdict(Delete, kContendedKey, Object{.stat = {.version = 6}}), "");
  EXPECT_EQ(get_verdict(Get, kContendedKey, not_found), "");
  EXPECT_THAT(get_verdict(Get, kContendedKey, object), HasSubstr("stale"));
  object.stat.version = 6;
  EXPECT_THAT(get_verdict(Get, kContendedKey, object), HasSubstr("two different values"));
}

TEST_F(ReplyVerifierTest, ObjectMustExistFromItsAcknowledgementUntilItsDeleteStarts) {
  EXPECT_THAT(get_verdict(Get, kPreloadedKey, not_found), HasSubstr("not found"));

  const KeyId key_id = key_space.add_created_key();
  const Operation early_get = generator.make_operation(Get, key_id);
  put_object(key_id, 5);
  const Operation late_get = generator.make_operation(Get, key_id);
  EXPECT_EQ(get_verdict(early_get, not_found), "");
  EXPECT_THAT(get_verdict(late_get, not_found), HasSubstr("not found"));
  key_space.take_key_to_delete();
  EXPECT_EQ(get_verdict(late_get, not_found), "");
}

TEST_F(ReplyVerifierTest, DistinguishesFailuresFromImpossibleErrors) {
  EXPECT_EQ(get_verdict(Put, kPreloadedKey, make_error(ErrorCode::OutcomeUnknown, "timeout")), "");
  EXPECT_NE(get_verdict(Put, kPreloadedKey, make_error(ErrorCode::ConditionFailed, "exists")), "");
  EXPECT_NE(get_verdict(Get, kPreloadedKey, make_error(ErrorCode::MapConflict, "two maps")), "");
}

TEST(ObjectValue, ManyValuesTogetherAreIncompressible) {
  std::string values;
  for (uint64_t value_id = 0; value_id < 100; ++value_id) {
    values += make_content("key", value_id, 10'000).view();
  }
  std::string compressed(ZSTD_compressBound(values.size()), '\0');
  EXPECT_GT(ZSTD_compress(compressed.data(), compressed.size(), values.data(), values.size(), 9),
            values.size() * 0.999);
}

}  // namespace
}  // namespace reckon::bench
