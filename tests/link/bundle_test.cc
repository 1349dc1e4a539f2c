// Two bundles on loopback, which are told that their path is long.
#include "link/transport/bundle.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>

#include <list>
#include <random>

namespace understudy::link {
namespace {

// While it lasts, this process's socket between those ports loses every packet that comes to it.
class Deafness {
 public:
  Deafness(uint16_t own_port, uint16_t other_port) {
    const auto port = [&](auto ask) {
      sockaddr_in address{};
      socklen_t size = sizeof address;
      ask(socket_, reinterpret_cast<sockaddr*>(&address), &size);
      return ntohs(address.sin_port);
    };
    while (port(getsockname) != own_port || port(getpeername) != other_port) {
      INVARIANT(++socket_ < 10'000);
    }
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    EXPECT_EQ(setsockopt(socket_, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }
  ~Deafness() { setsockopt(socket_, SOL_SOCKET, SO_DETACH_FILTER, &socket_, sizeof socket_); }

 private:
  int socket_ = 0;
};

class Bundles : public testing::Test {
 protected:
  struct End {
    explicit End(Hub& hub)
        : bundle(hub, {.message = [this](const Message& message) { hear(message); },
                       .up = [this] { ++ups; },
                       .down = [this](const std::string&) { ++downs; }}) {}

    void hear(const Message& message) {
      heard.push_back(copy_of(message));
      attachments.assign(message.attachments.begin(), message.attachments.end());
    }

    Bundle bundle;
    std::vector<SharedBytes> attachments;  // Of the last message.
    std::vector<Bytes> heard;
    int ups = 0;
    int downs = 0;
  };

  Bundles() {
    // A peer's link may be replaced whenever it has been idle for half a second.
    caller.bundle.dial(listener.address(), {Purpose::kGatewayData, "group", "a", "b"});
    run_until([&] { return caller.ups == 1; });
  }

  void accept(const Hello& hello, Link link) {
    if (hello.purpose != Purpose::kStrand) callers_port = link.peer().port;
    if (hello.purpose != Purpose::kStrand || strands_to_divert == 0) {
      return callee.bundle.accept(hello.purpose, std::move(link));
    }
    --strands_to_divert;
    diverted.emplace_back(std::move(link)).set_handlers({.message = [this](ByteView piece) {
      diverted_bytes += piece.size();
    }});
  }

  void run_until(const std::function<bool()>& done) {
    for (const Instant end = Clock::now() + 30s; hub.flush(Clock::now()), !done();) {
      ASSERT_LT(Clock::now(), end);
      loop.wait(std::min(hub.deadline(), Clock::now() + 10ms));
    }
  }

  void open_strands() {
    caller.bundle.set_round_trip(Bundle::kLongPath, Clock::now());
    caller.bundle.open_strands();
    run_until([&] { return callee.bundle.strands() + diverted.size() == Bundle::kStrands; });
    // The strands' verdicts were sent before this.
    callee.bundle.send(0);
    run_until([&] { return !std::exchange(caller.heard, {}).empty(); });
  }

  std::vector<Bytes> send_assorted(Bundle& bundle) {
    std::vector<Bytes> sent;
    for (int i = 0; i < 200; ++i) {
      Bytes message(i == 3 ? 9 * kMiB : random() % (1 << random() % 20));
      std::generate(message.begin(), message.end(), std::ref(random));
      bundle.send(message);
      sent.push_back(encode(message));
    }
    return sent;
  }

  void exchange_assorted() {
    const std::vector<Bytes> out = send_assorted(caller.bundle);
    const std::vector<Bytes> back = send_assorted(callee.bundle);
    run_until(
        [&] { return callee.heard.size() == out.size() && caller.heard.size() == back.size(); });
    EXPECT_TRUE(std::exchange(callee.heard, {}) == out);
    EXPECT_TRUE(std::exchange(caller.heard, {}) == back);
    EXPECT_EQ(caller.bundle.queued_bytes(), 0);
  }

  std::minstd_rand random{1};
  EventLoop loop;
  Hub hub{loop, {Key::generate()}};
  End caller{hub};
  End callee{hub};
  uint16_t callers_port = 0;
  size_t strands_to_divert = 0;
  std::list<Link> diverted;
  size_t diverted_bytes = 0;
  Listener listener{
      hub, {INADDR_LOOPBACK, 0}, "group", "b", std::bind_front(&Bundles::accept, this)};
};

TEST_F(Bundles, AShortPathTakesOneConnection) {
  const Instant end = Clock::now() + 300ms;
  run_until([&] {
    // As when both machines are overloaded.
    caller.bundle.set_round_trip(1s, Clock::now());
    return Clock::now() > end;
  });
  caller.bundle.set_round_trip(1ms, Clock::now());
  EXPECT_EQ(caller.bundle.strands() + callee.bundle.strands(), 0);
  exchange_assorted();
  EXPECT_LE(caller.bundle.strands(), Bundle::kStrandsForRate);
}

TEST_F(Bundles, KeepOrderWhileStrandsOpenAndAfterwards) {
  caller.bundle.open_strands();
  exchange_assorted();
  open_strands();
  exchange_assorted();
  EXPECT_EQ(caller.downs, 0);
}

TEST_F(Bundles, AFewStrandsCarryWholeMessagesInOrder) {
  caller.bundle.open_strands(Bundle::kStrandsForRate);
  run_until([&] { return callee.bundle.strands() == Bundle::kStrandsForRate; });
  // Queued at once, which is a high rate on any machine.
  const SharedBytes payload(Bytes(256 * kKiB, 7));
  std::vector<Bytes> sent;
  for (uint32_t i = 0; i < 400; ++i) {
    callee.bundle.send(std::pair(i, i % 2 == 0 ? payload : SharedBytes()));
    sent.push_back(encode(std::pair(i, i % 2 == 0 ? payload.size() : 0)));
  }
  run_until([&] { return caller.heard.size() == sent.size(); });
  EXPECT_EQ(std::exchange(caller.heard, {}), sent);
  exchange_assorted();
  open_strands();
  exchange_assorted();
  EXPECT_EQ(caller.downs, 0);
}

TEST_F(Bundles, ACallerThatWaitsForItsPathOpensStrands) {
  {
    const Deafness deafness(listener.address().port, callers_port);
    caller.bundle.send(Bytes(kMiB));
    run_until([&] { return caller.bundle.is_narrow() || caller.downs > 0; });
    ASSERT_EQ(caller.bundle.strands(), Bundle::kStrandsForRate);
  }
  run_until([&] { return !std::exchange(callee.heard, {}).empty(); });
  exchange_assorted();
}

TEST_F(Bundles, ACalleeThatWaitsForItsPathAsksForStrands) {
  {
    const Deafness deafness(callers_port, listener.address().port);
    callee.bundle.send(Bytes(kMiB));
    run_until([&] { return callee.bundle.is_narrow() || callee.downs > 0; });
    ASSERT_TRUE(callee.bundle.is_narrow());
  }
  run_until([&] { return !std::exchange(caller.heard, {}).empty(); });
  run_until([&] { return callee.bundle.strands() >= Bundle::kStrandsForRate; });
  exchange_assorted();
}

TEST_F(Bundles, MessagesPassAConnectionThatStandsStill) {
  open_strands();
  {
    const Deafness deafness(listener.address().port, callers_port);
    caller.bundle.send(7U);
    caller.bundle.send(8U);
    run_until([&] { return callee.heard.size() == 2 || caller.downs > 0; });
  }
  EXPECT_THAT(std::exchange(callee.heard, {}), testing::ElementsAre(encode(7U), encode(8U)));
  exchange_assorted();
}

TEST_F(Bundles, AttachmentsSurviveBeingCut) {
  open_strands();
  const SharedBytes payload(Bytes(3 * kMiB + 1, 7));
  caller.bundle.send(std::vector{payload, payload});
  run_until([&] { return !callee.heard.empty(); });
  ASSERT_EQ(callee.attachments.size(), 2);
  EXPECT_TRUE(std::ranges::equal(callee.attachments[1], payload));
}

TEST_F(Bundles, ALostStrandTakesAllDownAndNothingPassesTheGap) {
  strands_to_divert = Bundle::kStrands;
  open_strands();
  const std::vector<Bytes> sent = send_assorted(caller.bundle);
  run_until([&] { return diverted_bytes > 0; });
  diverted.pop_front();
  run_until([&] { return caller.ups == 2; });
  EXPECT_EQ(callee.downs, 1);
  ASSERT_LT(callee.heard.size(), sent.size());
  EXPECT_TRUE(std::equal(callee.heard.begin(), callee.heard.end(), sent.begin()));
  callee.heard.clear();
  exchange_assorted();
}

TEST_F(Bundles, PaddingTravelsOnStrandsAndIsNotDelivered) {
  strands_to_divert = Bundle::kStrands / 2;
  open_strands();
  caller.bundle.warm_up(8 * kMiB, Clock::now());
  run_until([&] { return diverted_bytes > 0; });
  caller.bundle.send(7U);
  run_until([&] { return !callee.heard.empty(); });
  EXPECT_THAT(callee.heard, testing::ElementsAre(encode(7U)));
}

TEST_F(Bundles, AShortPathIsPaddedByItsRoundTrip) {
  caller.bundle.set_round_trip(2ms, Clock::now());
  caller.bundle.warm_up(80 * kMiB, Clock::now());
  run_until([&] { return caller.bundle.delivery().bytes > 1'900'000; });
  caller.bundle.send(7U);
  run_until([&] { return !callee.heard.empty(); });
  EXPECT_THAT(callee.heard, testing::ElementsAre(encode(7U)));
  EXPECT_LT(caller.bundle.delivery().bytes, 2'100'000);
}

TEST_F(Bundles, APausedReaderHearsNoStrand) {
  open_strands();
  callee.bundle.pause_reading(true);
  const std::vector<Bytes> sent = send_assorted(caller.bundle);
  const Instant end = Clock::now() + 100ms;
  run_until([&] { return Clock::now() > end; });
  EXPECT_THAT(callee.heard, testing::IsEmpty());
  EXPECT_GT(caller.bundle.queued_bytes(), kMiB);
  callee.bundle.pause_reading(false);
  run_until([&] { return callee.heard == sent; });
}

TEST_F(Bundles, StrandsCloseOnceThePathHasStayedShort) {
  open_strands();
  caller.bundle.set_round_trip(1ms, Clock::now());
  EXPECT_TRUE(caller.bundle.up());
  caller.bundle.set_round_trip(1ms, Clock::now() + Bundle::kLinger);
  run_until([&] { return caller.ups == 2; });
  EXPECT_EQ(caller.bundle.strands() + callee.bundle.strands(), 0);
}

TEST(Breadth, FollowsTheRate) {
  static Instant now;
  Breadth breadth;
  const auto after = [&](size_t kib_per_millisecond) {
    for (int i = 0; i < 200; ++i, now += 1ms) {
      breadth.add(kib_per_millisecond * kKiB, [] { return now; });
    }
    return breadth.connections();
  };
  EXPECT_EQ(after(300), 1);
  EXPECT_EQ(after(900), 3);
  EXPECT_EQ(after(9000), Breadth::kMost);
  EXPECT_EQ(after(100), 1);
}

}  // namespace
}  // namespace understudy::link
