#include <gmock/gmock.h>

#include "base/error.h"
#include "shares/crossing_links.h"
#include "shares/description.h"

namespace understudy::shares {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

const Member kMember{.group = "files1", .files = "/srv/files", .state = "/srv/state"};

Description with(std::string share_settings, std::string server_settings = "") {
  return {.share = "office",
          .server_settings = std::move(server_settings),
          .share_settings = std::move(share_settings)};
}

TEST(Settings, AListOfModulesKeepsAccessListsAndStreams) {
  const std::pair<const char*, const char*> lists[]{
      {"vfs objects = shadow_copy2", "vfs objects = shadow_copy2 acl_xattr streams_xattr\n"},
      {" VFSobject=fruit,streams_xattr \r\na = b", "fruit,streams_xattr acl_xattr\na = b"},
      {"vfs objects = catia \\\n acl_xattr", "catia \\\n acl_xattr streams_xattr\n"},
      {"vfs objects =", "vfs objects = acl_xattr streams_xattr\nvfs objects = acl_xattr streams_"},
      {"vfs objects = acl_tdb", "acl_tdb streams_xattr\n"},
      {"[other]\npath = /tmp\nvfs objects = recycle", "vfs objects = recycle\n"}};
  for (const auto& [given, wanted] : lists)
    EXPECT_THAT(settings_of(with(given), kMember), HasSubstr(wanted));
}

TEST(Settings, NamesAModuleThatKeepsAPartOfAFileElsewhere) {
  EXPECT_EQ(module_that_cannot_move(with("vfs objects = catia streams_depot")), "streams_depot");
  EXPECT_EQ(module_that_cannot_move(with("# vfs objects = acl_tdb\nvfs objects = catia")), "");
}

TEST(Settings, RefusesToReplaceItsOwn) {
  for (const Description& each :
       {with("Path = /tmp"), with("msdfs root = no"), with("", "private dir = /tmp")}) {
    EXPECT_THAT([&] { settings_of(each, kMember); }, ThrowsMessage<Error>(HasSubstr("out of its")));
  }
}

TEST(Settings, NamesEachGroupsOwnFolders) {
  EXPECT_THAT(settings_of(with("shadow:mountpoint = /srv/{group}/files"), kMember),
              HasSubstr("mountpoint = /srv/files1/files\n"));
}

TEST(Settings, LeavesTheHostNameOfAGroupThatJoins) {
  EXPECT_THAT(group_settings_of(with(""), kMember), Not(Contains(HasSubstr("host_name"))));
}

TEST(Names, HaveNoCaseInAnyAlphabetOverSmb) {
  for (const auto& [one, other] :
       {std::pair("Ärzte", "ärzte"), {"ДОГОВОР", "договор"}, {"ΟΣ", "ος"}}) {
    EXPECT_EQ(folded(Protocol::kSmb, one), folded(Protocol::kSmb, other));
    EXPECT_NE(folded(Protocol::kNfs, one), folded(Protocol::kNfs, other));
  }
  for (const auto& [one, other] : {std::pair("İş", "iş"), {"ıs", "Is"}, {"a\xff", "a\xfe"}})
    EXPECT_NE(folded(Protocol::kSmb, one), folded(Protocol::kSmb, other));
}

TEST(CrossingLinks, AreThoseThatLeadElsewhereAfterAMove) {
  const auto breaks = [](const char* place, const char* text, const char* new_top = "/two/files") {
    return broken_by_move(place, text, "sales", "/one/files", new_top).has_value();
  };
  EXPECT_TRUE(breaks("sales/now", "/one/files/sales/2027"));
  EXPECT_TRUE(breaks("sales/a/rules", "../../legal"));
  EXPECT_TRUE(breaks("sales/up", ".."));
  EXPECT_TRUE(breaks("legal/prices", "../sales/2027"));
  EXPECT_TRUE(breaks("prices", "/one/files/sales/"));
  EXPECT_FALSE(breaks("sales/now", "/one/files/sales/2027", "/one/files"));
  EXPECT_FALSE(breaks("sales/a/now", "../2027"));
  EXPECT_FALSE(breaks("sales/now", "../sales/2027"));
  EXPECT_FALSE(breaks("sales/users", "/etc/passwd"));
  EXPECT_FALSE(breaks("legal/other", "../sales2"));
  EXPECT_FALSE(breaks("drawings", "msdfs:files2\\office\\drawings"));
}

}  // namespace
}  // namespace understudy::shares
