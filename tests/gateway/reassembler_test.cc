#include "gateway/reassembler.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/gateway/packets.h"

namespace understudy::gateway {
namespace {

const size_t kBodyAt = kOffloadHeaderSize + tcp::ip_header_size(kClient);

class Fragments : public testing::Test {
 protected:
  Fragments() { tcp::complete_checksum(whole); }

  ByteView body() const { return ByteView(whole).subspan(kBodyAt); }

  tcp::Fragment piece(size_t begin, size_t end, uint16_t identification = 7) const {
    return {{kClient, kVirtual, IPPROTO_TCP, identification},
            begin,
            end == body().size(),
            body().subspan(begin, end - begin)};
  }

  std::optional<Bytes> add(const tcp::Fragment& fragment) { return joiner.add(fragment, now); }

  Bytes whole = packet(1, 42, 1004);  // A body of 1,024 bytes.
  Instant now;
  Reassembler joiner;
};

TEST_F(Fragments, JoinInAnyOrderAndDespiteCopies) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<tcp::Fragment> pieces;
    for (size_t at = 0; at < body().size(); at += pieces.back().bytes.size()) {
      pieces.push_back(piece(at, std::min(at + 8 + random() % 40 * 8, body().size())));
    }
    std::shuffle(pieces.begin(), pieces.end(), random);
    for (size_t i = 0; i + 1 < pieces.size(); ++i) {
      ASSERT_FALSE(add(pieces[i]));
      ASSERT_FALSE(add(pieces[random() % (i + 1)]));
    }
    const Bytes joined = add(pieces.back()).value();
    EXPECT_EQ(tcp::parse_segment(joined).value().sequence, 42);
    EXPECT_THAT(ByteView(joined).subspan(kBodyAt), testing::ElementsAreArray(body()));
    EXPECT_EQ(joiner.bytes(), 0);
  }
}

TEST_F(Fragments, TheJoinedPacketsChecksumIsVerified) {
  whole.back() ^= 1;
  add(piece(0, 512));
  EXPECT_FALSE(tcp::parse_segment(add(piece(512, 1024)).value()));
}

TEST_F(Fragments, AContradictionDropsThePacket) {
  const Bytes other(512, 1);
  tcp::Fragment differing = piece(0, 512);
  differing.bytes = other;
  tcp::Fragment early_end = piece(512, 600);
  early_end.is_last = true;
  for (const tcp::Fragment& bad : {piece(504, 600), piece(600, 808), differing, early_end}) {
    add(piece(0, 512));
    add(piece(800, 1024));
    EXPECT_FALSE(add(bad));
    EXPECT_EQ(joiner.bytes(), 0);
  }
}

TEST_F(Fragments, RemainsDoNotJoinALaterPacketOfTheSameNumber) {
  add(piece(0, 512));
  now += 3s;
  EXPECT_FALSE(add(piece(512, 1024)));
  for (uint16_t other = 100; other < 140; ++other) {
    add(piece(0, 512, other));
    EXPECT_TRUE(add(piece(512, 1024, other)));
  }
  EXPECT_FALSE(add(piece(0, 512)));
}

TEST_F(Fragments, AFloodIsBoundedAndLetsOthersThrough) {
  const Bytes large(60'000);
  for (Ipv4 source = 1; source < 5000; ++source) {
    add({{source, kVirtual}, 0, false, ByteView(large).first(source % 2 ? 8 : large.size())});
    ASSERT_LE(joiner.bytes(), Reassembler::kMostBytes);
    ASSERT_EQ(add(source % 2 ? piece(0, 512) : piece(512, 1024)).has_value(), source % 2 == 0);
  }
}

}  // namespace
}  // namespace understudy::gateway
