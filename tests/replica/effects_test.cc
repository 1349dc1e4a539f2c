#include "replica/commit/effects.h"

#include <gtest/gtest.h>

#include "base/packet_batch.h"
#include "tcp/packet.h"
#include "tcp/streams.h"

namespace understudy::replica {
namespace {

constexpr Instant kNow = Instant() + 1h;
constexpr Endpoint kServer{0xc6120001, 564};
constexpr Endpoint kClient{0x0a000002, 40000};

// The checkpoint is at entry 1, and entry i has the digest 100 + i.
class EffectsTest : public testing::Test {
 protected:
  Index deliver(std::vector<runtime::Control> controls = {}, const tcp::Events& events = {}) {
    const SharedBytes payload = runtime::encode_entry({.controls = std::move(controls)}, events);
    effects.delivered(payload, decode<runtime::Entry>(payload));
    return effects.delivered();
  }

  void run(runtime::Ran ran = {}) {
    const Index index = effects.executed() + 1;
    ran.digest = {index, 100 + index};
    effects.ran(ran, false, kNow);
  }

  // An entry whose output shows in the table as a listener.
  Index listen() {
    const Index index = deliver();
    streams.listen(kServer.port + index - 2);
    run({.actions = streams.take_actions()});
    return index;
  }

  uint64_t listeners() const { return effects.stack().counters().listeners; }

  bool sends() {
    Pieces batch;
    effects.stack().transmit([&](tcp::Route) { return &batch; }, kNow);
    return !batch.empty();
  }

  tcp::Streams streams;
  Effects effects{{.address = kServer.address, .seed = 1}, 1, {.digest = {1, 101}}};
};

TEST_F(EffectsTest, AcknowledgesNothingBeforeTheCommit) {
  effects.commit_through(listen(), kNow);
  effects.stack().lead(kNow);
  Bytes batch;
  tcp::append_segment(batch, {.source = kClient, .destination = kServer, .flags = tcp::kSyn});
  effects.stack().receive_batch(batch, 0, false, kNow);
  const Index syn = deliver({}, effects.stack().take_events());
  run();
  EXPECT_FALSE(sends());
  effects.commit_through(syn, kNow);
  EXPECT_TRUE(sends());
}

TEST_F(EffectsTest, ABackupsOutputEntersTheTableAtTheCommit) {
  const Index first = listen();
  listen();
  EXPECT_EQ(listeners(), 0U);
  effects.commit_through(first, kNow);
  EXPECT_EQ(listeners(), 1U);
}

TEST_F(EffectsTest, APrimaryThatReplaysHoldsNoOutputThatALoggedDigestCovers) {
  effects.hold_output();
  const Index first = listen();
  listen();
  effects.commit_through(deliver({runtime::LoggedDigest{{first, 100 + first}}}), kNow);
  EXPECT_EQ(listeners(), 1U);
  EXPECT_EQ(effects.held().size(), 1U);
}

TEST_F(EffectsTest, APrimarysOutputAlsoWaitsForItsRelease) {
  effects.hold_output();
  const Index first = listen();
  effects.commit_through(listen(), kNow);
  EXPECT_EQ(listeners(), 0U);
  effects.release_through(first, kNow);
  EXPECT_EQ(listeners(), 1U);
}

TEST_F(EffectsTest, RefusesToReleaseWhatIsNotCommitted) {
  effects.hold_output();
  EXPECT_DEATH(effects.release_through(listen(), kNow), "committed_");
}

TEST_F(EffectsTest, ADeposedPrimaryKeepsBackWhatIsNotCommittedAndDropsJobsReplies) {
  effects.hold_output();
  effects.commit_through(listen(), kNow);
  listen();
  deliver();
  run({.job_replies = {{.job = 1}}});
  ASSERT_EQ(effects.job_replies().size(), 1U);
  effects.stop_holding(kNow);
  EXPECT_EQ(listeners(), 1U);
  EXPECT_TRUE(effects.job_replies().empty());
}

TEST_F(EffectsTest, ANewPrimaryKeepsNoJobsReplyFromTheLogThatItReplays) {
  effects.hold_output(deliver());
  run({.job_replies = {{.job = 1}}});
  EXPECT_TRUE(effects.job_replies().empty());
  deliver();
  run({.job_replies = {{.job = 1}}});
  EXPECT_EQ(effects.job_replies().size(), 1U);
}

TEST_F(EffectsTest, AQuestionForTheHostOpensAndClosesAtCommits) {
  const Index asks = deliver();
  run({.requests = {{.id = 5}}});
  EXPECT_TRUE(effects.open_requests().empty());
  effects.commit_through(asks, kNow);
  EXPECT_TRUE(effects.open_requests().contains(5));

  const Index answers = deliver({runtime::HostAnswer{5}});
  run();
  EXPECT_TRUE(effects.open_requests().contains(5));
  effects.commit_through(answers, kNow);
  EXPECT_TRUE(effects.open_requests().empty());
}

TEST_F(EffectsTest, ALoggedDigestNeitherConfirmsNorCondemnsBeforeItsCommit) {
  listen();
  const Index right = deliver({runtime::LoggedDigest{{2, 102}}});
  run();
  const Index wrong = deliver({runtime::LoggedDigest{{3, 999}}});
  run();
  effects.commit_through(right - 1, kNow);
  EXPECT_EQ(effects.digests().verified(), 1U);
  effects.commit_through(right, kNow);
  EXPECT_EQ(effects.digests().verified(), 2U);
  EXPECT_FALSE(effects.digests().diverged_at());
  effects.commit_through(wrong, kNow);
  EXPECT_EQ(effects.digests().diverged_at(), 3U);
}

TEST_F(EffectsTest, OnlyAnEntryThatShowsSomethingIsAwaited) {
  const Index shows = listen();
  deliver();
  run();
  EXPECT_EQ(effects.awaited(), shows);
}

}  // namespace
}  // namespace understudy::replica
