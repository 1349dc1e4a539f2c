#include "replica/group/admission.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() {
    admission.propose({1}, 3);
    admission.weigh(2, true);
  }

  Admission admission;
};

TEST_F(AdmissionTest, ANewGatewayWaitsForTwoDisksAndAnEarlierGateway) {
  admission.propose({1, 2}, 3);
  admission.weigh(1, true);
  admission.weigh(2, false);
  EXPECT_TRUE(admission.admits(1));
  EXPECT_FALSE(admission.admits(2));
  admission.weigh(2, true);
  EXPECT_TRUE(admission.admits(2));
}

TEST_F(AdmissionTest, ThreeDisksNeedNoGateway) {
  admission.propose({2}, 3);
  admission.weigh(3, false);
  EXPECT_TRUE(admission.admits(2));
}

TEST_F(AdmissionTest, APrimaryMayTakeBackItsOwnChange) {
  admission.propose({2}, 3);
  admission.propose({1}, 3);
  EXPECT_TRUE(admission.admits(1));
}

TEST_F(AdmissionTest, ItsSuccessorAllowsThatTheChangeWasSettled) {
  admission.propose({2}, 3);
  Admission successor;
  successor.learn(admission.roster());
  successor.propose({1, 2}, 4);
  admission.propose({1}, 3);
  successor.learn(admission.roster());
  EXPECT_FALSE(successor.admits(1) || successor.admits(2));
}

TEST_F(AdmissionTest, TrustGivesUpEarlierGateways) {
  admission.propose({2}, kEpochsPerAge + 2);
  EXPECT_TRUE(admission.admits(2));
}

}  // namespace
}  // namespace understudy::replica
