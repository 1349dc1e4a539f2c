#include "replica/commit/fence.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

constexpr Instant kStart = Instant() + 1h;

GatewayRoster two_gateways() {
  GatewayRoster roster;
  roster.configure({{1}, {2}}, kStart);
  return roster;
}

TEST(GatewayRoster, AStallShowsInAReportOrInAGapBetweenReports) {
  GatewayRoster::Gateway gateway;
  Instant now = kStart;
  gateway.note_report(0ns, now);
  EXPECT_FALSE(gateway.has_stalled(now += link::kLeaseBound));
  EXPECT_TRUE(gateway.has_stalled(now += link::kLongStall));
  for (int i = 0; i < 2; ++i) gateway.note_report(0ns, now);
  EXPECT_TRUE(gateway.has_stalled(now));
  EXPECT_FALSE(gateway.has_stalled(now += link::kLeaseRenewal));
  gateway.report.stalled = true;
  EXPECT_TRUE(gateway.has_stalled(now));
}

TEST(Fence, ANewProcessAssumesThatItsPredecessorGrantedLeases) {
  const GatewayRoster roster = two_gateways();
  EXPECT_EQ(roster.leases(kStart).at(2), link::kLeaseBound);
  EXPECT_TRUE(roster.leases(kStart + link::kLeaseBound).empty());
}

TEST(Fence, AllowsForTheLongestTermThatMayStillRun) {
  GatewayRoster roster = two_gateways();
  roster.find(1)->note_report(0ns, kStart);
  EXPECT_EQ(roster.leases(kStart).at(1), link::kLeaseBound);
  const Instant now = kStart + 1s;
  roster.find(1)->note_report(0ns, now);
  roster.find(2)->note_report(160ms, now);
  EXPECT_FALSE(roster.find(1)->is_overdue(now + 160ms));
  EXPECT_TRUE(roster.find(2)->is_overdue(now + 160ms));
  roster.find(2)->note_report(0ns, now);
  EXPECT_EQ(roster.leases(now), (Leases{{2, 170ms}}));
}

TEST(Fence, AGatewayThatIsRemovedKeepsItsLease) {
  GatewayRoster roster = two_gateways();
  const Instant now = kStart + 1s;
  roster.find(2)->note_report(160ms, now);
  roster.configure({{1}}, now);
  EXPECT_EQ(roster.leases(now), (Leases{{2, 170ms}}));
  EXPECT_TRUE(roster.leases(now + 170ms).empty());
}

TEST(Fence, WaitsOnlyForGatewaysThatHaveNotAcknowledged) {
  GatewayRoster roster = two_gateways();
  Fence fence;
  fence.add({{1, 500ms}, {2, 100ms}}, kStart);
  fence.add({{2, 200ms}}, kStart);
  EXPECT_EQ(fence.closes_at(roster, 4), kStart + 500ms);
  roster.find(1)->report.acknowledged = 4;
  EXPECT_EQ(fence.closes_at(roster, 4), kStart + 200ms);
  roster.find(2)->report.acknowledged = 4;
  EXPECT_LT(fence.closes_at(roster, 4), kStart);
}

TEST(Fence, WaitsForAGatewayThatOnlyTheVoterKnows) {
  Fence fence;
  fence.add({{9, 300ms}}, kStart);
  EXPECT_EQ(fence.closes_at(two_gateways(), 4), kStart + 300ms);
}

}  // namespace
}  // namespace understudy::replica
