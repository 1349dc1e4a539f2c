#include "tcp/leavers.h"

#include <gmock/gmock.h>

#include "tests/tcp/family.h"

namespace understudy::tcp {
namespace {

Flow flow(uint16_t port, uint32_t host) {
  return {{in_family(0xc6120001), port}, {in_family(0x0a000000 + host), 40000}};
}

TEST(Leavers, ANewcomerGetsItsOwnHostsThenItsOwnPortsAndThenAny) {
  Leavers leavers;
  leavers.add(flow(79, 5), 1);
  leavers.add(flow(81, 5), 2);
  leavers.add(flow(80, 4), 3);
  leavers.add(flow(80, 6), 4);
  leavers.add(flow(80, 5), 5);
  leavers.add(flow(80, 5), 6);
  leavers.add(flow(80, 5), 7);
  leavers.remove(flow(80, 5), 7);
  std::vector<StreamId> taken;
  while (const auto id = leavers.take_for(flow(80, 5), [](StreamId each) { return each != 5; })) {
    taken.push_back(*id);
  }
  EXPECT_THAT(taken, testing::ElementsAre(6, 4, 3, 1, 2));
}

}  // namespace
}  // namespace understudy::tcp
