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
