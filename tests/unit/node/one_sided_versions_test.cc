#include "pg/recovery/one_sided_versions.h"

#include <gtest/gtest.h>

#include "pg/holders/copy_page.h"

namespace reckon {
namespace {

StoredObject make_version(std::string key, Sequence sequence) {
  return {std::move(key), {.sequence = sequence, .kind = ObjectKind::Inline}};
}

PgRecord make_record(size_t member_count, Sequence compared_floor) {
  return {.writable = {.members = std::vector<Member>(member_count), .start_after = 20},
          .compared_floor = compared_floor};
}

TEST(OneSidedVersion, MayBeDeletedOnlyBelowTheFloorAndWithoutALocalRow) {
  const StoredObject object = make_version(make_object_key("key"), 5);
  EXPECT_TRUE(may_be_deleted(object, {}, 6));
  EXPECT_FALSE(may_be_deleted(object, {}, 5));
  EXPECT_FALSE(may_be_deleted(object, {.sequence = 3}, 6));
  EXPECT_FALSE(may_be_deleted({object.key, {.sequence = 5}}, {}, 6));
  EXPECT_FALSE(may_be_deleted(make_version(make_internal_prefix(KeySpace::Chunk, 1), 5), {}, 6));
}

TEST(OneSidedVersion, IsStoredOnlyIfTheFloorWasComparedAndAllOtherMembersHaveIt) {
  using enum OneSidedAction;
  const ReplicaState complete{.claims = {{{0, 20}}}, .purge_floor = 10};
  EXPECT_EQ(choose_one_sided_action(make_record(3, 10), complete, {2, 1}), Store);
  EXPECT_EQ(choose_one_sided_action(make_record(3, 9), complete, {2, 1}), Dispute);
  EXPECT_EQ(choose_one_sided_action(make_record(2, 10), complete, {1, 1}), Dispute);
  EXPECT_EQ(choose_one_sided_action(make_record(3, 10), complete, {1, 2}), Dispute);
  EXPECT_EQ(choose_one_sided_action(make_record(4, 10), complete, {2, 2}), Dispute);
  EXPECT_EQ(choose_one_sided_action(make_record(3, 10), complete, {1, 1}), Postpone);

  const ReplicaState copying{.claims = {{{8, 20}}}, .purge_floor = 10};
  EXPECT_EQ(choose_one_sided_action(make_record(3, 10), copying, {2, 0}), Store);
  EXPECT_EQ(choose_one_sided_action(make_record(3, 10), copying, {0, 0}), Dispute);
}

TEST(MergedPage, HasEachVersionOfTheRangeThatBothPagesCover) {
  CopyReply page{.objects = {make_version("oa", 9), make_version("ob", 7), make_version("oc", 2)}};
  const CopyReply other{
      .after = 3, .objects = {make_version("oa", 9)}, .corrupt_objects = {make_version("od", 5)}};
  EXPECT_EQ(merge_pages(page, other), (RangeSet{{{4, 5}, {6, 7}}}));
  EXPECT_EQ(page.after, 3);
  EXPECT_EQ(page.objects, (std::vector{make_version("oa", 9), make_version("ob", 7)}));
  EXPECT_EQ(page.corrupt_objects, other.corrupt_objects);
}

}  // namespace
}  // namespace reckon
