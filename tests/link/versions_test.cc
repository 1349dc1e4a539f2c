// Links between releases, over loopback. A message of the next protocol stands in for a real one.
#include <gmock/gmock.h>

#include "link/transport/bundle.h"

namespace understudy::link {
namespace {

using testing::HasSubstr;

constexpr uint32_t kOld = kOldestProtocolVersion;
constexpr uint32_t kNew = kOld + 1;

struct Grown {
  Since<kNew, uint32_t> added;
  Bytes body;

  bool operator==(const Grown&) const = default;
};

// What arrives of it.
Grown through(uint32_t version, Grown message) {
  if (version < kNew) message.added = {};
  return message;
}

class Versions : public testing::Test {
 protected:
  void listen(uint32_t version, Listener::Accept accept) {
    listener.reset();
    listener.emplace(hub, address, "group", "b", std::move(accept), version);
    address = listener->address();
  }

  // It speaks first, while the verdict is still queued.
  void listen(uint32_t version) {
    const auto accept = [this](const Hello&, Link link) {
      accepted = std::move(link);
      accepted.set_handlers(keep_in(at_listener));
      accepted.send(sample);
    };
    listen(version, accept);
  }

  Dialer dial(uint32_t version, Purpose purpose) {
    return {hub, address, {purpose, "group", "a", "b", version}, keep_in(at_dialer)};
  }

  static Handlers keep_in(std::vector<Grown>& heard) {
    return {.message = [&heard](const Message& message) { heard.push_back(message.as<Grown>()); }};
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& done) {
    for (const Instant end = Clock::now() + 30s; Clock::now() < end;) {
      hub.flush(Clock::now());
      if (done()) return true;
      loop.wait(std::min(hub.deadline(), Clock::now() + 10ms));
    }
    return false;
  }

  void expect_to_speak(Dialer& dialer, uint32_t version) {
    ASSERT_TRUE(run_until([&] { return !at_dialer.empty(); })) << dialer.failure();
    dialer.send(sample);
    ASSERT_TRUE(run_until([&] { return !at_listener.empty(); })) << accepted.failure();
    EXPECT_EQ(dialer.version(), version);
    EXPECT_EQ(accepted.version(), version);
    EXPECT_EQ(std::exchange(at_dialer, {}).at(0), through(version, sample));
    EXPECT_EQ(std::exchange(at_listener, {}).at(0), through(version, sample));
  }

  std::string refusal_of(uint32_t version, Purpose purpose) {
    const Dialer dialer = dial(version, purpose);
    EXPECT_TRUE(run_until([&] { return dialer.refused(); }));
    return dialer.failure();
  }

  const Grown sample{{7}, {1, 2, 3}};
  EventLoop loop;
  Hub hub{loop, {Key::generate()}};
  Endpoint address{INADDR_LOOPBACK, 0};
  std::optional<Listener> listener;
  Link accepted;
  std::vector<Grown> at_listener;
  std::vector<Grown> at_dialer;
};

TEST_F(Versions, ALinkSpeaksTheLowerOfItsEnds) {
  for (const Purpose purpose : {Purpose::kPeerControl, Purpose::kPeerData}) {
    for (const uint32_t listens : {kOld, kNew, kNew + 1}) {
      for (const uint32_t dials : {kOld, kNew, kNew + 1}) {
        SCOPED_TRACE(fmt::format("{} dials {}", dials, listens));
        listen(listens);
        Dialer dialer = dial(dials, purpose);
        expect_to_speak(dialer, std::min(listens, dials));
      }
    }
  }
}

TEST_F(Versions, ADialerFollowsItsPeerForwardAndBack) {
  listen(kOld);
  Dialer dialer = dial(kNew, Purpose::kGatewayData);
  expect_to_speak(dialer, kOld);
  for (const uint32_t version : {kNew, kOld}) {
    accepted = {};
    listen(version);
    expect_to_speak(dialer, version);
  }
}

TEST_F(Versions, EitherEndRefusesOneThatIsTooOld) {
  for (const Purpose purpose : {Purpose::kPeerControl, Purpose::kPeerData}) {
    listen(kNew);
    EXPECT_THAT(refusal_of(kOld - 1, purpose), HasSubstr("upgrade the node that calls"));
    listen(kOld - 1);
    EXPECT_THAT(refusal_of(kNew, purpose), HasSubstr("upgrade it"));
  }
  EXPECT_THAT(at_dialer, testing::IsEmpty());
}

TEST_F(Versions, AdministrationIsLetThroughFromAnOlderOne) {
  listen(kNew);
  Dialer dialer = dial(kOld - 1, Purpose::kAdmin);
  expect_to_speak(dialer, kOld - 1);
}

TEST_F(Versions, ABundleSpeaksItsLinksInWholeMessagesAndInPieces) {
  for (const uint32_t version : {kOld, kNew}) {
    Bundle near(hub, keep_in(at_dialer));
    Bundle far(hub, keep_in(at_listener));
    listen(version,
           [&](const Hello& hello, Link link) { far.accept(hello.purpose, std::move(link)); });
    near.dial(address, {Purpose::kGatewayData, "group", "a", "b", kNew});
    ASSERT_TRUE(run_until([&] { return near.up() && far.up(); }));
    near.send(sample);
    near.open_strands();
    const Grown large{{9}, Bytes(1 * kMiB, 5)};
    near.send(large);
    ASSERT_TRUE(run_until([&] { return at_listener.size() == 2; })) << far.failure();
    EXPECT_TRUE(std::exchange(at_listener, {}) ==
                std::vector({through(version, sample), through(version, large)}));
  }
}

}  // namespace
}  // namespace understudy::link
