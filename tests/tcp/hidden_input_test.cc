// What a server sees of input whose turn has not come.
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class HiddenInput : public Story {
 protected:
  HiddenInput() {
    connect();
    streams.begin_round({1ms, {}});
  }
};

TEST_F(HiddenInput, ItsEndShowsOnlyAfterAllOfIt) {
  exchange({.data = "hello", .flags = kAck | kFin});
  EXPECT_EQ(streams.status(id).unread, 0);
  EXPECT_FALSE(streams.status(id).input_ended);
  ASSERT_TRUE(streams.begin_turn(1));
  EXPECT_EQ(read(), "hello");
  EXPECT_FALSE(streams.status(id).input_ended);
  ASSERT_TRUE(streams.begin_turn(2));
  EXPECT_TRUE(streams.status(id).input_is_whole);
  EXPECT_FALSE(streams.awaits_round());
}

TEST_F(HiddenInput, AResetHidesNoShortMessageAndWakesReadersAndWritersInItsTurn) {
  exchange({.data = "hello"});
  exchange({.at = 5, .flags = kRst});
  EXPECT_EQ(read(), "hello");
  const Streams::Changes* changes = streams.begin_turn(1);
  ASSERT_TRUE(changes);
  EXPECT_TRUE(changes->streams.at(0).input && changes->streams.at(0).output);
  EXPECT_EQ(streams.status(id).error, ECONNRESET);
  EXPECT_FALSE(streams.status(id).input_is_whole);
}

TEST_F(HiddenInput, AResetStaysBehindAPipelineAndLosesNoneOfIt) {
  exchange({0, filler(50'000)});
  exchange({.at = 50'000, .flags = kRst});
  size_t got = 0;
  for (uint64_t turn = 1; got < 50'000; ++turn) {
    ASSERT_LT(turn, 1000);
    const Streams::Status status = streams.status(id);
    EXPECT_FALSE(status.input_ended || status.output_ended || status.error != 0);
    EXPECT_EQ(streams.take_error(id), 0);
    ASSERT_TRUE(streams.begin_turn(turn));
    EXPECT_LE(streams.status(id).unread, 16 * kKiB);
    for (std::string part; !(part = read()).empty();) got += part.size();
    streams.begin_round({1ms, {turn, {1000}}});
  }
  EXPECT_TRUE(streams.status(id).input_ended);
  EXPECT_EQ(streams.take_error(id), ECONNRESET);
}

TEST_F(HiddenInput, WhatACostlyReadHasLeftIsHiddenAgainUnlessTheServerHasSeenIt) {
  for (const bool peeks : {true, false}) {
    ++syn.source.port;
    connect();
    exchange({0, filler(16'000)});
    streams.begin_round({100ms, {}});
    while (streams.status(id).unread < 16'000) ASSERT_TRUE(streams.begin_turn(1));
    if (peeks) streams.watch(id);
    streams.discard(id, 4000);
    streams.charge(id, 500ms, true);
    EXPECT_EQ(streams.status(id).unread, peeks ? 12'000 : 0);
    EXPECT_TRUE(peeks || streams.awaits_round());
  }
}

TEST_F(HiddenInput, AWriteFindsThatResetAndAllTheInput) {
  exchange({0, filler(50'000)});
  exchange({.at = 50'000, .flags = kRst});
  EXPECT_TRUE(streams.status(id).writable);
  EXPECT_EQ(streams.write(id, bytes_of("reply")), 0);
  EXPECT_EQ(streams.status(id).error, ECONNRESET);
  EXPECT_EQ(streams.status(id).unread, 50'000);
}

TEST_F(HiddenInput, WhatHasWaitedASecondIsShownAndStillGetsItsWakeUp) {
  streams.show_overdue(10s);
  exchange({.data = "hello"});
  EXPECT_TRUE(streams.show_overdue(10s + 700ms).streams.empty());
  EXPECT_EQ(streams.status(id).unread, 0);
  streams = decode<Streams>(encode(streams));
  EXPECT_EQ(streams.show_overdue(11s).streams.size(), 1);
  EXPECT_EQ(streams.status(id).unread, 5);
  const Streams::Changes* changes = streams.begin_turn(1);
  ASSERT_TRUE(changes);
  EXPECT_TRUE(changes->streams.at(0).input);
}

TEST_F(HiddenInput, WhatFollowsInputThatWasReadEarlyGetsItsTurn) {
  exchange({.data = "hello"});
  streams.show_overdue(10s);
  EXPECT_EQ(read(), "hello");
  exchange({.at = 5, .data = "again"});
  EXPECT_EQ(streams.status(id).unread, 0);
  ASSERT_TRUE(streams.begin_turn(1));
  EXPECT_EQ(read(), "again");
}

TEST_F(HiddenInput, ANewcomerWaitsForACloseAndFirstForOneFromItsOwnHost) {
  const StreamId own = id;
  const Segment own_syn = syn;
  const uint32_t own_isn = server_isn;
  syn.source.address = in_family(0x0a000001);
  connect();
  const StreamId other = id;
  exchange({.flags = kAck | kFin});
  std::tie(syn, server_isn) = std::tie(own_syn, own_isn);
  exchange({.data = "QUIT", .flags = kAck | kFin});
  ++syn.source.port;
  receive(syn);
  ASSERT_EQ(settle_and_hear(), "syn ack 0");
  exchange({});
  streams = decode<Streams>(encode(streams));

  uint64_t turn = 0;
  const Streams::Changes* changes = nullptr;
  while (!streams.status(own).input_ended) {
    ASSERT_TRUE(streams.awaits_round());
    ASSERT_TRUE(streams.begin_turn(++turn));
    EXPECT_EQ(streams.acceptable(kServer), 0);
  }
  ASSERT_TRUE(changes = streams.begin_turn(++turn));
  EXPECT_THAT(changes->ports, testing::ElementsAre(Port(kServer)));
  EXPECT_TRUE(streams.accept(kServer));
  EXPECT_FALSE(streams.status(other).input_ended);
}

TEST_F(HiddenInput, ANewcomerDoesNotWaitForAnUploadThatEndsInAClose) {
  exchange({.data = filler(30'000), .flags = kAck | kFin});
  ++syn.source.port;
  connect();
}

TEST_F(HiddenInput, ARestoredCopyRevealsTheSame) {
  exchange({0, filler(30'000)});
  ASSERT_TRUE(streams.begin_turn(1));
  read();
  streams.take_actions();
  auto restored = decode<Streams>(encode(streams));
  for (Streams* copy : {&streams, &restored}) {
    copy->begin_round({1ms, {1, {900}}});
    ASSERT_TRUE(copy->begin_turn(2));
  }
  EXPECT_EQ(encode(restored), encode(streams));
}

}  // namespace
}  // namespace understudy::tcp
