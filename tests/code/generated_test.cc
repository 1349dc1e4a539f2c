#include "runtime/code/generated.h"

#include <gmock/gmock.h>

#include <random>

namespace understudy::runtime::code {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kRunUp = 100;

Bytes behind_code(Bytes bytes) {
  bytes.insert(bytes.begin(), kRunUp, 0x90);
  return bytes;
}

TEST(Generated, FindsDrawsAtAnyOffsetAndAtBothEnds) {
  EXPECT_THAT(find_draws(Bytes{0x0f, 0xc7, 0xf0, 0xb8, 0x0f, 0xc7, 0xff}), ElementsAre(0, 4));
  EXPECT_THAT(find_draws(Bytes{0xc7, 0xf0, 0x0f, 0xc7, 0xef, 0x0f, 0xc7}), IsEmpty());
  EXPECT_THAT(find_draws({}), IsEmpty());
}

TEST(Generated, KnowsWhereABranchAroundAPlaceLeads) {
  EXPECT_EQ(target_of_branch_around(behind_code({0xe9, 0x0f, 0xc7, 0xff, 0xff}), kRunUp + 1),
            int64_t{kRunUp + 5} - 0x38f1);
  EXPECT_EQ(target_of_branch_around(behind_code({0xe8, 0x00, 0x0f, 0xc7, 0xff}), kRunUp + 2),
            int64_t{kRunUp + 5} - 0x38f100);
}

TEST(Generated, TakesNothingElseForSuchABranch) {
  for (const uint8_t before : {0x90, 0xb8, 0xeb, 0x74}) {
    EXPECT_EQ(target_of_branch_around(behind_code({before, 0x0f, 0xc7, 0xf0, 0xc3}), kRunUp + 1),
              std::nullopt);
  }
}

TEST(Generated, TellsADrawBehindDataByTheWayThatLeadsToIt) {
  const Bytes bytes = behind_code({0xc3,                          // ret
                                   0xe8, 0xfa, 0xff, 0xff, 0xff,  // call that
                                   0x74, 0x01,                    // jz into the next
                                   0xb8, 0x48, 0x0f, 0xc7, 0xf0,  // mov, or data and rdrand
                                   0xc3});
  EXPECT_TRUE(seems_to_draw(bytes, kRunUp + 1));
  for (const size_t start : {size_t{0}, kRunUp + 8, bytes.size()}) {
    EXPECT_FALSE(seems_to_draw(bytes, start));
  }
  EXPECT_TRUE(seems_to_draw(behind_code({0xc3, 0x0f, 0xc7, 0xf0, 0xc3}), 0));
}

// Java keeps constants and notes for its debugger among its code.
TEST(Generated, TakesHardlyAnyDataForADraw) {
  constexpr int kRounds = 20'000;
  std::mt19937 chance(1);
  int taken = 0;
  for (int round = 0; round < kRounds; ++round) {
    Bytes bytes(2 * kRunUp);
    for (uint8_t& byte : bytes) byte = chance();
    bytes[kRunUp] = 0x0f;
    bytes[kRunUp + 1] = 0xc7;
    bytes[kRunUp + 2] |= 0xf0;
    taken += seems_to_draw(bytes, bytes.size());
  }
  EXPECT_LT(taken, kRounds / 500);
}

TEST(Generated, TellsACpuidFromDataByWhatComesBefore) {
  const Bytes real = behind_code({0x0f, 0xa2, 0xc3});
  EXPECT_TRUE(holds_cpuid_behind_code(real) && leads_to_cpuid(real, 0));
  const Bytes data = behind_code({0xc3, 0x06, 0x0f, 0xa2, 0xc3});
  EXPECT_TRUE(seems_to_hold_cpuid(data));
  EXPECT_FALSE(holds_cpuid_behind_code(data) || leads_to_cpuid(data, 0));
}

TEST(Generated, TellsACpuidFromAnOperand) {
  EXPECT_TRUE(seems_to_hold_cpuid(behind_code({0x0f, 0xa2, 0xc3})));
  EXPECT_FALSE(seems_to_hold_cpuid(behind_code({0xb8, 0x0f, 0xa2, 0x00, 0x00, 0xc3})));
}

}  // namespace
}  // namespace understudy::runtime::code
