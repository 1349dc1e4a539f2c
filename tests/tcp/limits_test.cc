// No client, and no flood, may grow our memory without bound or hold up the others.
#include <malloc.h>

#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

size_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

class Limits : public Story {
 protected:
  // Forged SYNs, each from its own address, a thousand at a time.
  void flood(size_t count, Duration period, int copies = 1) {
    Segment forged = syn;
    for (size_t i = 1; i <= count; ++i) {
      forged.source.address = in_family(next_forged_++);
      for (int copy = 0; copy < copies; ++copy) receive(forged, kElsewhere);
      if (i % 1000 != 0) continue;
      now += period * 1000 / count;
      settle();
      transmit(kElsewhere);
    }
  }

  // Has the server read enough to earn the largest window. Returns the edge that is then offered.
  Alleged widen_window() {
    constexpr Alleged kPiece = 50'000;
    ++syn.source.port;
    syn.window_scale = 0;
    connect(0ms);
    for (sent = 0; sent < 100 * kPiece; sent += kPiece) {
      exchange({sent, filler(kPiece)});
      read();
      settle_and_hear();
    }
    return sent + offered();
  }

  // Asks as a keepalive does.
  Alleged offered() {
    exchange({sent - 1});
    return Alleged{heard.at(0).window} << 7;
  }

