#include "replica/server/probation.h"

#include <gtest/gtest.h>

#include <functional>

namespace understudy::replica {
namespace {

constexpr Index kRequest = 40;
using Growth = std::function<uint64_t(Duration into_the_request)>;

// What a process leaves that is ended that long after it began the request.
UnexplainedEnds live(const UnexplainedEnds& before, const Growth& growth, Duration span) {
  Probation probation(before, kRequest, {});
  if (probation.is_strict()) {
    probation.watches_afresh(kRequest, kRequest - 1);
    for (Duration gone = 0s; gone <= span; gone += 10ms) {
      probation.watch(kRequest, growth(gone), Instant() + 1min + gone);
    }
  }
  if (probation.server_is_harmless()) return {};
  return probation.with_one_more({.at = {kRequest}});
}

bool gets_blamed(const Growth& growth, const std::vector<Duration>& spans) {
  UnexplainedEnds ends;
  for (size_t life = 0; life < 100; ++life) {
    ends = live(ends, growth, spans[life % spans.size()]);
    if (Probation(ends, kRequest, {}).deaths() == 2) return true;
  }
  return false;
}

Growth at_once(uint64_t mebibytes) {
  return [=](Duration gone) { return gone == 0s ? 0 : mebibytes * kMiB; };
}

Growth each_second(uint64_t mebibytes) {
  return [=](Duration gone) { return mebibytes * kMiB * (gone / 1ms) / 1000; };
}

TEST(Probation, NoNumberOfCrashesBlamesARequestThatOnlyComputes) {
  EXPECT_FALSE(gets_blamed(at_once(0), {100ms}));
  EXPECT_FALSE(gets_blamed([](Duration gone) { return gone == 0s ? 0 : kMiB / 2; }, {1s}));
  EXPECT_FALSE(gets_blamed(at_once(500), {3s}));
}

TEST(Probation, NorOneThatOutlivesTheSizesAtWhichOthersEnded) {
  EXPECT_FALSE(gets_blamed(each_second(50), {5s, 20s, 12s}));
}

TEST(Probation, BlamesARequestThatEndsTheReplicaAtOnce) {
  EXPECT_TRUE(gets_blamed(at_once(0), {0ms, 20ms}));
}

TEST(Probation, BlamesARequestThatAlwaysEndsItAsItGrowsToOneSize) {
  EXPECT_TRUE(gets_blamed(at_once(100), {10ms, 1500ms, 300ms}));
  EXPECT_TRUE(gets_blamed(at_once(2), {1s}));
  EXPECT_TRUE(gets_blamed(each_second(1000), {1s, 2s}));
  EXPECT_TRUE(gets_blamed(each_second(1), {200s, 220s, 210s}));
  EXPECT_TRUE(gets_blamed([](Duration gone) { return gone < 30s ? 0 : kGiB; }, {30s}));
}

}  // namespace
}  // namespace understudy::replica
