// A sender and a receiver that are lent to lanes, over a pair of sockets.
#include "link/transport/lanes.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <thread>

#include "link/transport/greeting.h"
#include "link/transport/receiver.h"
#include "link/transport/sender.h"

namespace understudy::link {
namespace {

class Lent : public testing::Test {
 protected:
  Lent() {
    const Key key = Key::generate();
    Greeting dialer(key, {Purpose::kPeerData});
    Greeting listener({key});
    while (!listener.done()) {
      listener.hear(std::exchange(dialer.output(), {}));
      dialer.hear(std::exchange(listener.output(), {}));
    }
    std::array<int, 2> pair{};
    INVARIANT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()) == 0);
    near = std::make_shared<Fd>(pair[0]);
    far = std::make_shared<Fd>(pair[1]);
    sender = std::make_shared<Sender>(near, dialer.sessions().writing, loop);
    receiver = std::make_shared<Receiver>(far, listener.sessions().reading, loop, [] {});
  }

  ~Lent() override {
    sender->close();
    receiver->close();
    shutdown(near->get(), SHUT_RDWR);
  }

  void send_on_a_lane(const SharedBytes& payload, size_t count) {
    FrameWriter writer;
    for (size_t i = 0; i < count; ++i) writer.write({}, {}, std::pair(i, payload));
    ASSERT_FALSE(sender->queue(writer.frames(), true));
    sender->mark_lent();
    out->lend(near->get(), sender);
  }

  // Until the lane gives the receiver back.
  std::vector<KeptMessage> receive_on_a_lane() {
    in.lend(far->get(), receiver);
    std::vector<KeptMessage> messages;
    for (const Instant end = Clock::now() + 30s; loop.wait(end) > 0 || Clock::now() < end;) {
      const Receiver::Inbox inbox = receiver->take_inbox();
      EXPECT_LT(inbox.bytes, Receiver::kFullInbox + 2 * Receiver::kBytesPerRead);
      messages.insert(messages.end(), inbox.messages.begin(), inbox.messages.end());
      if (inbox.given_back) return messages;
    }
    throw Error("the receiver was not given back");
  }

  EventLoop loop;
  std::optional<Lanes> out{std::in_place, EPOLLOUT, 2, "out"};
  Lanes in{EPOLLIN, 2, "in"};
  std::shared_ptr<const Fd> near;
  std::shared_ptr<const Fd> far;
  std::shared_ptr<Sender> sender;
  std::shared_ptr<Receiver> receiver;
};

TEST_F(Lent, MessagesKeepTheirOrderAndComeBeforeTheEnd) {
  const SharedBytes payload(Bytes(100'000, 7));
  constexpr size_t kCount = 200;
  send_on_a_lane(payload, kCount);
  std::jthread closer([this] {
    while (sender->queued_bytes() > 0) std::this_thread::yield();
    shutdown(near->get(), SHUT_WR);
  });
  std::vector<KeptMessage> heard;
  while (!receiver->ending()) std::ranges::move(receive_on_a_lane(), std::back_inserter(heard));
  EXPECT_EQ(receiver->ending(), "it hung up");
  ASSERT_EQ(heard.size(), kCount);
  for (size_t i = 0; i < kCount; ++i) {
    const auto [number, bytes] = heard[i].view().as<std::pair<size_t, SharedBytes>>();
    ASSERT_EQ(number, i);
    ASSERT_TRUE(std::ranges::equal(bytes, payload));
  }
}

TEST_F(Lent, ARecalledReceiverReadsNothing) {
  send_on_a_lane(SharedBytes(Bytes(1)), 1);
  receiver->recall(true);
  EXPECT_THAT(receive_on_a_lane(), testing::IsEmpty());
  receiver->recall(false);
  EXPECT_THAT(receive_on_a_lane(), testing::SizeIs(1));
}

TEST_F(Lent, DamageEndsTheStream) {
  const Bytes noise(100, 23);
  ASSERT_EQ(write(near->get(), noise.data(), noise.size()), noise.size());
  EXPECT_THAT(receive_on_a_lane(), testing::IsEmpty());
  EXPECT_THAT(receiver->ending().value_or(""), testing::HasSubstr("the stream is damaged"));
}

TEST_F(Lent, AClosedSenderLetsGoOfWhatNobodyReads) {
  const auto bytes = std::make_shared<Bytes>(kMiB);
  send_on_a_lane({bytes, *bytes}, 16);
  EXPECT_TRUE(sender->close());
  shutdown(near->get(), SHUT_RDWR);
  sender = std::make_shared<Sender>(near, nullptr, loop);
  out.reset();
  EXPECT_EQ(bytes.use_count(), 1);
}

// No stack of the size that it sets can be mapped.
class NoMoreThreads {
 public:
  NoMoreThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t huge = usual_;
    pthread_attr_setstacksize(&huge, size_t{1} << 60);
    pthread_setattr_default_np(&huge);
  }
  ~NoMoreThreads() { pthread_setattr_default_np(&usual_); }

 private:
  pthread_attr_t usual_{};
};

TEST_F(Lent, JobsShareALaneWhenTheHostRefusesAnother) {
  const auto other = std::make_shared<Receiver>(near, nullptr, loop, [] {});
  other->close();
  other->recall(true);
  in.lend(near->get(), other);

  const NoMoreThreads limit;
  EXPECT_FALSE(out->ensure_one());
  shutdown(far->get(), SHUT_RD);
  EXPECT_THAT(receive_on_a_lane(), testing::IsEmpty());
  EXPECT_EQ(receiver->ending(), "it hung up");
}

TEST(BulkMeter, TellsASustainedRateOrOneLongBurstFromATrickle) {
  const auto after_a_second_of = [](size_t bytes_per_millisecond) {
    BulkMeter meter;
    Instant now;
    for (int i = 0; i < 1000; ++i) meter.add(bytes_per_millisecond, now += 1ms);
    return meter.is_bulk(now);
  };
  EXPECT_FALSE(after_a_second_of(BulkMeter::kBytesPerMillisecond * 9 / 10));
  EXPECT_TRUE(after_a_second_of(BulkMeter::kBytesPerMillisecond * 11 / 10));

  BulkMeter meter;
  const Instant start = Instant() + 1h;
  meter.add(100 * kMiB, start);
  EXPECT_TRUE(meter.is_bulk(start));
  const Instant later = start + BulkMeter::kLongestMemory;
  meter.add(100, later);
  EXPECT_FALSE(meter.is_bulk(later));
}

}  // namespace
}  // namespace understudy::link
