#include "replica/policy/control_budget.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

TEST(ControlBudget, SpreadsBulkOverEntriesInOrderAndDelaysNothingElse) {
  std::vector<runtime::Control> waiting;
  for (uint64_t i = 0; i < 70; ++i) waiting.emplace_back(runtime::HostAnswer{i, Bytes(kMiB)});
  waiting.emplace_back(runtime::Reload{});
  uint64_t next = 0;
  for (bool is_first = true; !waiting.empty(); is_first = false) {
    const std::vector<runtime::Control> taken = take_what_fits(waiting);
    ASSERT_LT(encode(taken).size(), kMostControlBytes + 2 * kMiB);
    EXPECT_EQ(std::holds_alternative<runtime::Reload>(taken.back()), is_first);
    for (const runtime::Control& control : taken) {
      const auto* answer = std::get_if<runtime::HostAnswer>(&control);
      EXPECT_TRUE(answer == nullptr || answer->request == next++);
    }
  }
  EXPECT_EQ(next, 70);
}

}  // namespace
}  // namespace understudy::replica
