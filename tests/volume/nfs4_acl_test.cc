#include "volume/nfs4_acl.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

void import_with_list_for(const std::vector<std::string>& names) {
  std::string list = std::string(3, '\0') + static_cast<char>(names.size());
  for (const std::string& name : names) {
    list.append(15, '\0').append(1, static_cast<char>(name.size()));
    list.append(name).append(-name.size() % 4, '\0');
  }
  const TemporaryFolder folder;
  const Path host = folder / "host";
  std::filesystem::create_directory(host);
  struct stat status {};
  ASSERT_EQ(::stat(host.c_str(), &status), 0);
  TrustedXattrs lists;
  lists[HostIdentity::of(status)].emplace(kNfs4Acl, copy_of(bytes_of(list)));
  create(folder / "volume", {{host, "/srv"}}, 0, {}, lists);
}

TEST(Nfs4Lists, AreRefusedIfTheyNameSomeone) {
  import_with_list_for({"OWNER@", "GROUP@", "EVERYONE@"});
  const auto with_bob = [] { import_with_list_for({"OWNER@", "EVERYONE@", "bob@example.org"}); };
  EXPECT_THAT(with_bob, testing::ThrowsMessage<Error>(testing::HasSubstr("would not be enforced")));
}

}  // namespace
}  // namespace understudy::volume
