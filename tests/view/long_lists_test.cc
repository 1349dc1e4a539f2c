#include "view/long_lists.h"

#include <gmock/gmock.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

namespace understudy::view {
namespace {

using Entry = posix_acl_xattr_entry;

constexpr uint16_t kReadWrite = ACL_READ | ACL_WRITE;

// Others may read.
Bytes list_with(std::vector<Entry> groups, uint16_t mask = kReadWrite) {
  groups.insert(groups.begin(), {{ACL_USER_OBJ, kReadWrite, 0}, {ACL_GROUP_OBJ, ACL_READ, 0}});
  groups.insert(groups.end(), {{ACL_MASK, mask, 0}, {ACL_OTHER, ACL_READ, 0}});
  Bytes list{POSIX_ACL_XATTR_VERSION, 0, 0, 0};
  const auto* bytes = reinterpret_cast<const uint8_t*>(groups.data());
  std::copy_n(bytes, groups.size() * sizeof(Entry), std::back_inserter(list));
  return list;
}

TEST(LongLists, KeepOnlyTheCallersGroupsAmongThoseThatGrant) {
  const Entry own{ACL_GROUP, kReadWrite, 2};
  EXPECT_EQ(entries_for(list_with({{ACL_GROUP, kReadWrite, 1}, own}), 7, std::array<gid_t, 1>{2}),
            list_with({own}));
}

TEST(LongLists, KeepAGroupThatIsDeniedThoughTheCallerSeemsNotToBeInIt) {
  const Bytes list = list_with({{ACL_GROUP, 0, 1}});
  EXPECT_EQ(entries_for(list, 7, {}), list);
}

TEST(LongLists, KeepAGroupThatOnlyTheMaskDenies) {
  const Bytes list = list_with({{ACL_GROUP, kReadWrite, 1}}, ACL_WRITE);
  EXPECT_EQ(entries_for(list, 7, {}), list);
}

}  // namespace
}  // namespace understudy::view
