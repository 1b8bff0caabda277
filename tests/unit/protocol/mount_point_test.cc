#include "protocol/mount_point.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

TEST(MountPoint, RefusesEveryAncestorOfTheRecordedOneUnlessItIsExplicit) {
  for (const char* path : {"/", "/srv", "/srv/disks"}) {
    EXPECT_FALSE(check_mount_point({path}, "/srv/disks/1")) << path;
    EXPECT_TRUE(check_mount_point({.path = path, .is_explicit = true}, "/srv/disks/1")) << path;
  }
}

TEST(MountPoint, AcceptsAnyOtherMount) {
  for (const char* path : {"/srv/disk10", "/srv/disk1", "/srv/disk10/inner", "/mnt"}) {
    EXPECT_TRUE(check_mount_point({path}, "/srv/disk10")) << path;
  }
  EXPECT_TRUE(check_mount_point({"/"}, "/"));
  EXPECT_TRUE(check_mount_point({"/"}, ""));
}

}  // namespace
}  // namespace reckon
