// Opening, input, windows and closing.
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

using Opening = Story;
using Receiving = Story;
using Closing = Story;

TEST_F(Opening, TheSynIsAnsweredOnlyOnceCommitted) {
  receive(syn);
  receive(syn);
  propose();
  EXPECT_EQ(hear(), "");
  commit();
  EXPECT_EQ(hear(), "syn ack 0");
  EXPECT_EQ(settle_and_hear(), "");
  EXPECT_EQ(streams.acceptable(kServer), 0);
  exchange({});
  EXPECT_EQ(streams.peer(streams.accept(kServer).value()), kClient);
}

TEST_F(Opening, OnlyOfferedOptionsAreAnswered) {
  syn.sack_permitted = false;
  receive(syn);
  settle_and_hear();
  EXPECT_FALSE(heard[0].sack_permitted || heard[0].window_scale || heard[0].timestamps);

  ++syn.source.port;
  syn.window_scale = 3;
  syn.timestamps = {77, 0};
  receive(syn);
  settle_and_hear();
  EXPECT_EQ(heard[0].window_scale, 7);
  EXPECT_EQ(heard[0].timestamps.value().echo, 77);
}

TEST_F(Opening, AnUnansweredSynAckIsRepeatedAndThenForgotten) {
  receive(syn);
  settle_and_hear();
  for (const auto wait : {1s, 2s, 4s, 8s, 16s}) {
    EXPECT_EQ(after(wait + 190ms), "");
    EXPECT_EQ(after(11ms), "syn ack 0");
  }
  EXPECT_EQ(after(31s), "");
  EXPECT_EQ(stack().counters().half_open, 0);
}

TEST_F(Opening, ARepeatedSynHasItsOwnTimestampEchoed) {
  syn.timestamps = {100};
  receive(syn);
  settle_and_hear();
  EXPECT_EQ(after(1100ms), "");
  for (const uint32_t timestamp : {1200, 100}) {
    syn.timestamps = {timestamp};
    receive(syn);
    EXPECT_EQ(settle_and_hear(), "syn ack 0");
    EXPECT_EQ(heard.back().timestamps->echo, 1200);
  }
}

