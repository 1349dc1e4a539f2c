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

TEST_F(HiddenInput, AResetHidesNothingAndWakesReadersAndWritersInItsTurn) {
  exchange({.data = "hello"});
  exchange({.at = 5, .flags = kRst});
  EXPECT_EQ(read(), "hello");
  const Streams::Changes* changes = streams.begin_turn(1);
  ASSERT_TRUE(changes);
  EXPECT_TRUE(changes->streams.at(0).input && changes->streams.at(0).output);
  EXPECT_EQ(streams.status(id).error, ECONNRESET);
  EXPECT_FALSE(streams.status(id).input_is_whole);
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
