#include "replica/server/loads.h"

#include <gmock/gmock.h>

#include "replica/server/abandoned_read.h"

namespace understudy::replica {
namespace {

using testing::ElementsAre;

constexpr volume::Portion kOne{.object = 5, .count = 1};
constexpr volume::Portion kOther{.object = 6, .count = 1};
constexpr Instant kStart = Instant() + 1h;

runtime::Ran ran(Index index, std::vector<volume::Portion> wanted = {}) {
  return {.digest = {index}, .wanted = std::move(wanted)};
}

TEST(Loads, ReadingAheadAsksForNoEntry) {
  Loads loads;
  loads.set_logging(true);
  loads.ran(ran(1, {kOne}), kStart);
  loads.loaded({{kOther}}, kStart);
  EXPECT_FALSE(loads.is_awaited());
  loads.loaded({{kOne}}, kStart);
  EXPECT_TRUE(loads.is_awaited());
  EXPECT_THAT(loads.take_news().value().portions, ElementsAre(kOne, kOther));
  EXPECT_FALSE(loads.is_awaited() || loads.take_news());
}

TEST(Loads, ALoadMayEndBeforeItsEntryDoes) {
  Loads loads;
  loads.set_logging(true);
  loads.loaded({{kOne}}, kStart);
  loads.ran(ran(1, {kOne}), kStart);
  EXPECT_TRUE(loads.is_awaited());
  EXPECT_EQ(loads.overdue(0s, kStart + 1min), 0s);
}

TEST(Loads, EachNewPrimaryLogsWhatTheLogStillLacks) {
  Loads loads;
  loads.ran(ran(1, {kOne, kOther}), kStart);
  loads.loaded({{kOne, kOther}}, kStart);
  loads.delivered(2, {{kOther}});
  loads.ran(ran(2), kStart);
  for (int tenure = 0; tenure < 2; ++tenure) {
    loads.set_logging(true);
    EXPECT_TRUE(loads.is_awaited());
    EXPECT_THAT(loads.take_news().value().portions, ElementsAre(kOne));
    loads.set_logging(false);
  }
}

TEST(Loads, WhatIsWantedAgainAtOnceIsLoggedAgain) {
  Loads loads;
  loads.set_logging(true);
  loads.ran(ran(1, {kOne}), kStart);
  loads.loaded({{kOne}}, kStart);
  loads.delivered(2, loads.take_news().value());
  loads.ran(ran(2, {kOne}), kStart);
  loads.loaded({{kOne}}, kStart);
  EXPECT_TRUE(loads.is_awaited());
}

TEST(Loads, AnEraIsAskedForUntilTheLogHasIt) {
  Loads loads;
  loads.loaded({.eras = {{3, 1}}}, kStart);
  loads.ask_for({{4, 2}});
  loads.delivered(1, {.eras = {{3, 1}, {4, 1}}});
  loads.ask_for({{3, 1}});
  EXPECT_EQ(loads.eras(), (runtime::Eras{{4, 2}}));
}

TEST(Loads, AQueueIsGivenLongerThanADiskThatHasStopped) {
  Loads loads;
  EXPECT_GT(loads.overdue(1s, kStart), 0s);
  loads.ran(ran(1, {kOne}), kStart);
  EXPECT_EQ(loads.overdue(0s, kStart + 300ms), 0s);
  EXPECT_GT(loads.overdue(0s, kStart + 1s), 0s);
  loads.loaded({{kOther}}, kStart + 3s);
  EXPECT_EQ(loads.overdue(0s, kStart + 3s), 0s);
  loads.loaded({{kOther}}, kStart + 6s);
  EXPECT_GT(loads.overdue(0s, kStart + 6s), 0s);
}

TEST(Loads, NothingIsExcusedOfADiskThatHasStopped) {
  EXPECT_EQ(Loads().overdue(600ms, kStart), 200ms);
  EXPECT_EQ(Loads().overdue(900ms, kStart), 900ms);
}

TEST(AbandonedRead, CountsUntilAnotherFinishesOrForAWhile) {
  const Instant start = Instant() + 1h;
  AbandonedRead read;
  read.look(100ms, start);
  EXPECT_EQ(read.overdue(start + 1s), 0ns);
  read.runtime_stopped();
  read.look(0ns, start + 500ms);
  read.runtime_stopped();
  read.look(100ms, start + 900ms);
  read.runtime_stopped();
  EXPECT_EQ(read.overdue(start + 1s), 1100ms);
  EXPECT_EQ(read.overdue(start + 1min), 0ns);
  read.a_read_finished();
  EXPECT_EQ(read.overdue(start + 1s), 0ns);
}

TEST(Loads, ThoseThatTheCacheServedDoNotHideAStuckDisk) {
  Loads loads;
  loads.ran({.wanted = {{.object = 1, .count = 1}}}, kStart);
  loads.loaded({.portions = {{.object = 2, .count = 1}}, .were_cached = true}, kStart + 900ms);
  EXPECT_GT(loads.overdue(0ns, kStart + 1s), 500ms);
}

}  // namespace
}  // namespace understudy::replica
