// Bulk input beside a log that takes only so much.
#include <gtest/gtest-spi.h>

#include "tcp/budget.h"
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class BulkInput : public Story {
 protected:
  struct Uploader {
    Segment syn;
    uint32_t server_isn = 0;
    StreamId id = 0;
    Alleged sent = 0;
    Alleged edge = 1;
  };

  void add_uploaders(int count) {
    syn.window_scale = 7;
    for (; count > 0; --count, ++syn.source.port) {
      connect();
      uploaders[syn.source.port] = {syn, server_isn, id};
    }
  }

  // The log then takes so many bytes a second, and holds 25 ms of them.
  void admit() {
    if (!rate) return stack().admit_bulk(SIZE_MAX, kLargestBuffer, now);
    credit = std::min<int64_t>(credit, 0) + *rate / 200;
    const size_t before = stack().waiting_bulk().bytes;
    stack().admit_bulk(std::max<int64_t>(credit, 0), *rate / 40, now);
    credit -= before - stack().waiting_bulk().bytes;
    stack().admit_bulk(0, *rate / 40, now);
  }

  // Each fills its window every 5 ms. Returns how much the slowest and the quickest have sent.
  std::pair<Alleged, Alleged> upload_for(Duration time, bool server_reads = true) {
    std::map<uint16_t, Alleged> sent;
    for (const Instant end = now + time; now < end; now += 5ms) {
      for (auto& [port, each] : uploaders) {
        std::tie(syn, server_isn, id) = std::tie(each.syn, each.server_isn, each.id);
        const Alleged size = std::min<Alleged>(each.edge - each.sent, 60'000);
        if (size > 0) send({each.sent, filler(size)});
        each.sent += size;
        sent[port] += size;
        if (server_reads) read();
      }
      admit();
      settle_and_hear();
      for (const Segment& segment : heard) {
        Uploader& each = uploaders.at(segment.destination.port);
        const Alleged next = from_wire(each.syn.sequence, segment.acknowledgment, each.sent);
        each.edge = std::max(each.edge, next + (Alleged{segment.window} << 7));
      }
    }
    const auto [least, most] =
        std::ranges::minmax_element(sent, {}, [](auto& each) { return each.second; });
    return {least->second, most->second};
  }

  std::map<uint16_t, Uploader> uploaders;
  std::optional<size_t> rate;
  int64_t credit = 0;
};

TEST_F(BulkInput, UploadersShareTheLogEquallyUntilItIsQuickAgain) {
  add_uploaders(10);
  rate = 8'000'000;
  upload_for(1s);
  const auto [least, most] = upload_for(2s);
  EXPECT_GT(least, 1'440'000);
  EXPECT_LT(most, 1'760'000);
  EXPECT_LT(stack().waiting_bulk().bytes, *rate / 10) << "the rest waits at the clients";
  rate.reset();
  upload_for(200ms);
  EXPECT_GT(upload_for(100ms).first, 800'000);
  upload_for(1s);
  EXPECT_FALSE(stack().waiting_bulk().is_shared);
}

TEST_F(BulkInput, ASmallRequestOvertakesWhatOpenWindowsHaveLetIn) {
  add_uploaders(10);
  upload_for(200ms);
  rate = 0;
  upload_for(50ms);
  ASSERT_GT(stack().waiting_bulk().bytes, kMiB);
  syn.source.port += 100;
  connect();
  exchange({.data = "hello"});
  EXPECT_EQ(read(), "hello");
}

TEST_F(BulkInput, WhatWaitsIsNotAcknowledgedAndNothingOfItsOwnOvertakesIt) {
  connect();
  stack().admit_bulk(0, kMiB, now);
  EXPECT_EQ(exchange({0, filler(20'000)}), "");
  EXPECT_EQ(exchange({20'000, "tail"}), "");
  EXPECT_EQ(exchange({0, filler(20'000)}), "") << "a copy is not queued again";
  EXPECT_EQ(stack().waiting_bulk().bytes, 20'004);
  stack().admit_bulk(kMiB, kMiB, now);
  EXPECT_EQ(settle_and_hear(), "ack 20004");
  EXPECT_EQ(read(), filler(20'000) + "tail");
}

TEST_F(BulkInput, ItStillReachesTheServerIfAFinFollows) {
  connect();
  stack().admit_bulk(0, kMiB, now);
  exchange({0, filler(20'000)});
  exchange({.at = 20'000, .flags = kAck | kFin});
  stack().admit_bulk(kMiB, kMiB, now);
  settle_and_hear();
  EXPECT_EQ(read(), filler(20'000));
  EXPECT_TRUE(streams.status(id).input_ended);
  EXPECT_EQ(stack().waiting_bulk().left, stack().waiting_bulk().arrived);
}

TEST_F(BulkInput, AResetDropsWhatWaitsAndKeepsWhatWasAcknowledged) {
  connect();
  EXPECT_EQ(exchange({0, filler(20'000)}), "ack 20000");
  stack().admit_bulk(0, kMiB, now);
  EXPECT_EQ(exchange({20'000, filler(20'000)}), "");
  send({.at = 40'000, .flags = kRst});
  stack().admit_bulk(0, kMiB, now);
  EXPECT_LT(stack().pending_event_bytes(), 100) << "it does not pass the window";
  EXPECT_EQ(settle_and_hear(), "");
  EXPECT_EQ(read(), filler(20'000));
  EXPECT_TRUE(streams.status(id).input_ended);
  EXPECT_EQ(stack().waiting_bulk().bytes, 0);
  EXPECT_EQ(stack().waiting_bulk().left, stack().waiting_bulk().arrived);
}

TEST_F(BulkInput, ThoseWhoStayLoseNothingAmidACrowdThatCancels) {
  add_uploaders(100);
  rate = 0;
  upload_for(5ms);
  for (const auto& [port, each] : uploaders) {
    std::tie(syn, server_isn) = std::tie(each.syn, each.server_isn);
    if (port % 10 != 0) send({.at = each.sent, .flags = kRst});
  }
  EXPECT_LT(stack().pending_event_bytes(), 10'000);
  stack().admit_bulk(SIZE_MAX, kMiB, now);
  settle_and_hear();
  for (const auto& [port, each] : uploaders) {
    id = each.id;
    if (port % 10 == 0) {
      EXPECT_EQ(read(), filler(each.sent));
    }
  }
}

TEST_F(BulkInput, SmallInputOfAnyCrowdFitsInOneEntry) {
  add_uploaders(4500);
  for (const auto& [port, each] : uploaders) {
    std::tie(syn, server_isn) = std::tie(each.syn, each.server_isn);
    send({0, filler(8000)});
  }
  EXPECT_NEAR(stack().pending_event_bytes(), 32 * kMiB, 100'000);
}

TEST_F(BulkInput, NobodyIsStoppedEvenIfSmallInputFillsTheLog) {
  connect();
  stack().admit_bulk(0, kMiB, now);
  exchange({0, filler(20'000)});
  ++syn.source.port;
  connect();
  for (Alleged at = 0; at < 80'000; at += 4000) {
    exchange({at, filler(4000)});
    read();
    stack().admit_bulk(0, kMiB, now);
  }
  EXPECT_EQ(stack().waiting_bulk().bytes, 0);
}

TEST_F(BulkInput, AHiccupShrinksNoWindow) {
  add_uploaders(10);
  rate = 0;
  upload_for(90ms);
  rate.reset();
  upload_for(10ms);
  EXPECT_FALSE(stack().waiting_bulk().is_shared);
}

TEST_F(BulkInput, AServerThatWaitsForAWholeMessageStillGetsABufferFull) {
  add_uploaders(1);
  rate = 100'000;
  upload_for(3s);
  upload_for(2s, false);
  EXPECT_GE(streams.status(id).unread, 96 * kKiB);
}

// An expected failure: journal/bugs/uploads-wait-when-disks-fall-behind.md
TEST_F(BulkInput, WindowsThatWereOpenStillHoldUploadsUp) {
  add_uploaders(10);
  upload_for(200ms);
  rate = 2'000'000;
  upload_for(500ms);
  const size_t queued = stack().waiting_bulk().bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(queued, *rate / 2), "queued");
}

// Two more expected failures of that bug. Those whose input is logged before the shares begin keep
// larger windows, and the shares end only step by step.
TEST_F(BulkInput, SharesAreNeitherEqualNorLiftedAtOnce) {
  add_uploaders(10);
  rate = 2'000'000;
  upload_for(500ms);
  const auto [least, most] = upload_for(2s);
  const Alleged slowest = least;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(slowest, 360'000), "slowest");
  EXPECT_GT(least, 320'000);
  EXPECT_LT(most, 440'000);
  rate.reset();
  const Alleged lifted = upload_for(100ms).first;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(lifted, 800'000), "lifted");
  EXPECT_GT(lifted, 480'000);
}

TEST_F(BulkInput, ANewLeaderReopensTheWindows) {
  add_uploaders(3);
  rate = 1'000'000;
  upload_for(2s);
  ASSERT_TRUE(stack().waiting_bulk().is_shared);
  stack().admit_bulk(SIZE_MAX, 0, now);  // These clients never resend.
  rate.reset();
  settle_and_hear();
  fail_over();
  EXPECT_GT(upload_for(100ms).first, 500'000);
}

}  // namespace
}  // namespace understudy::tcp