  void fill(Alleged edge) {
    while (sent < edge) {
      const Alleged size = std::min<Alleged>(60'000, edge - sent);
      exchange({sent, filler(size)});
      sent += size;
    }
  }

  Alleged sent = 0;

 private:
  static constexpr Route kElsewhere = 9;
  Ipv4 next_forged_ = 0x0b000000;
};

TEST_F(Limits, AFloodFillsABoundedPoolAndRealClientsStillConnect) {
  connect();
  const StreamId established = id;
  flood(100'000, 500ms);
  EXPECT_LE(stack().counters().half_open, 32768);
  EXPECT_EQ(streams.write(established, bytes_of("alive")), 5);
  EXPECT_EQ(settle_and_hear(), "0..5 ack 0");
  exchange({.ack = 5});

  ++syn.source.port;
  connect(1ms);  // At once, from an address that has connected before.

  syn.source.address = in_family(syn.source.address.v4() + 1);
  receive(syn);
  EXPECT_EQ(settle_and_hear(), "");
  flood(200'000, 1s);
  connect(1ms);  // At its second try, from a new address.
  EXPECT_LE(stack().counters().half_open, 32768);
}

TEST_F(Limits, ANewLeaderKnowsTheAddressesOfConnectionsThatHaveEnded) {
  connect();
  exchange({.flags = kRst});
  fail_over();
  flood(20'000, 500ms);
  ++syn.source.port;
  connect(1ms);
}

TEST_F(Limits, AFloodThatRepeatsEachSynLeavesRoomForKnownAddresses) {
  connect();
  for (int i = 0; i < 10; ++i) {
    flood(30'000, 250ms, 2);
    ++syn.source.port;
    connect(1ms);
    EXPECT_LE(stack().counters().half_open, 32768);
  }
}

TEST_F(Limits, TenThousandClientsConnectAtOnceWhateverTheServerAccepts) {
  for (uint16_t port = 1; port <= 10'000; ++port) {
    syn.source.port = port;
    receive(syn);
  }
  settle_and_hear();
  for (const Segment& answer : heard) {
    receive({answer.destination, kServer, answer.acknowledgment, answer.sequence + 1, kAck});
  }
  settle();
  EXPECT_EQ(streams.acceptable(kServer), 10'000);
}

TEST_F(Limits, AServerThatNeverAcceptsStopsTakingConnections) {
  for (syn.source.port = 1; syn.source.port < 20'000; ++syn.source.port) {
    receive(syn);
    if (!settle_and_hear().empty()) exchange({});
  }
  EXPECT_EQ(streams.acceptable(kServer), 16384);
  EXPECT_EQ(stack().counters().resets_sent, 0);
  streams.accept(kServer);
  settle();
  receive(syn);
  EXPECT_EQ(settle_and_hear(), "syn ack 0");
}

TEST_F(Limits, OnASmallMachineFewerConnectionsMayWaitToBeAccepted) {
  streams.set_memory_limit(64 * kMiB);
  for (syn.source.port = 1; syn.source.port <= 300; ++syn.source.port) {
    receive(syn);
    if (!settle_and_hear().empty()) exchange({});
  }
  EXPECT_EQ(streams.acceptable(kServer), 32 * kMiB / (128 * kKiB));
  streams.accept(kServer);
  settle();
  receive(syn);
  EXPECT_EQ(settle_and_hear(), "syn ack 0");
}

TEST_F(Limits, NoMoreClientsGetInWhileClosedConnectionsTakeAllTheRoom) {
  streams.set_memory_limit(16 * kMiB);
  size_t held = 0;
  for (syn.source.port = 1; syn.source.port < 1000; ++syn.source.port) {
    receive(syn);
    if (settle_and_hear().empty()) break;
    exchange({.window = 0});
    id = streams.accept(kServer).value();
    held += streams.write(id, Bytes(30 * kKiB));
    streams.close(id);
    settle_and_hear();
  }
  EXPECT_EQ(stack().counters().connections, 16 * kMiB / (32 * kKiB));
  EXPECT_LT(held, 8 * kMiB);
  EXPECT_EQ(stack().counters().resets_sent, 0);
  for (int turn = 0; turn < 3; ++turn) after(121s);
  while (!after(121s).empty()) continue;  // The resets' repeats.
  connect();
}

TEST_F(Limits, AnIdleConnectionTakesUnderThreeKibibytesInStreamsAndTwoStacks) {
  constexpr size_t kCount = 5000;
  connect();  // The first also makes the tables whose size is fixed.
  const size_t before = heap_in_use();
  for (syn.source.port = 1; syn.source.port <= kCount; ++syn.source.port) {
    connect();
    exchange({0, filler(20'000)});
    say(read().substr(0, 9000));
    exchange({.at = 20'000, .ack = 9000});
  }
  EXPECT_LT(heap_in_use() - before, kCount * 3 * kKiB);
}

TEST_F(Limits, ScatteredBytesCostNoMoreThanTheWindow) {
  connect();
  const size_t before = heap_in_use();
  for (Alleged at = 131'000; at > 0; at -= 2) send({at, "x"});
  for (Alleged at = 1; at < 131'000; at += 250) send({at, "x"});
  settle_and_hear();
  EXPECT_LT(heap_in_use() - before, 256 * kKiB);
  EXPECT_LT(logged_bytes(), 16 * kKiB);
  for (Alleged at = 0; at < 100'000; at += 50'000) exchange({at, filler(50'000)});
  EXPECT_GE(read().size(), 100'000);
}

TEST_F(Limits, ClientsThatNeverReadShareABudgetAndOthersGoOn) {
  size_t held = 0;
  for (syn.source.port = 1; syn.source.port <= 2200; ++syn.source.port) {
    connect(0ms, 0);
    held += streams.write(id, Bytes(streams.status(id).room));
    EXPECT_FALSE(streams.status(id).writable);
    settle();
  }
  EXPECT_LT(held, 256 * kMiB + 200 * 32 * kKiB);
  connect(0ms);
  EXPECT_EQ(say("served"), "0..6 ack 0");
}

TEST_F(Limits, RepliesThatWaitForOurOwnLinkBlockNoWriterButThoseThatClientsRefuseDo) {
  std::vector<std::tuple<Segment, uint32_t, StreamId>> clients;
  for (syn.source.port = 1; syn.source.port <= 401; ++syn.source.port) {
    connect(0ms);
    clients.emplace_back(syn, server_isn, id);
  }
  const StreamId last = id;
  clients.pop_back();
  const Bytes replies(480'000);
  for (const auto& client : clients)
    ASSERT_EQ(streams.write(std::get<StreamId>(client), replies), replies.size());
  settle_and_hear();
  for (const auto& client : clients) {
    std::tie(syn, server_isn, id) = client;
    exchange({.ack = 1, .window = 0});
  }
  after(1s);
  EXPECT_EQ(streams.status(last).room, 128 * kKiB);
}

TEST_F(Limits, AClientThatNeverReadsIsDroppedOnceTheServerHasClosed) {
  connect(10ms, 0);
  say("unwanted");
  streams.close(id);
  settle();
  const Instant closed = now;
  while (after(9s) != "rst" && now < closed + 1h) exchange({.window = 0});
  EXPECT_GE(now, closed + 6min) << "Linux waits for more than five";
  EXPECT_LT(now, closed + 6min + 10s);
}

TEST_F(Limits, AClientThatFallsSilentIsDroppedSoonerOnceTheServerHasClosed) {
  connect(10ms, 0);
  say("unwanted");
  streams.close(id);
  settle();
  EXPECT_NE(after(119s), "rst");
  EXPECT_EQ(after(2s), "rst");
}

TEST_F(Limits, EveryWindowThatWasOfferedIsHonouredAndTogetherTheyKeepToTheBudget) {
  constexpr size_t kClients = 100;
  std::vector<std::tuple<Segment, uint32_t, StreamId, Alleged, Alleged>> clients;
  for (size_t i = 0; i < kClients; ++i) {
    const Alleged edge = widen_window();
    clients.emplace_back(syn, server_isn, id, sent, edge);
    if (i != kClients * 2 / 3) continue;
    fail_over();
    for (int round = 0; round < 10; ++round) after(1s);
  }
  size_t held = 0;
  for (const auto& client : clients) {
    Alleged edge = 0;
    std::tie(syn, server_isn, id, sent, edge) = client;
    const size_t window = edge - sent;
    fill(edge + 60'000);
    EXPECT_GE(streams.status(id).unread, window);
    EXPECT_EQ(heard.at(0).window, 0);
    held += streams.status(id).unread;
  }
  EXPECT_GT(held, 200 * kMiB);
  EXPECT_LE(held, 256 * kMiB + kClients * 128 * kKiB);
}

TEST_F(Limits, PastTheInputBudgetConnectionsThatAreReadGoOnAndLaterGrowAgain) {
  streams.set_memory_limit(8 * kMiB);
  Alleged edge = widen_window();
  EXPECT_LE(edge - sent, 144 * kKiB);
  EXPECT_GE(edge - sent, 96 * kKiB);
  streams.set_memory_limit(4 * kGiB);
  fill(edge);
  read();
  settle_and_hear();
  EXPECT_GT(offered(), 4'000'000);
}

TEST_F(Limits, InputThatAResetLeftUnreadCountsUntilTheServerLetsGo) {
  streams.set_memory_limit(kGiB);
  const auto next_window = [&] {
    const Alleged edge = widen_window();
    return edge - sent;
  };
  const Alleged first = next_window();
  std::vector<StreamId> left;
  for (Alleged window = first; window > first / 2; window = next_window()) {
    ASSERT_LT(left.size(), 32);
    fill(sent + window);
    exchange({.at = sent, .flags = kRst});
    left.push_back(id);
  }
  exchange({.at = sent, .flags = kFin | kAck});
  for (const StreamId stream : left) streams.close(stream);
  EXPECT_EQ(next_window(), first);
}

TEST_F(Limits, AClientThatSendsSlowlyKeepsASmallWindow) {
  syn.window_scale = 0;
  connect();
  for (sent = 0; sent < 5'000'000; sent += 50'000) {
    now += 1s;
    exchange({sent, filler(50'000)});
    read();
    settle_and_hear();
  }
  EXPECT_LT(offered(), 200 * kKiB);
}

TEST_F(Limits, StraySegmentsWaitInABoundedQueue) {
  const size_t before = heap_in_use();
  for (int i = 0; i < 100'000; ++i) send({i});
  EXPECT_LT(heap_in_use() - before, kMiB);
  settle_and_hear();
  EXPECT_EQ(heard.size(), 4096);
}

}  // namespace
}  // namespace understudy::tcp
