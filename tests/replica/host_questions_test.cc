// No question for the host waits for others that are stuck.
#include "replica/policy/host_questions.h"

#include <gtest/gtest.h>

#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

class Asking : public testing::Test, public IdleHost {
 protected:
  void ask_host(const runtime::HostRequest& request) override { asked.insert(request.id); }
  bool waits_for_network(const runtime::HostRequest& request) const override {
    return !request.request.empty();
  }

  void add(size_t count, bool is_lookup) {
    for (; count > 0; --count) {
      const uint64_t id = open.size() + 1;
      open[id] = {id, Bytes(is_lookup ? 1 : 0)};
    }
  }

  std::multiset<uint64_t> asked;
  HostQuestions::Open open;
  HostQuestions questions{*this};
  Instant now;
};

TEST_F(Asking, EachPrimaryAsksEveryLookupOnceAndLogsOneAnswer) {
  add(1000, true);
  questions.turn(open, std::nullopt, now);
  EXPECT_TRUE(asked.empty());
  for (const Epoch epoch : {3, 3, 6, 6}) {
    questions.turn(open, epoch, now);
    EXPECT_EQ(asked.size(), epoch / 3 * 1000);
  }
  EXPECT_FALSE(questions.answered(1, std::nullopt));
  EXPECT_TRUE(questions.answered(2, 6));
  EXPECT_FALSE(questions.answered(2, 6));
}

TEST_F(Asking, AFileBehindAThousandStuckOnesWaitsOnlyASecond) {
  add(1000, false);
  questions.turn(open, 3, now);
  add(1, false);
  questions.turn(open, 3, now += 1s);
  EXPECT_EQ(asked.count(1001), 1);
  for (int second = 0; second < 20; ++second) questions.turn(open, 3, now += 1s);
  EXPECT_EQ(asked.size(), 1001);
}

}  // namespace
}  // namespace understudy::replica
