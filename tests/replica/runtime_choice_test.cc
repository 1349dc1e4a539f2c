#include "replica/server/runtime_choice.h"

#include <gtest/gtest.h>

#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

TEST(RuntimeChoice, AGroupMovesOnlyOnceEveryReplicaHasSaidThatItHasTheRelease) {
  const Instant now;
  Member own(0, now);
  const runtime::ProgramId running{.release = "old"};
  own.settings.installed = {.release = "new"};
  const auto hear = [&](Slot slot, const runtime::ProgramId& installed) {
    own.peers.heard(slot, {.host = {.installed = installed}}, now);
    return choose_runtime(own.view(), running);
  };
  EXPECT_EQ(hear(1, own.settings.installed).obstacle, "a has not heard which release c has");
  EXPECT_EQ(hear(2, running).obstacle, "a has release new, and c has old");
  EXPECT_TRUE(hear(2, own.settings.installed).moves());
  own.peers.replaced(2);
  EXPECT_FALSE(choose_runtime(own.view(), running).moves());
}

}  // namespace
}  // namespace understudy::replica
