// How a bundle uses several connections, with made-up kernels.
#include "link/transport/spread.h"

#include <gmock/gmock.h>

#include "link/transport/narrowness.h"

namespace understudy::link {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Spreads : public testing::Test {
 protected:
  static constexpr size_t kPart = 1000;
  static constexpr size_t kOnTheWire = kPart + 40;

  Spreads() { look(); }

  void look(Duration later = 0ns) {
    now += later;
    for (size_t index = 0; index < flights.size(); ++index) spread.look(index, flights[index], now);
  }

  size_t send(Part part, bool keep = true) {
    EXPECT_TRUE(spread.choose());
    flights.at(spread.chosen()).outstanding += kOnTheWire;
    spread.note_sent(std::move(part), keep);
    return spread.chosen();
  }
  size_t send(bool keep = true) { return send({{++number, true}, {Bytes(kPart)}}, keep); }

  void acknowledge(size_t index, size_t bytes) {
    flights.at(index).outstanding -= bytes;
    flights.at(index).acknowledged += bytes;
  }

  std::vector<uint64_t> send_stranded() {
    std::vector<uint64_t> numbers;
    while (spread.has_stranded() && spread.choose()) {
      Part part = spread.take_stranded();
      numbers.push_back(part.header.number);
      send(std::move(part));
    }
    return numbers;
  }

  Spread spread;
  std::vector<Flight> flights{3, {.room = 10 * kPart, .round_trip = 2ms}};
  Instant now;
  uint64_t number = 0;
};

TEST_F(Spreads, OneConnectionCarriesAllUntilItHasNoRoom) {
  flights[2].round_trip = 1ms;
  look();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(send(), 0);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(send(), 2);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(send(), 1);
  EXPECT_FALSE(spread.choose());
  look();
  EXPECT_EQ(send(), 1);
}

TEST_F(Spreads, AConnectionWithAQueueOfItsOwnIsLeft) {
  flights[0].round_trip = 22ms;
  look();
  EXPECT_EQ(send(), 1);
  flights[1].lane_is_busy = true;
  look();
  EXPECT_EQ(send(), 2);
}

TEST_F(Spreads, NoConnectionGetsMoreWhileTheCardIsFull) {
  flights[0].waits_for_card = flights[2].waits_for_card = Spread::kMostForCard / 2;
  look();
  EXPECT_FALSE(spread.is_content());
  EXPECT_FALSE(spread.choose());
  --flights[0].waits_for_card;
  look();
  EXPECT_EQ(send(), 0);
}

TEST_F(Spreads, WhatStandsStillIsSentAgainOnce) {
  for (int i = 0; i < 4; ++i) send();
  acknowledge(0, kOnTheWire + kPart / 2);
  look(10ms);
  look(Spread::kPatience + 4ms);
  EXPECT_THAT(send_stranded(), IsEmpty());
  look(1ms);
  EXPECT_THAT(send_stranded(), ElementsAre(2, 3, 4));
  EXPECT_EQ(send(), 1);
  acknowledge(1, 4 * kOnTheWire);
  look(1s);
  EXPECT_THAT(send_stranded(), IsEmpty());
  acknowledge(0, flights[0].outstanding);
  look();
  EXPECT_FALSE(spread.has_parts_under_way());
}

TEST_F(Spreads, TimeAtRestIsNoStandstill) {
  now += 1h;
  look();
  send();
  look(1ms);
  EXPECT_FALSE(spread.has_stranded());
}

TEST_F(Spreads, APathThatStopsCostsOneCopyOnEachConnection) {
  send();
  std::vector<size_t> copies;
  for (int i = 0; i < 4; ++i) {
    look(20ms);
    copies.push_back(send_stranded().size());
  }
  EXPECT_THAT(copies, ElementsAre(1, 1, 0, 0));
  for (size_t index = 0; index < flights.size(); ++index) acknowledge(index, kOnTheWire);
  look();
  EXPECT_THAT(send_stranded(), IsEmpty());
}

TEST_F(Spreads, AnEarlierReleaseGetsNoCopy) {
  send(false);
  look(1s);
  EXPECT_FALSE(spread.has_stranded());
}

TEST(Reassembly, DeliversOnlyTheFirstCopyOfAPart) {
  std::vector<uint64_t> heard;
  Reassembly reassembly([&](const Message& message) { heard.push_back(message.as<uint64_t>()); });
  const auto add = [&](uint64_t number, std::span<const SharedBytes> attachments = {}) {
    const Bytes bytes = encode(std::pair(PartHeader{number, true}, number));
    reassembly.add({bytes, attachments});
  };
  add(6);
  add(6);
  reassembly.start(5);
  for (const uint64_t number : {5, 5, 6, 8, 7, 8}) add(number);
  // Copies must not count towards what may wait for a missing part.
  const std::array large{SharedBytes(Bytes(kMiB))};
  for (size_t bytes = 0; bytes < 3 * kMaxMessageSize; bytes += kMiB) {
    add(8, large);
    add(10, large);
  }
  EXPECT_THAT(heard, ElementsAre(5, 6, 7, 8));
}

TEST(Narrowness, TakesALastingWaitAndIsRemembered) {
  Narrowness narrowness;
  Instant now;
  const auto sample = [&](bool waits) {
    return narrowness.sample(waits, now += Narrowness::kInterval);
  };
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(sample(i % 4 < 2));
  EXPECT_THAT((std::array{sample(true), sample(true), sample(true), sample(true)}),
              ElementsAre(false, false, true, false));
  int asked = 0;
  for (int i = 0; i < 100; ++i) asked += sample(true) ? 1 : 0;
  EXPECT_EQ(asked, 1);
  for (int i = 0; i < Narrowness::kLastingSamples; ++i) EXPECT_FALSE(sample(false));
  now += Narrowness::kMemory - 1s;
  sample(false);
  EXPECT_EQ(narrowness.degree(), Narrowness::Degree::kVeryNarrow);
  now += 1s;
  sample(false);
  EXPECT_EQ(narrowness.degree(), Narrowness::Degree::kWide);
}

}  // namespace
}  // namespace understudy::link
