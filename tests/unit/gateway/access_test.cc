#include <gtest/gtest.h>

#include "gateway/request/public_access.h"

namespace reckon::gateway {
namespace {

Identity make_identity(Role role, bool can_read = true) {
  return {.access_key = std::make_shared<AccessKey>(
              AccessKey{.role = role, .pool_rights = {{"*", can_read, true}}})};
}

TEST(Access, OnlyAnAdminKeyWithoutATokenMayPublish) {
  EXPECT_FALSE(make_identity(Role::Client).has_permission(Permission::Publish, "bucket", ""));
  Identity admin = make_identity(Role::Admin);
  EXPECT_TRUE(admin.has_permission(Permission::Publish, "bucket", ""));
  admin.token = {.rights = {"bucket", true, true}};
  EXPECT_FALSE(admin.has_permission(Permission::Publish, "bucket", ""));
}

TEST(Access, NarrowKeyManagesNoBucket) {
  const auto make_narrow_identity = [](std::string prefix, bool can_delete) {
    return Identity{.access_key = std::make_shared<AccessKey>(AccessKey{
                        .narrow_rights = {{"bucket", std::move(prefix), true, true, can_delete}}})};
  };
  const Identity tenant = make_narrow_identity("own/", /*can_delete=*/true);
  EXPECT_TRUE(tenant.has_permission(Permission::Delete, "bucket", "own/a"));
  EXPECT_TRUE(tenant.has_permission(Permission::DeleteAny, "bucket", ""));
  EXPECT_FALSE(tenant.has_permission(Permission::List, "bucket", "own"));
  EXPECT_FALSE(tenant.has_permission(Permission::Manage, "bucket", "own/"));

  const Identity archiver = make_narrow_identity("", /*can_delete=*/false);
  EXPECT_TRUE(archiver.has_permission(Permission::ReadWrite, "bucket", "a"));
  for (const Permission permission :
       {Permission::Delete, Permission::ReadDelete, Permission::DeleteAny, Permission::Manage}) {
    EXPECT_FALSE(archiver.has_permission(permission, "bucket", "a"));
  }
}

TEST(Access, PrivateObjectNeedsTheRightToRead) {
  const ObjectStat stat{.metadata = {{kAclName, "private"}}};
  EXPECT_TRUE(check_object_access({}, "bucket", "key", {}));
  EXPECT_FALSE(check_object_access({}, "bucket", "key", stat));
  EXPECT_FALSE(check_object_access(make_identity(Role::Client, false), "bucket", "key", stat));
  Identity reader = make_identity(Role::Client);
  EXPECT_TRUE(check_object_access(reader, "bucket", "key", stat));
  reader.token = {.rights = {"bucket", true, false}, .key_prefix = "other/"};
  EXPECT_FALSE(check_object_access(reader, "bucket", "key", stat));
}

}  // namespace
}  // namespace reckon::gateway
