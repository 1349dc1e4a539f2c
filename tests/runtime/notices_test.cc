#include "runtime/host/notices.h"

#include <gmock/gmock.h>

namespace understudy::runtime {
namespace {

TEST(Notices, AFloodOfOneKindHidesNoOther) {
  Notices notices;
  for (int peer = 0; peer < 2000; ++peer) notices.add("peer", std::to_string(peer / 2));
  const std::vector<std::string> flood = notices.take_new();
  EXPECT_EQ(flood.size(), 200);
  EXPECT_THAT(flood.back(), testing::HasSubstr("left out"));
  notices.add("memory", "refused memory");
  EXPECT_THAT(notices.take_new(), testing::ElementsAre("refused memory"));
}

}  // namespace
}  // namespace understudy::runtime
