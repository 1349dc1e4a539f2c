#include "replica/process/folder_probe.h"

#include <gtest/gtest.h>

#include "base/temporary_folder.h"

namespace understudy::replica {
namespace {

bool comes_true(const std::function<bool()>& condition) {
  for (const Instant limit = Clock::now() + 1min; Clock::now() < limit;) {
    if (condition()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

TEST(FolderProbe, AFolderThatRefusesWritesIsOverdueUntilItTakesOne) {
  const TemporaryFolder disk;
  const FolderProbe probe(disk / "state");
  EXPECT_TRUE(comes_true([&] { return probe.overdue(Clock::now()) > 0ns; }));
  create_directory(disk / "state");
  EXPECT_TRUE(comes_true([&] { return probe.overdue(Clock::now()) == 0ns; }));
}

}  // namespace
}  // namespace understudy::replica
