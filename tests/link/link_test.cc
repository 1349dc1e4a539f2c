// Real sockets on loopback, with both ends in one loop.
#include "link/transport/link.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <list>
#include <random>

#include "link/transport/client.h"

namespace understudy::link {
namespace {

using testing::HasSubstr;

const Hello kHello{Purpose::kPeerControl, "group", "a", "b"};
const Hello kBulkHello{Purpose::kGatewayData, "group", "a", "b"};

class Links : public testing::Test {
 protected:
  Links() { listen(); }

  void listen() {
    listener.emplace(server, address, "group", "b", [this](const Hello& hello, Link link) {
      if (hello.sender == "stranger") throw Error("who are you?");
      Link& kept = accepted.emplace_back(std::move(link));
      kept.set_handlers({.message = [&kept](ByteView message) { kept.send_bytes(message); }});
    });
    address = listener->address();
  }

  Dialer dial(const Hello& hello = kHello) {
    return {client,
            address,
            hello,
            {.message = [this](ByteView message) { echoes.push_back(copy_of(message)); },
             .up = [this] { ++ups; },
             .down = [this](const std::string& reason) { downs.push_back(reason); }}};
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit = 30s) {
    for (const Instant end = Clock::now() + limit; Clock::now() < end;) {
      client.flush(Clock::now());
      if (!server_frozen) server.flush(Clock::now());
      if (done()) return true;
      loop.wait(std::min(
          {client.deadline(), server_frozen ? kNever : server.deadline(), Clock::now() + 10ms}));
    }
    return false;
  }

  std::string failure_of(const Hello& hello) {
    const Dialer dialer = dial(hello);
    EXPECT_TRUE(run_until([&] { return dialer.up() || !dialer.failure().empty(); }));
    return dialer.failure();
  }

  Fd plain_socket() const {
    Fd socket(::socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in target = to_sockaddr(address);
    EXPECT_EQ(connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target), 0);
    return socket;
  }

  static bool was_closed(const Fd& socket) {
    std::array<char, 64> ignored{};
    const ssize_t count = recv(socket.get(), ignored.data(), ignored.size(), MSG_DONTWAIT);
    return count == 0 || (count < 0 && errno != EAGAIN);
  }

