#include "replica/policy/third_copy.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

struct Tally {
  int entries = 0;
  int sendings = 0;  // To the third replica.
  int slowed = 0;    // Entries that waited for it.
  Duration longest_hold{};
};

// An entry is proposed every `gap`. It is done `trip` later, or `thirds_trip` after the third
// replica was sent it.
class Group {
 public:
  Tally run(Duration length, Duration gap, Duration trip, Duration thirds_trip) {
    Tally tally;
    for (const Instant end = now_ + length; now_ < end; now_ += kStep) {
      while (done_ < done_at_.size() && done_at_[done_] <= now_) ++done_;
      if (now_ >= next_entry_) {
        next_entry_ = now_ + gap;
        proposed_at_.push_back(now_);
        done_at_.push_back(now_ + trip);
        ++tally.entries;
      }
      if (policy_.holds(done_at_.size(), done_, done_, now_) || sent_ == done_at_.size()) continue;
      ++tally.sendings;
      tally.longest_hold = std::max(tally.longest_hold, now_ - proposed_at_[sent_]);
      for (; sent_ < done_at_.size(); ++sent_) {
        tally.slowed += proposed_at_[sent_] < now_ && thirds_trip < trip ? 1 : 0;
        done_at_[sent_] = std::min(done_at_[sent_], now_ + thirds_trip);
      }
    }
    return tally;
  }

 private:
  static constexpr Duration kStep = 50us;

  ThirdCopy policy_;
  Instant now_;
  Instant next_entry_;
  std::vector<Instant> proposed_at_;
  std::vector<Instant> done_at_;
  size_t done_ = 0;
  size_t sent_ = 0;
};

TEST(ThirdCopy, GetsABusyGroupsEntriesTogether) {
  const Tally tally = Group().run(1s, 300us, 1ms, 1ms);
  EXPECT_LT(tally.sendings, tally.entries / 8);
  EXPECT_LE(tally.longest_hold, ThirdCopy::kLongestHold);
}

TEST(ThirdCopy, GetsEachEntryOfALoneClientAtOnce) {
  EXPECT_EQ(Group().run(1s, 1ms, 700us, 700us).longest_hold, 0ns);
}

TEST(ThirdCopy, IsSeldomHeldWhileRepliesNeedItAndAgainOnceTheyDoNot) {
  Group group;
  group.run(1s, 300us, 1ms, 1ms);
  EXPECT_LE(group.run(5s, 300us, 1h, 1ms).longest_hold, ThirdCopy::kLongestHold);
  const Tally needed = group.run(20s, 300us, 1h, 1ms);
  EXPECT_LE(needed.slowed, needed.entries / 500);

  group.run(ThirdCopy::kLongestRest, 300us, 1ms, 1ms);
  const Tally spare = group.run(1s, 300us, 1ms, 1ms);
  EXPECT_LT(spare.sendings, spare.entries / 8);
}

}  // namespace
}  // namespace understudy::replica
