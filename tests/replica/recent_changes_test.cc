#include "replica/process/recent_changes.h"

#include <gmock/gmock.h>

namespace understudy::replica {
namespace {

using Inodes = std::vector<volume::Inode>;

TEST(RecentChanges, NamesAllOrSaysThatItCannot) {
  RecentChanges changes;
  changes.note(10, {});
  changes.note(12, Inodes{5, 6});
  changes.note(13, Inodes{7});
  EXPECT_EQ(changes.after(9), std::nullopt);
  EXPECT_EQ(changes.after(10), (Inodes{7, 6, 5}));
  EXPECT_EQ(changes.after(13), Inodes());

  changes.note(14, Inodes(RecentChanges::kMost - 2, 8));
  EXPECT_EQ(changes.after(11), std::nullopt);
  EXPECT_THAT(changes.after(12).value(), testing::Contains(7));

  changes.note(11, {});
  EXPECT_EQ(changes.last(), 11);
  EXPECT_EQ(changes.after(10), std::nullopt);
}

}  // namespace
}  // namespace understudy::replica