  const Key key = Key::generate();
  EventLoop loop;
  Hub server{loop, {key}};
  Hub client{loop, {key}};
  Endpoint address{INADDR_LOOPBACK, 0};
  std::optional<Listener> listener;
  std::list<Link> accepted;
  std::vector<Bytes> echoes;
  std::vector<std::string> downs;
  int ups = 0;
  bool server_frozen = false;
};

TEST_F(Links, CarryMessagesOfAnySizeInOrder) {
  Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  std::mt19937 random(1);
  std::vector<Bytes> sent = {{}, Bytes(9 * kMiB, 7)};
  for (int i = 0; i < 500; ++i) sent.emplace_back(random() % (1 << random() % 18), i);
  for (const Bytes& message : sent) dialer.send_bytes(message);
  ASSERT_TRUE(run_until([&] { return echoes.size() == sent.size(); }));
  EXPECT_TRUE(echoes == sent);
  EXPECT_EQ(dialer.queued_bytes(), 0);
}

TEST_F(Links, KeepOrderAsWritingPassesBetweenThreads) {
  Dialer dialer = dial(kBulkHello);
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  std::mt19937 random(2);
  std::vector<Bytes> sent;
  ASSERT_TRUE(run_until([&] {
    if (sent.size() < 2000 && dialer.queued_bytes() < 128 * kKiB) {
      dialer.send_bytes(sent.emplace_back(random() % (1 << random() % 19), sent.size()));
    }
    return echoes.size() == 2000;
  }));
  EXPECT_TRUE(echoes == sent);
}

TEST_F(Links, LargeRunsArriveWholeOnBlockBoundaries) {
  Dialer dialer = dial(kBulkHello);
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  std::minstd_rand random(3);
  Bytes noise(kMiB);
  std::generate(noise.begin(), noise.end(), std::ref(random));
  const SharedBytes source(std::move(noise));
  std::vector<Bytes> sent;
  for (int i = 0; i < 300; ++i) {
    std::vector<Pieces> runs(random() % 4);
    for (size_t left = runs.size() * (random() % 8); left > 0; --left) {
      const ByteView part =
          ByteView(source).subspan(random() % 999, random() % (1 << random() % 19));
      Pieces& run = runs[random() % runs.size()];
      random() % 4 == 0 ? run.copy(part) : run.refer(source.share(part));
    }
    dialer.send(runs);
    sent.push_back(encode(runs));
  }

  std::vector<std::vector<SharedBytes>> heard;
  accepted.front().set_handlers({.message = [&](const Message& message) {
    heard.push_back(message.as<std::vector<SharedBytes>>());
  }});
  ASSERT_TRUE(run_until([&] { return heard.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) {
    ASSERT_TRUE(encode(heard[i]) == sent[i]);
    for (const SharedBytes& run : heard[i]) {
      if (run.size() < kLeastAttachment) continue;
      EXPECT_EQ(process_pool().offset_of(run).value_or(1) % Buffer::kBlockSize, 0);
    }
  }
}

TEST_F(Links, APauseAmidBulkStopsItWithinABound) {
  Dialer dialer = dial(kBulkHello);
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  constexpr size_t kCount = 1024;
  const SharedBytes payload(Bytes(64 * kKiB));
  size_t heard = 0;
  accepted.front().set_handlers({.message = [&](const Message&) {
    if (++heard == kCount / 4) accepted.front().pause_reading(true);
  }});
  for (size_t i = 0; i < kCount; ++i) dialer.send(payload);
  ASSERT_TRUE(run_until([&] { return heard >= kCount / 4; }));
  // What the loop had collected, and what the lane read meanwhile.
  const size_t most = kCount / 4 + 5 * kMiB / payload.size();
  EXPECT_FALSE(run_until([&] { return heard > most; }, 200ms));
  accepted.front().pause_reading(false);
  EXPECT_TRUE(run_until([&] { return heard == kCount; }));
}

TEST_F(Links, ManyBusyLinksShareTheLanesAndLetGoWhenClosed) {
  const auto bytes = std::make_shared<Bytes>(kMiB);
  std::list<Dialer> dialers;
  for (int i = 0; i < 40; ++i) dialers.push_back(dial(kBulkHello));
  ASSERT_TRUE(run_until([&] { return ups == 40; }));
  int heard = 0;
  for (Link& link : accepted) link.set_handlers({.message = [&](const Message&) { ++heard; }});
  for (Dialer& dialer : dialers) {
    for (int i = 0; i < 16; ++i) dialer.send(SharedBytes(bytes, *bytes));
  }
  ASSERT_TRUE(run_until([&] { return heard >= 40; }));
  const std::filesystem::directory_iterator threads("/proc/self/task");
  EXPECT_LT(std::distance(begin(threads), end(threads)), 28);
  accepted.resize(20);
  dialers.clear();
  EXPECT_TRUE(run_until([&] { return bytes.use_count() == 1; }));
}

TEST_F(Links, RedialUntilTheListenerIsBack) {
  const Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return ups == 1; }));
  listener.reset();
  accepted.clear();
  ASSERT_TRUE(run_until([&] { return dialer.failure() == "nothing listens there"; }));
  listen();
  ASSERT_TRUE(run_until([&] { return ups == 2; }));
  EXPECT_EQ(downs.size(), 1);
}

TEST_F(Links, DropAPeerThatFallsSilent) {
  const Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return ups == 1; }));
  server_frozen = true;
  ASSERT_TRUE(run_until([&] { return !downs.empty(); }));
  EXPECT_EQ(downs[0], "it fell silent");
}

TEST_F(Links, ExcuseASilenceOnlyWhileTheyRest) {
  Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return ups == 1; }));
  dialer.set_resting(true, Clock::now());
  server_frozen = true;
  EXPECT_FALSE(run_until([&] { return !downs.empty(); }, 1500ms));
  dialer.set_resting(false, Clock::now());
  ASSERT_TRUE(run_until([&] { return !downs.empty(); }));
  EXPECT_EQ(downs[0], "it fell silent");
}

TEST_F(Links, GiveUpAHandshakeEvenWhileOtherLinksFail) {
  // Its kernel takes calls, and nobody answers them.
  EventLoop frozen_loop;
  Hub frozen_hub(frozen_loop, {key});
  const Listener frozen(frozen_hub, {INADDR_LOOPBACK, 0}, "group", "b", {});
  const Dialer stuck(client, frozen.address(), kHello, {});
  Dialer other = dial();
  const auto given_up = [&] { return stuck.failure() == "it does not answer"; };
  for (int i = 0; i < 40 && !run_until(given_up, 450ms); ++i) other.drop("a test");
  EXPECT_TRUE(given_up());
}

