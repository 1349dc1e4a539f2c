#include "link/transport/tls.h"

#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"

namespace understudy::link {
namespace {

Bytes take_in(Tls& tls, ByteView wire) {
  if (!tls.established()) tls.shake_hands(wire);
  Bytes plain;
  std::array<uint8_t, 1000> room{};
  while (const size_t count = tls.established() ? tls.decrypt(wire, room) : 0) {
    append(plain, {room.data(), count});
  }
  EXPECT_TRUE(wire.empty());
  return plain;
}

TEST(Tls, ChangesItsTrafficKeyWithoutLosingAByte) {
  const Keys keys = {Key::generate()};
  Tls dialer(Tls::Role::kDialer, keys, 25'000);
  Tls listener(Tls::Role::kListener, keys);
  for (int i = 0; i < 2; ++i) {
    take_in(listener, std::exchange(dialer.output(), {}));
    take_in(dialer, std::exchange(listener.output(), {}));
  }
  std::vector<size_t> sizes;
  for (uint8_t i = 0; i < 6; ++i) {
    const Bytes message(10'000, i);
    ASSERT_TRUE(dialer.encrypt(message));
    sizes.push_back(dialer.output().size());
    EXPECT_EQ(take_in(listener, std::exchange(dialer.output(), {})), message);
  }
  const size_t plain = sizes[0];
  const auto with_update = testing::Gt(plain);
  EXPECT_THAT(sizes, testing::ElementsAre(plain, plain, with_update, plain, plain, with_update));
  EXPECT_TRUE(listener.output().empty());
}

// Each end also updates while it has read only part of a record, or of the other's update.
TEST(Tls, BothEndsChangeKeysAtOnceWhileRecordsArriveInPieces) {
  const Keys keys = {Key::generate()};
  std::array<Tls, 2> ends{Tls(Tls::Role::kDialer, keys, 3000), Tls(Tls::Role::kListener, keys, 1)};
  std::array<uint32_t, 2> sent{};
  std::array<uint32_t, 2> received{};
  std::mt19937 random(1);
  while (std::min(received[0], received[1]) < 2000) {
    const size_t from = random() % 2;
    const size_t to = 1 - from;
    if (ends[from].established() && random() % 3 == 0) {
      ASSERT_TRUE(ends[from].encrypt(encode(sent[from]++)));
    }
    Bytes& wire = ends[from].output();
    const size_t size = std::min<size_t>(wire.size(), random() % 40);
    const Bytes plain = take_in(ends[to], ByteView(wire).first(size));
    wire.erase(wire.begin(), wire.begin() + static_cast<ptrdiff_t>(size));
    for (Reader reader(plain); !reader.empty();) ASSERT_EQ(reader.read<uint32_t>(), received[to]++);
  }
}

}  // namespace
}  // namespace understudy::link
