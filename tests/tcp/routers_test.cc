// What our IP headers promise to routers that cut packets up, with or without leave.
#include <boost/endian/conversion.hpp>
#include <set>

#include "tcp/identifications.h"
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Routers : public Story {
 protected:
  void SetUp() override {
    if (kOverIpv6) GTEST_SKIP() << "its routers cut nothing";
  }

  // The identifications of the packets on the wire, once the kernel has cut the segments.
  std::vector<uint16_t> download(size_t size, Alleged& acknowledged) {
    std::vector<uint16_t> numbers;
    EXPECT_EQ(streams.write(id, bytes_of(filler(size))), size);
    for (const Alleged end = acknowledged + Alleged(size); acknowledged < end;) {
      settle();
      for_each_packet(transmit(), [&](ByteView packet) {
        const Segment segment = parse_segment(packet).value();
        uint16_t number = segment.identification;
        for (size_t at = 0; at < segment.payload.size(); at += segment.piece_size) {
          numbers.push_back(number++);
          if (segment.piece_size == 0) break;
        }
        acknowledged += Alleged(segment.payload.size());
      });
      now += 10ms;
      send({.ack = acknowledged});
    }
    settle();
    return numbers;
  }

  void report_mtu(uint16_t mtu) {
    Bytes batch;
    append_too_big(batch, in_family(0x0a000001), {kServer, kClient, to_wire(server_isn, 0), mtu});
    receive(batch);
  }

  // The IP header of the answer.
  Bytes ping() {
    Bytes batch;
    append_echo_reply(batch, {kServer.address, kClient.address, bytes_of("ping")}, 0);
    const MutableBytes icmp = MutableBytes(batch).last(8);
    icmp[0] = 8;
    boost::endian::store_big_u16(&icmp[2], boost::endian::load_big_u16(&icmp[2]) - 0x800);
    receive(batch);
    Bytes header;
    for_each_packet(transmit(), [&](ByteView packet) {
      header = copy_of(packet.subspan(kOffloadHeaderSize, 20));
    });
    return header;
  }
};

TEST_F(Routers, ANumberReturnsToAnAddressOnlyAfterAllOthers) {
  std::vector<uint16_t> numbers;
  for (int connection = 0; connection < 7; ++connection, ++syn.source.port) {
    connect();
    Alleged acknowledged = 0;
    for (int i = 0; i < 100; ++i) {
      for (const size_t size : {1, 1000, 1001, 99'500}) {
        std::ranges::copy(download(size, acknowledged), std::back_inserter(numbers));
      }
    }
    if (connection % 2 == 0) exchange({.flags = kRst});
  }
  ASSERT_GT(numbers.size(), 65536);
  for (size_t i = 1; i < numbers.size(); ++i) ASSERT_EQ(numbers[i], uint16_t(numbers[i - 1] + 1));
}

TEST_F(Routers, AResendHasANumberOfItsOwn) {
  connect();
  say("reply");
  const uint16_t first = heard.at(0).identification;
  ASSERT_EQ(after(1s), "0..5 ack 0");
  EXPECT_EQ(heard[0].identification, uint16_t(first + 1));
}

TEST_F(Routers, EachLeaderStartsSomewhereElse) {
  connect();
  say("reply");
  std::set<uint16_t> numbers{heard.at(0).identification};
  for (int i = 0; i < 20; ++i) {
    now += 100ms;
    fail_over(i % 4 == 0 ? Old::kRestarts : Old::kFollows);
    ASSERT_EQ(settle_and_hear(), "0..5 ack 0");
    numbers.insert(heard[0].identification);
  }
  EXPECT_EQ(numbers.size(), 21);
}

TEST_F(Routers, TheCountTellsNothingOfAcknowledgmentsPingsOrOtherAddresses) {
  connect();
  say("a");
  const uint16_t first = heard.at(0).identification;
  ASSERT_EQ(exchange({.at = 100, .flags = kRst}), "ack 0");
  ping();
  syn.source.address = in_family(syn.source.address.v4() + 1);
  const StreamId earlier = id;
  connect();
  say("b");
  id = earlier;
  say("c");
  EXPECT_EQ(heard.at(0).identification, uint16_t(first + 1));
}

TEST_F(Routers, AnAcknowledgmentThatIsLongEnoughToBeCutIsNumbered) {
  syn.timestamps = {1, 0};
  connect();
  say("reply");
  const uint16_t first = heard.at(0).identification;
  exchange({5, "one"});
  exchange({15, "two"});
  ASSERT_EQ(heard.at(0).sack_count, 2);
  EXPECT_EQ(heard[0].identification, uint16_t(first + 1));
}

TEST_F(Routers, OnlyTheSmallestSegmentsMayBeCut) {
  connect();
  say(filler(1000));
  for (const bool smallest : {false, true}) {
    report_mtu(68);
    settle_and_hear();
    EXPECT_EQ(heard.at(0).may_be_cut, smallest);
  }
}

TEST_F(Routers, AnEchoReplyIsNumberedAndMayBeCut) {
  const Bytes first = ping();
  const Bytes second = ping();
  ASSERT_TRUE(first.size() == 20 && second.size() == 20);
  EXPECT_EQ(boost::endian::load_big_u16(&second[4]),
            uint16_t(boost::endian::load_big_u16(&first[4]) + 1));
  EXPECT_EQ(boost::endian::load_big_u16(&first[6]), 0);
}

TEST(Identifications, AnAddressInUseKeepsItsCountAmongAnyNumberOfOthers) {
  Identifications identifications(1, Instant());
  Ipv4 other = kClient.address.v4();
  uint16_t last = identifications.take(kClient.address.v4(), 1);
  for (int round = 0; round < 5; ++round) {
    for (size_t i = 1; i < Identifications::kRemembered; ++i) identifications.take(++other, 1);
    EXPECT_EQ(identifications.take(kClient.address.v4(), 1), ++last);
  }
}

}  // namespace
}  // namespace understudy::tcp