TEST_F(Links, APausedReaderHoldsTheSenderBackAndStaysUp) {
  Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  accepted.front().pause_reading(true);
  for (int i = 0; i < 32; ++i) dialer.send_bytes(Bytes(kMiB));
  EXPECT_FALSE(run_until([&] { return !downs.empty() || !echoes.empty(); }, 1500ms));
  EXPECT_GT(dialer.queued_bytes(), 16 * kMiB);
  accepted.front().pause_reading(false);
  EXPECT_TRUE(run_until([&] { return echoes.size() == 32; }));
}

TEST_F(Links, RefusalsSayWhy) {
  EXPECT_THAT(failure_of({Purpose::kPeerData, "group", "stranger", "b"}), HasSubstr("who are you"));
  EXPECT_THAT(failure_of({Purpose::kPeerData, "group", "a", "c"}), HasSubstr("is replica \"b\""));
  EXPECT_THAT(failure_of({Purpose::kPeerData, "group", "a", "b", 4}), HasSubstr("so not 4"));
  EXPECT_TRUE(accepted.empty());
  EXPECT_EQ(failure_of({Purpose::kAdmin, "group", "", "b", 99}), "");
}

TEST_F(Links, AWrongKeyGetsNoFurther) {
  client.set_keys({Key::generate()});
  EXPECT_THAT(failure_of(kHello), HasSubstr("different cluster key"));
  EXPECT_TRUE(accepted.empty());
}

TEST_F(Links, KeysRotateOneNodeAtATime) {
  const Key next = Key::generate();
  client.set_keys({key, next});
  const Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return ups == 1; }));
  server.set_keys({key, next});
  EXPECT_TRUE(accepted.back().up());
  server.set_keys({next});
  EXPECT_FALSE(accepted.back().up());
  ASSERT_TRUE(run_until([&] { return ups == 2; }));
  client.set_keys({next});
  EXPECT_TRUE(dialer.up());
}

TEST_F(Links, StrangersCannotKeepAPeerOut) {
  std::vector<Fd> idle(400);
  for (Fd& socket : idle) socket = plain_socket();
  const Fd talker = plain_socket();
  const std::string_view request = "GET / HTTP/1.0\r\n\r\n";
  ASSERT_EQ(write(talker.get(), request.data(), request.size()), request.size());
  EXPECT_EQ(failure_of(kHello), "");
  EXPECT_TRUE(was_closed(idle.front()));
  EXPECT_TRUE(run_until([&] { return was_closed(talker) && was_closed(idle.back()); }));
  EXPECT_EQ(accepted.size(), 1);
}

TEST_F(Links, AHandlerMayDestroyItsOwnLink) {
  Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  accepted.front().set_handlers({.message = [this](ByteView message) {
    accepted.front().send_bytes(message);
    accepted.clear();
  }});
  dialer.send(std::string("last words"));
  dialer.send(std::string("unheard"));
  ASSERT_TRUE(run_until([&] { return !downs.empty(); }));
  EXPECT_THAT(echoes, testing::ElementsAre(encode(std::string("last words"))));
}

TEST_F(Links, AMalformedMessageTakesTheLinkDown) {
  Dialer dialer = dial();
  ASSERT_TRUE(run_until([&] { return dialer.up(); }));
  accepted.front().set_handlers({.message = [](ByteView message) { decode<Hello>(message); }});
  dialer.send_bytes(Bytes{0xff});
  EXPECT_TRUE(run_until([&] { return ups == 2; }));
}

TEST_F(Links, AClientBlocksForItsReplyAndCanBeCancelled) {
  std::stop_source stop;
  auto reply = std::async([&] {
    Client caller({key}, address, {Purpose::kAdmin, "group", "", "b"}, 30s, stop.get_token());
    caller.send(Bytes{1, 2});
    Bytes echo = caller.receive(30s);
    stop.request_stop();
    EXPECT_THROW(caller.receive(1h), Error);
    return echo;
  });
  ASSERT_TRUE(run_until([&] { return reply.wait_for(0s) == std::future_status::ready; }));
  EXPECT_EQ(reply.get(), (Bytes{1, 2}));
}

}  // namespace
}  // namespace understudy::link