TEST_F(Opening, NeitherAnOlderCopyNorAnotherSynIsEchoed) {
  syn.timestamps = {1200};
  receive(syn);
  settle_and_hear();
  Segment older = syn;
  older.timestamps = {100};
  Segment other = syn;
  other.sequence -= 100'000;
  other.timestamps = {900'000};
  for (const Segment& stray : {older, other}) {
    receive(stray);
    EXPECT_EQ(settle_and_hear(), "syn ack 0");
    EXPECT_EQ(heard.back().timestamps->echo, 1200);
  }
  exchange({.timestamps = Timestamps{1210}});
  EXPECT_EQ(streams.acceptable(kServer), 1);
}

TEST_F(Opening, AClosedPortRefusesOnlyAfterTheLogConfirmsTheLeader) {
  syn.destination.port = 1;
  receive(syn);
  propose();
  EXPECT_EQ(hear(), "");
  EXPECT_EQ(settle_and_hear(), "rst");
  EXPECT_EQ(heard[0].acknowledgment, syn.sequence + 1);
}

TEST_F(Opening, AWrongAcknowledgmentIsResetAndOpensNothing) {
  receive(syn);
  settle_and_hear();
  EXPECT_EQ(exchange({.ack = 5}), "rst");
  EXPECT_EQ(streams.acceptable(kServer), 0);
  exchange({});
  EXPECT_EQ(streams.acceptable(kServer), 1);
}

TEST_F(Opening, ClosingTheListenerResetsWhatWasNotAccepted) {
  receive(syn);
  settle_and_hear();
  exchange({});
  streams.unlisten(kServer);
  EXPECT_EQ(settle_and_hear(), "rst");
}

TEST_F(Receiving, NothingIsAcknowledgedBeforeItIsCommittedNotEvenSelectively) {
  connect();
  send({0, "abc"});
  send({5, "fg", 0, kAck | kFin});
  propose();
  send({-1});
  now += 5ms;
  EXPECT_EQ(hear(), "ack 0");
  commit();
  EXPECT_EQ(hear(), "ack 3 sack 5..7");
  EXPECT_EQ(exchange({3, "de"}), "ack 8");
  EXPECT_EQ(read(), "abcdefg");
  EXPECT_TRUE(streams.status(id).input_ended);
}

TEST_F(Receiving, AnAcknowledgmentWaitsLongerForTheReplyWhileRepliesArePrompt) {
  connect();
  EXPECT_EQ(exchange({0, "ping"}), "");
  EXPECT_EQ(after(1ms), "ack 4");
  EXPECT_EQ(say("pong"), "0..4 ack 4");

  EXPECT_EQ(exchange({4, "ping", 4}), "");
  EXPECT_EQ(after(15ms), "");
  EXPECT_EQ(say("pong"), "4..8 ack 8");

  EXPECT_EQ(exchange({8, "slow", 8}), "");
  EXPECT_EQ(after(21ms), "ack 12");
  EXPECT_EQ(say("pong"), "8..12 ack 12");

  EXPECT_EQ(exchange({12, "ping", 12}), "");
  EXPECT_EQ(after(1ms), "ack 16");
}

TEST_F(Receiving, AClientThatWaitsForTheAcknowledgmentIsHeldUpOnlyOnce) {
  connect();
  exchange({0, "a"});
  say("A");
  for (int round = 1; round < 4; ++round) {
    exchange({2 * round - 1, "b", round});
    EXPECT_EQ(after(round == 1 ? 21ms : 1ms), fmt::format("ack {}", 2 * round));
    exchange({2 * round, "c", round});
    say("C");
  }
}

TEST_F(Receiving, TheFirstCopyOfAByteWinsAndIsLoggedOnce) {
  connect();
  send({2, "CD"});
  send({0, "abcdef"});
  EXPECT_EQ(exchange({0, "uvwxyz"}), "ack 6");
  EXPECT_EQ(read(), "abCDef");
  const size_t logged = logged_bytes();
  EXPECT_EQ(exchange({0, "abc"}), "ack 6 sack 0..3");
  EXPECT_EQ(logged_bytes(), logged);
}

TEST_F(Receiving, TheNewestIslandIsReportedFirst) {
  connect();
  exchange({10, "a"});
  exchange({30, "b"});
  EXPECT_EQ(exchange({20, "c"}), "ack 0 sack 20..21 sack 30..31 sack 10..11");
  EXPECT_EQ(exchange({30, "b"}), "ack 0 sack 30..31 sack 30..31 sack 20..21 sack 10..11");
}

TEST_F(Receiving, AClientWithoutSackGetsADuplicateForEachSegment) {
  syn.sack_permitted = false;
  connect();
  send({0, filler(kMss)});
  EXPECT_EQ(exchange({2000, filler(3000)}), "ack 1000; ack 1000; ack 1000; ack 1000");
}

TEST_F(Receiving, TheWindowShutsWhileTheServerDoesNotReadAndThenReopens) {
  connect();
  for (Alleged at = 0; at < 150'000; at += 50'000) exchange({at, filler(50'000)});
  EXPECT_EQ(exchange({131072, "?"}), "ack 131072");
  EXPECT_EQ(heard[0].window, 0);
  EXPECT_EQ(read().size(), 131072);
  run(), propose(), commit(), run(), leader_runs();
  EXPECT_EQ(hear(), "") << "the new edge is not committed yet";
  EXPECT_EQ(settle_and_hear(), "ack 131072");
  EXPECT_EQ(heard[0].window, 65535);
}

TEST_F(Receiving, TheNewsOfAReopenedWindowIsRepeatedUntilTheClientUsesIt) {
  connect();
  for (Alleged at = 0; at < 150'000; at += 50'000) exchange({at, filler(50'000)});
  read();
  EXPECT_EQ(settle_and_hear(), "ack 131072");
  for (int i = 0; i < 2; ++i) EXPECT_EQ(after(401ms), "ack 131072");
  exchange({131072, "x"});
  EXPECT_EQ(after(1ms), "ack 131073");
  EXPECT_EQ(after(1s), "");
}

TEST_F(Receiving, BothKindsOfKeepaliveAreAnsweredAndTheFillerIsDropped) {
  connect();
  exchange({0, "ab"});
  after(1ms);
  for (int leader = 0; leader < 2; ++leader) {
    EXPECT_EQ(exchange({1}), "ack 2");
    EXPECT_EQ(exchange({1, "?"}), "ack 2 sack 1..2");
    fail_over();
    settle_and_hear();
  }
  EXPECT_EQ(read(), "ab");
}

TEST_F(Receiving, AnOldTimestampMarksASegmentFromAnEarlierWrap) {
  syn.timestamps = {100, 0};
  connect();
  exchange({.data = "a", .timestamps = Timestamps{200}});
  EXPECT_EQ(exchange({.at = 1, .data = "X", .timestamps = Timestamps{150}}), "ack 1");
  EXPECT_EQ(heard[0].timestamps.value().echo, 200);
  exchange({.at = 1, .data = "b", .timestamps = Timestamps{150}, .redelivered = true});
  now += 36min;  // Half the range of a clock that counts microseconds.
  exchange({.at = 2, .data = "c", .timestamps = Timestamps{150}});
  EXPECT_EQ(read(), "abc");
}

TEST_F(Receiving, GuessedResetsSynsAndDataAreChallenged) {
  connect();
  EXPECT_EQ(exchange({.at = 500, .flags = kRst}), "ack 0");
  EXPECT_EQ(exchange({.at = 500'000, .flags = kRst}), "");
  EXPECT_EQ(exchange({.at = 500, .flags = kSyn}), "ack 0");
  EXPECT_EQ(exchange({0, "forged", 9}), "ack 0");
  EXPECT_EQ(exchange({0, "forged", -9}), "ack 0");
  EXPECT_EQ(read(), "");
  EXPECT_EQ(streams.status(id).error, 0);
}

TEST_F(Receiving, ChallengesAreRationed) {
  connect();
  int answers = 0;
  for (int i = 0; i < 100; ++i) answers += !exchange({.at = -100}).empty();
  EXPECT_EQ(answers, 10);
}

TEST_F(Closing, AResetLeavesEarlierInputReadable) {
  connect();
  send({0, "last"});
  exchange({.at = 4, .flags = kRst});
  EXPECT_EQ(read(), "last");
  EXPECT_TRUE(streams.status(id).output_ended);
  EXPECT_EQ(streams.take_error(id), ECONNRESET);
  EXPECT_EQ(streams.take_error(id), 0);
}

TEST_F(Closing, TheSecondToCloseForgetsAtOnce) {
  connect();
  EXPECT_EQ(exchange({.flags = kAck | kFin}), "ack 1");
  EXPECT_EQ(say("bye"), "0..3 ack 1");
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "fin ack 1");
  exchange({.at = 1, .ack = 4});
  EXPECT_EQ(exchange({.at = 1, .ack = 4}), "") << "a duplicate of the last word draws no reset";
  EXPECT_EQ(exchange({.at = 9, .ack = 4}), "rst");
}

TEST_F(Closing, TheFirstToCloseWaitsAMinute) {
  connect();
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "fin ack 0");
  const Line fin{.ack = 1, .flags = kAck | kFin};
  EXPECT_EQ(exchange(fin), "ack 1");
  EXPECT_EQ(after(59s), "");
  EXPECT_EQ(exchange(fin), "ack 1 sack 0..1");
  EXPECT_EQ(after(61s), "");
  EXPECT_EQ(exchange(fin), "");
}

TEST_F(Closing, ALaterSynReusesAPortInTimeWait) {
  connect();
  streams.close(id);
  settle_and_hear();
  exchange({.ack = 1, .flags = kAck | kFin});
  const uint32_t old_isn = server_isn;
  syn.sequence += 1000;
  connect();
  EXPECT_TRUE(precedes(old_isn + 2, server_isn));
}

TEST_F(Closing, UnreadInputMakesACloseAResetAfterTheOutput) {
  connect();
  exchange({0, "unread"});
  streams.write(id, bytes_of("error"));
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "0..5 ack 6; rst");
  EXPECT_EQ(heard[1].sequence, to_wire(server_isn, 5));
}

TEST_F(Closing, InputAfterACloseIsReset) {
  connect();
  streams.close(id);
  settle_and_hear();
  EXPECT_EQ(exchange({0, "late", 1}), "rst");
}

TEST_F(Closing, InputAfterAShutdownBothWaysIsReset) {
  connect();
  streams.shutdown_input(id);
  exchange({0, "a"});
  streams.shutdown_output(id);
  EXPECT_EQ(settle_and_hear(), "fin ack 1");
  EXPECT_FALSE(streams.status(id).peer_finished);
  EXPECT_EQ(exchange({1, "b", 1}), "rst");
  settle();
  EXPECT_TRUE(streams.status(id).peer_finished);
  EXPECT_EQ(streams.take_error(id), ECONNRESET);
}

TEST_F(Closing, AClientThatHasSentNothingIsResetAgainIfItMissedTheFirst) {
  connect();
  say("lost");
  streams.abort(id);
  EXPECT_EQ(settle_and_hear(), "rst");
  EXPECT_EQ(exchange({}), "rst") << "the answer to its challenge";
  EXPECT_EQ(heard.at(0).sequence, to_wire(server_isn, 0));
  EXPECT_EQ(exchange({-1, "?"}), "rst") << "the answer to a keepalive with a filler";
}

TEST_F(Closing, AClientThatNeverClosesIsForgottenInSilenceOnceTheServerHas) {
  connect();
  streams.shutdown_output(id);
  settle_and_hear();
  exchange({.ack = 1});
  EXPECT_TRUE(streams.status(id).delivered);
  EXPECT_EQ(after(10h), "");
  streams.close(id);
  settle();
  EXPECT_EQ(after(59s), "");
  EXPECT_EQ(stack().counters().connections, 1);
  EXPECT_EQ(after(2s), "") << "it may not have read everything yet";
  EXPECT_EQ(stack().counters().connections, 0);
  EXPECT_EQ(exchange({.ack = 1, .window = 65000}), "");
  EXPECT_EQ(exchange({0, "late", 1}), "rst");
}

TEST_F(Closing, KeepaliveFindsADeadClient) {
  connect();
  streams.set_patience(id, {true, 10, 2, 2});
  settle();
  EXPECT_EQ(after(10s + 1ms), "probe ack 0");
  exchange({});
  EXPECT_EQ(after(9s), "");
  EXPECT_EQ(after(1s + 1ms), "probe ack 0");
  EXPECT_EQ(after(2s + 1ms), "probe ack 0");
  EXPECT_EQ(after(2s + 1ms), "rst");
  EXPECT_EQ(streams.take_error(id), ETIMEDOUT);
}

TEST_F(Closing, AbandoningAllResetsEvenAClientThatOnlyListens) {
  connect();
  say("doubtful");
  abandon_all();
  EXPECT_EQ(settle_and_hear(), "rst; probe ack 0");
  EXPECT_EQ(heard.at(0).sequence, to_wire(server_isn, 0));
  EXPECT_EQ(streams.take_error(id), ECONNRESET);
  EXPECT_EQ(exchange({.ack = 8}), "rst");
  EXPECT_EQ(heard.at(0).sequence, to_wire(server_isn, 8));
  fail_over(Old::kFollows);
  EXPECT_EQ(hear(), "rst; probe ack 0") << "the last leader's may have died with it";
  exchange({.flags = kRst});
  fail_over();
  EXPECT_EQ(after(1s), "");
}

TEST_F(Receiving, AnUrgentByteIsAnnouncedAheadAndCanBeTakenBeyondAHole) {
  connect();
  exchange({.flags = kAck | kUrg, .urgent_pointer = 4});
  EXPECT_EQ(streams.mark(id).value().distance, 3);
  EXPECT_FALSE(streams.status(id).urgent);
  exchange({.at = 3, .data = "!de", .flags = kAck | kUrg, .urgent_pointer = 1});
  EXPECT_EQ(streams.mark(id).value().byte, '!');
  streams.take_urgent(id);
  exchange({.data = "abc", .flags = kAck | kUrg, .urgent_pointer = 4});

  streams = decode<Streams>(encode(streams));
  EXPECT_TRUE(streams.mark(id).value().taken);
  Bytes bytes(9);
  EXPECT_EQ(streams.read(id, bytes), 3);
  EXPECT_EQ(read(), "de");
  exchange({.at = 3, .data = "!def", .flags = kAck | kUrg, .urgent_pointer = 1});
  EXPECT_FALSE(streams.mark(id));
  EXPECT_EQ(read(), "f");
}

}  // namespace
}  // namespace understudy::tcp
