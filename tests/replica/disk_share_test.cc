#include "replica/process/disk_share.h"

#include <gtest/gtest.h>

#include <list>

#include "base/temporary_folder.h"
#include "replica/process/state_folder.h"

namespace understudy::replica {
namespace {

// Other replicas may run on this machine, so the count can be higher.
TEST(DiskShare, CountsRunningReplicasUnderOtherParents) {
  constexpr uint64_t kFolders = 8;
  const TemporaryFolder scratch;
  std::list<StateFolder> states;
  while (states.size() < kFolders)
    states.emplace_back(scratch / std::to_string(states.size()) / "a", "group");
  EXPECT_GE(DiskShare::measure(states.front().path()).sharers, kFolders);
}

}  // namespace
}  // namespace understudy::replica
