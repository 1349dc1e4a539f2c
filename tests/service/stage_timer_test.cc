#include <gmock/gmock.h>

#include <numeric>

#include "service/stage_timer.h"

namespace understudy::service {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

// Entries are stored and run side by side, and are done once both have happened.
class StageTimerTest : public testing::Test {
 protected:
  static constexpr std::array<StageTimer::Stage, 3> kStages{
      {{"total", ""}, {"disk", "slow disk"}, {"server", "slow server"}}};

  void turn() {
    const std::array<StageTimer::Span, 3> spans{
        {{entered_, std::min(stored_, ran_)}, {entered_, stored_}, {started_, ran_}}};
    if (auto line = timer_.turn(spans, now_, now_ + 1ms)) log_.push_back(*line);
  }

  // Takes a turn now, and one each millisecond.
  void pass(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) turn();
  }

  void request(Duration on_disk, Duration then_in_server) {
    ++entered_;
    pass(on_disk);
    stored_ = started_ = entered_;
    pass(then_in_server);
    ran_ = entered_;
    pass(2ms);
  }

  Histogram histogram(std::string_view stage) const {
    const StageHistograms all = timer_.histograms();
    return std::ranges::find(all, stage, [](const auto& pair) { return pair.first; })->second;
  }

  uint64_t count(std::string_view stage) const {
    const auto counts = histogram(stage).counts;
    return std::reduce(counts.begin(), counts.end());
  }

  double total_ms(std::string_view stage) const { return histogram(stage).sum / 1ms; }

  Instant now_{1h};
  uint64_t entered_ = 0;
  uint64_t stored_ = 0;
  uint64_t started_ = 0;
  uint64_t ran_ = 0;
  std::vector<std::string> amiss_;
  int questions_ = 0;
  std::vector<std::string> log_;
  StageTimer timer_{kStages, [this] {
                      ++questions_;
                      return amiss_;
                    }};
};

TEST_F(StageTimerTest, TimesEachStageAndAsksNothingWhileAllIsQuick) {
  request(3ms, 7ms);
  request(0ms, 20ms);
  EXPECT_EQ(count("disk"), 2);
  EXPECT_DOUBLE_EQ(total_ms("disk"), 3);
  EXPECT_DOUBLE_EQ(total_ms("server"), 27);
  EXPECT_DOUBLE_EQ(total_ms("total"), 30);
  EXPECT_EQ(count("loop"), 0);
  EXPECT_EQ(questions_, 0);
  EXPECT_THAT(log_, IsEmpty());
}

TEST_F(StageTimerTest, TimesOverlappingStagesAndSeveralEntriesAtOnce) {
  started_ = entered_ = 1;
  pass(4ms);
  started_ = entered_ = 2;
  ran_ = 1;
  pass(5ms);
  stored_ = ran_ = 2;
  pass(1ms);
  EXPECT_DOUBLE_EQ(total_ms("disk"), 9 + 5);
  EXPECT_DOUBLE_EQ(total_ms("server"), 4 + 5);
}

TEST_F(StageTimerTest, ForgetsEntriesThatAreTakenBack) {
  entered_ = 5;
  pass(10ms);
  entered_ = 0;
  pass(1s);
  request(2ms, 0ms);
  EXPECT_EQ(count("disk"), 1);
  EXPECT_DOUBLE_EQ(total_ms("disk"), 2);
  EXPECT_THAT(log_, IsEmpty());
}

TEST_F(StageTimerTest, ReportsAPauseWhenItEndsWithWhatWasAmissDuringIt) {
  amiss_ = {"long ago"};
  request(90ms, 0ms);
  amiss_ = {"a checkpoint"};
  request(30ms, 200ms);
  EXPECT_THAT(log_, ElementsAre("a pause of 230 ms: slow server. Meanwhile a checkpoint. Longest "
                                "waits in ms: loop 0, total 230, disk 30, server 200"));
}

TEST_F(StageTimerTest, ExplainsAPauseThatNoStageMadeAlone) {
  request(80ms, 30ms);
  EXPECT_THAT(log_, ElementsAre(StartsWith("a pause of 110 ms: slow disk. ")));
}

TEST_F(StageTimerTest, BlamesALateLoopAndNotTheStagesThatItHeldUp) {
  started_ = entered_ = 1;
  pass(5ms);
  now_ += 300ms;
  pass(5ms);
  stored_ = ran_ = 1;
  pass(2ms);
  EXPECT_THAT(log_, ElementsAre(StartsWith("a pause of 310 ms: its own loop ran late. ")));
  EXPECT_DOUBLE_EQ(total_ms("loop"), 300);
}

TEST_F(StageTimerTest, GathersPausesIntoFewLinesAndLosesNoCause) {
  request(150ms, 0ms);
  request(400ms, 0ms);
  request(0ms, 120ms);
  ASSERT_EQ(log_.size(), 1);
  pass(3 * StageTimer::kBetweenReports);
  ASSERT_EQ(log_.size(), 2);
  EXPECT_THAT(log_[1], StartsWith("2 pauses of up to 400 ms: slow disk; slow server. "));
}

TEST_F(StageTimerTest, CountsABacklogThatDrainsUnevenlyAsOnePause) {
  entered_ = 1;
  pass(60ms);
  entered_ = 2;
  pass(90ms);
  stored_ = ran_ = 1;
  pass(20ms);
  stored_ = ran_ = 2;
  pass(2 * StageTimer::kBetweenReports);
  EXPECT_THAT(log_, ElementsAre(StartsWith("a pause of 150 ms: ")));
}

TEST_F(StageTimerTest, TellsOfWaitsThatStayLongWithoutGrowing) {
  while (entered_ < 2000) {
    ++entered_;
    if (entered_ > 200) ran_ = ++stored_;
    pass(1ms);
  }
  EXPECT_THAT(log_, ElementsAre(StartsWith("a pause of 200 ms so far: slow disk")));
}

TEST_F(StageTimerTest, KeepsTellingOfAPauseThatDoesNotEnd) {
  while (entered_ < 7000) {
    ++entered_;
    pass(1ms);
  }
  EXPECT_THAT(log_, ElementsAre(HasSubstr("of 1000 ms so far: slow disk"),
                                HasSubstr("of 6000 ms so far: slow disk")));
  stored_ = ran_ = entered_;
  turn();
  EXPECT_LT(count("disk"), entered_) << "what it keeps is bounded";
}

}  // namespace
}  // namespace understudy::service
