// What only IPv6 has.
#include <gtest/gtest.h>

#include "base/packet_batch.h"
#include "tcp/packet.h"

namespace understudy::tcp {
namespace {

const IpEndpoint kSix = IpEndpoint::parse("[2001:db8::1]:564");
const IpEndpoint kFour = IpEndpoint::parse("198.18.0.1:564");
const IpEndpoint kFromSix = IpEndpoint::parse("[2001:db8:1::10.0.0.2]:40000");

Bytes only_packet(ByteView batch) {
  return copy_of(batch.subspan(sizeof(uint32_t)));
}

Bytes segment_behind(uint8_t first_header, Bytes headers) {
  Bytes batch;
  append_segment(batch, {.source = kFromSix, .destination = kSix, .payload = bytes_of("data")});
  Bytes plain = only_packet(batch);
  complete_checksum(plain);
  append(headers, parse_ip(plain).value().bytes);
  return packet_of({kFromSix.address, kSix.address, first_header}, headers);
}

TEST(Ipv6, OptionsAndAnAtomicFragmentAreSkipped) {
  Bytes headers(32);
  headers[0] = IPPROTO_DSTOPTS;
  headers[8] = IPPROTO_FRAGMENT;
  headers[9] = 1;
  headers[24] = IPPROTO_TCP;
  const Bytes packet = segment_behind(IPPROTO_HOPOPTS, headers);
  EXPECT_EQ(text_of(parse_segment(packet).value().payload), "data");
  headers[9] = 200;
  EXPECT_FALSE(peek_segment(segment_behind(IPPROTO_HOPOPTS, headers)));
  EXPECT_FALSE(peek_segment(segment_behind(IPPROTO_ROUTING, {IPPROTO_TCP, 0, 0, 0, 0, 0, 0, 0})));
}

TEST(Ipv6, AnUnknownOptionMayAskForADiscard) {
  for (const uint8_t type : {0x1e, 0x5e, 0x9e, 0xde}) {
    const Bytes packet =
        segment_behind(IPPROTO_DSTOPTS, {IPPROTO_TCP, 0, 0, type, 3, 255, 255, 255});
    EXPECT_EQ(peek_segment(packet).has_value(), type == 0x1e);
  }
}

TEST(Ipv6, AMappedAddressDoesNotPassForIpv4) {
  for (const size_t at : {8, 24}) {
    Bytes packet = segment_behind(IPPROTO_TCP, {});
    ASSERT_TRUE(peek_segment(packet));
    std::ranges::copy(kFour.address.octets(), &packet[kOffloadHeaderSize + at]);
    EXPECT_FALSE(peek_segment(packet));
  }
}

TEST(Ipv6, ALargeDatagramLeavesInPiecesThatFitEveryPath) {
  for (const size_t size : {1232, 1233, 2456, 65487}) {
    Bytes payload(size);
    for (size_t i = 0; i < size; ++i) payload[i] = i % 251;
    Bytes batch;
    append_datagram(batch, {kSix, kFromSix, payload}, 0);
    ASSERT_EQ(needs_cutting(only_packet(batch)), size > 1232);
    if (size == 1232) continue;
    Bytes body;
    for_each_packet(cut_into_batch(only_packet(batch), 70'000), [&](ByteView packet) {
      EXPECT_LE(packet.size(), kOffloadHeaderSize + kSmallestV6Mtu);
      const Fragment piece = parse_fragment(packet).value();
      EXPECT_EQ(piece.key, (Fragment::Key{kSix.address, kFromSix.address, IPPROTO_UDP, 70'000}));
      EXPECT_EQ(piece.offset, body.size());
      append(body, piece.bytes);
      EXPECT_EQ(piece.is_last, body.size() == size + 8);
    });
    const Bytes whole = packet_of({kSix.address, kFromSix.address, IPPROTO_UDP}, body);
    EXPECT_EQ(copy_of(std::get<Datagram>(parse_packet(whole)).payload), payload);
  }
}

}  // namespace
}  // namespace understudy::tcp
