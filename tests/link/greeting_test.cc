#include "link/transport/greeting.h"

#include <gmock/gmock.h>

namespace understudy::link {
namespace {

const Key kKey = Key::generate();

// The two ends of a greeting, whose bytes arrive one at a time.
struct Ends {
  explicit Ends(const Hello& hello) : dialer(kKey, hello), listener({Key::generate(), kKey}) {}

  static void pass(Greeting& from, Greeting& to) {
    for (const uint8_t& byte : std::exchange(from.output(), {})) to.hear({&byte, 1});
  }

  int count_flights() {
    int flights = 0;
    for (; !listener.done() && flights < 10; ++flights) {
      flights % 2 == 0 ? pass(dialer, listener) : pass(listener, dialer);
    }
    return flights;
  }

  Greeting dialer;
  Greeting listener;
};

Bytes carry(const Bytes& plain, Tls& from, Tls& to) {
  EXPECT_TRUE(from.encrypt(plain));
  const Bytes records = std::exchange(from.output(), {});
  ByteView wire = records;
  Bytes heard(plain.size());
  heard.resize(to.decrypt(wire, heard));
  return heard;
}

TEST(Greeting, ALinkForBulkGetsASessionForEachDirection) {
  Ends ends({Purpose::kPeerData, "group", "a", "b"});
  EXPECT_EQ(ends.count_flights(), 5);
  EXPECT_EQ(ends.listener.hello().sender, "a");
  const Sessions dialer = ends.dialer.sessions();
  const Sessions listener = ends.listener.sessions();
  const Bytes words = {1, 2, 3};
  EXPECT_EQ(carry(words, *dialer.writing, *listener.reading), words);
  EXPECT_EQ(carry(words, *listener.writing, *dialer.reading), words);
  EXPECT_EQ(listener.reading->key(), kKey);
  EXPECT_THROW(carry(words, *dialer.writing, *listener.writing), TlsError);
}

TEST(Greeting, OtherLinksAndOtherVersionsShareOneSession) {
  for (const Hello& hello : {Hello{Purpose::kAdmin}, Hello{Purpose::kPeerData, "", "", "", 2}}) {
    Ends ends(hello);
    EXPECT_EQ(ends.count_flights(), 3);
    EXPECT_EQ(ends.listener.sessions().reading, ends.listener.sessions().writing);
  }
}

TEST(Greeting, ADialerHearsTheRefusalOfAVersionThatKnowsOneSession) {
  Greeting dialer(kKey, {Purpose::kGatewayData});
  Tls old(Tls::Role::kListener, {kKey});
  for (int i = 0; i < 2; ++i) {
    const Bytes flight = std::exchange(dialer.output(), {});
    ByteView wire = flight;
    old.shake_hands(wire);
    dialer.hear(std::exchange(old.output(), {}));
  }
  FrameWriter verdict;
  verdict.write({}, {}, std::string("too new"));
  ASSERT_TRUE(old.encrypt(verdict.frames().joined()));
  EXPECT_THAT([&] { dialer.hear(old.output()); },
              testing::ThrowsMessage<Refused>("it refuses: too new"));
}

}  // namespace
}  // namespace understudy::link
