// The packet formats and the small data structures, each against a known answer or a plain model.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tcp/arrivals.h"
#include "tcp/event_queue.h"
#include "tcp/keyed_hash.h"
#include "tcp/stream_buffer.h"
#include "tcp/timer_wheel.h"
#include "tests/tcp/group.h"

namespace understudy::tcp {
namespace {

Bytes packet_of(const Segment& segment) {
  Bytes batch;
  append_segment(batch, segment);
  return {batch.begin() + 4, batch.end()};
}

TEST(Packet, EveryOptionSurvivesARoundTrip) {
  const Segment syn{kClient, kServer,          1, 2,         kSyn, 3, 1460, 7,
                    true,    Timestamps{4, 5}, 1, {{{6, 7}}}};
  const Bytes packet = packet_of(syn);
  EXPECT_EQ(packet_of(parse_segment(packet).value()), packet);
  EXPECT_EQ(packet.size(),
            kOffloadHeaderSize + ip_header_size(kClient.address) + kTcpHeaderSize + 36);
}

TEST(Packet, AnyFlippedBitIsCaughtUnlessTheOffloadHeaderVouches) {
  Bytes packet = packet_of({.source = kClient, .destination = kServer, .payload = bytes_of("odd")});
  packet.back() ^= 1;
  EXPECT_TRUE(parse_segment(packet));
  complete_checksum(packet);
  ASSERT_TRUE(parse_segment(packet));
  for (size_t bit = 8 * kOffloadHeaderSize; bit < 8 * packet.size(); ++bit) {
    // No checksum covers IPv6's traffic class, flow label and hop limit.
    const size_t byte = bit / 8 - kOffloadHeaderSize;
    if (kOverIpv6 && (byte < 4 || byte == 7)) continue;
    Bytes damaged = packet;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(parse_segment(damaged)) << bit;
  }
}

TEST(Packet, EveryTruncationIsRefused) {
  const Bytes packet =
      packet_of({.source = kClient, .destination = kServer, .mss = 1, .payload = bytes_of("data")});
  for (size_t size = 0; size < packet.size(); ++size) {
    EXPECT_FALSE(peek_segment(ByteView(packet).first(size)));
  }
}

TEST(KeyedHash, MatchesTheReferenceVector) {
  constexpr uint64_t kLow = 0x0706050403020100;
  constexpr uint64_t kHigh = 0x0f0e0d0c0b0a0908;
  EXPECT_EQ(keyed_hash(kLow, kHigh, kLow, kHigh), 0x3f2acc7f57c29bdb);
}

TEST(Arrivals, AgreeWithABitmapAndTheQueueReassembles) {
  std::mt19937 random(1);
  Bytes stream(50'000);
  for (uint8_t& byte : stream) byte = random();
  std::vector<bool> seen(stream.size() + 1);
  Arrivals arrivals;
  StreamBuffer queue;
  while (arrivals.next() < stream.size()) {
    const Offset begin = random() % 8 == 0 ? arrivals.next() : random() % stream.size();
    const Range range{begin, std::min(begin + random() % 600, stream.size())};
    while (const auto gap = arrivals.first_gap_in(range)) {
      for (Offset at = gap->begin; at < gap->end; ++at) ASSERT_FALSE(seen[at]);
      std::fill(seen.begin() + gap->begin, seen.begin() + gap->end, true);
      arrivals.add(*gap);
      queue.put(gap->begin, ByteView(stream).subspan(gap->begin, gap->size()));
    }
    ASSERT_EQ(arrivals.next(), std::find(seen.begin(), seen.end(), false) - seen.begin());
    Bytes ready(arrivals.next() - queue.front());
    queue.copy(queue.front(), ready);
    ASSERT_TRUE(std::equal(ready.begin(), ready.end(), stream.begin() + queue.front()));
    queue.drop_before(queue.front() + ready.size() / 2);
  }
}

TEST(StreamBuffer, ShowsAndSavesTheSameBytesHoweverTheyAreHeld) {
  std::mt19937 random(1);
  Bytes bytes(3 * kMiB);
  for (uint8_t& byte : bytes) byte = random();
  const SharedBytes stream(bytes);
  for (const bool is_input : {false, true}) {
    StreamBuffer mixed;
    StreamBuffer copied;
    while (mixed.back() < 2 * kMiB) {
      const ByteView next = ByteView(stream).subspan(mixed.back(), 1 + random() % 3000);
      const bool refers = random() % 2 == 0;
      if (is_input && !refers) mixed.copy_references();
      refers ? mixed.refer(stream.share(next)) : mixed.push(next);
      copied.push(next);
      if (random() % 8 == 0) {
        const Offset before = mixed.front() + random() % (mixed.span() + 2000);
        for (StreamBuffer* buffer : {&mixed, &copied}) buffer->drop_before(before);
      }
      ASSERT_EQ(encode(mixed), encode(copied));
      const Offset from = mixed.front() + random() % (mixed.span() + 1);
      Bytes part(random() % (mixed.back() - from + 1));
      mixed.copy(from, part);
      ASSERT_TRUE(std::equal(part.begin(), part.end(), stream.begin() + from));
    }
  }
}

TEST(StreamBuffer, LetsGoOfAReferenceWithItsLastByte) {
  const auto owner = std::make_shared<Bytes>(100);
  StreamBuffer buffer;
  for (int i = 0; i < 5; ++i) buffer.refer({owner, *owner});
  buffer.drop_before(199);
  EXPECT_EQ(owner.use_count(), 1 + 4);
  buffer.drop_before(200);
  EXPECT_EQ(owner.use_count(), 1 + 3);
  buffer.copy_references();
  EXPECT_EQ(owner.use_count(), 1);
  EXPECT_EQ(buffer.span(), 300);
}

TEST(EventQueue, KeepsEveryEntryIntactAndAlignsTheLargeOnes) {
  std::mt19937 random(1);
  Bytes data(60'000);
  for (uint8_t& byte : data) byte = random();
  EventQueue queue;
  std::vector<std::pair<Events, Bytes>> entries;
  for (int entry = 0; entry < 60; ++entry) {
    Bytes expected;
    for (size_t left = entry == 30 ? 300 : random() % 12; left > 0; --left) {
      const event::Data some{random(), ByteView(data).last(random() % (entry % 3 ? 300 : 60'000))};
      queue.add_data(left, some, kNever);
      queue.add({left, event::Fin{7}}, kNever);
      Writer{expected}(Event{left, some}, Event{left, event::Fin{7}});
    }
    ASSERT_EQ(queue.size(), expected.size());
    entries.emplace_back(queue.take(), expected);
    std::ranges::fill(entries.back().first.head_room, 0xff);
  }
  for (const auto& [events, expected] : entries) {
    EXPECT_TRUE(std::ranges::equal(events.encoded, expected));
    EXPECT_EQ(events.head_room.data() + events.head_room.size(), events.encoded.data());
    if (expected.size() < 2 * kLeastAttachment) continue;
    EXPECT_EQ(process_pool().offset_of(events.head_room).value() % Buffer::kBlockSize, 0);
  }
}

TEST(TimerWheel, TimersFireWithinATickOfTheirTimeAndNeverEarly) {
  std::mt19937_64 random(1);
  Instant now(1000h);
  TimerWheel wheel(now);
  std::vector<TimerWheel::Timer> timers(200);
  std::map<const TimerWheel::Timer*, Instant> due;
  for (int step = 0; step < 20'000; ++step) {
    TimerWheel::Timer& chosen = timers[random() % timers.size()];
    due[&chosen] = step % 9 == 0 ? kNever : now + Duration(random() >> (18 + random() % 30));
    wheel.set(chosen, due[&chosen]);
    now = std::max(now, std::min(wheel.deadline(), now + Duration(random() >> 20)));
    while (const TimerWheel::Timer* fired = wheel.pop(now)) {
      ASSERT_GE(now, due.at(fired));
      ASSERT_LE(now, due.at(fired) + TimerWheel::kTick);
      due.erase(fired);
    }
    for (const auto& [timer, time] : due) ASSERT_GT(time, now - TimerWheel::kTick);
  }
}

}  // namespace
}  // namespace understudy::tcp
