// A socket pair stands in for the TUN device.
#include "gateway/egress.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <latch>
#include <map>
#include <random>

#include "tests/gateway/packets.h"

namespace understudy::gateway {
namespace {

class Egresses : public testing::Test {
 protected:
  Egresses() {
    std::array<int, 2> ends{};
    must(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), "socketpair");
    far_end.reset(ends[1]);
    egress = std::make_shared<Egress>(Tun(Fd(ends[0])), pool, [this] {
      std::call_once(first_drain, [this] { drained.set_value(); });
    });
    egress->set_fence(1, kNever);
    written = std::async([this] {
      std::vector<std::pair<uint16_t, uint32_t>> all;
      Bytes buffer(kMaxPacketSize);
      for (ssize_t size = 0; (size = read(far_end.get(), buffer.data(), buffer.size())) > 0;) {
        const auto segment = tcp::peek_segment(ByteView(buffer).first(size));
        all.emplace_back(segment->source.port, segment->sequence);
      }
      return all;
    });
  }

  // Each packet's port and number, in the order of writing.
  auto finish() {
    egress.reset();
    return written.get();
  }

  // Keeps all the pool's threads busy until `release` is counted down.
  void occupy_pool() {
    std::vector<WriterPool::Job> jobs;
    for (size_t i = 0; i < pool.size(); ++i) {
      jobs.push_back({std::make_shared<WriterPool::Lane>(), WriterPool::kWorthAThread, [this] {
                        occupied.count_down();
                        release.wait();
                      }});
    }
    pool.submit(std::move(jobs));
    occupied.wait();
  }

  bool pass(size_t count, const std::function<Bytes()>& make, bool has_time = true) {
    Bytes batch;
    for (size_t i = 0; i < count; ++i) append_packet(batch, make());
    return egress->pass(SharedBytes(batch), has_time);
  }

  static constexpr int kThreads = 4;

  std::latch occupied{kThreads};
  std::latch release{1};
  std::promise<void> drained;
  std::once_flag first_drain;
  WriterPool pool{kThreads};
  Fd far_end;
  std::future<std::vector<std::pair<uint16_t, uint32_t>>> written;
  std::shared_ptr<Egress> egress;
};

TEST_F(Egresses, KeepEachFlowInOrderAcrossThreads) {
  std::mt19937 random(1);
  std::map<uint16_t, uint32_t> sent;
  for (int i = 0; i < 2000; ++i) {
    const auto next = [&] {
      const uint16_t port = random() % 16;
      return packet(port, sent[port]++);
    };
    const size_t count = random() % (1 << random() % 9);
    pass(count, next, random() % 2 == 0);
  }
  std::map<uint16_t, uint32_t> seen;
  for (const auto& [port, number] : finish()) ASSERT_EQ(number, seen[port]++);
  EXPECT_EQ(seen, sent);
}

TEST_F(Egresses, WriteNothingOfAnOldEpochOnceTheFenceIsSet) {
  uint16_t port = 0;
  for (Epoch epoch = 1; epoch <= 200; ++epoch) {
    pass(300, [&] { return packet(port++, epoch); });
    egress->set_fence(epoch + 1, kNever);
    egress->tun().write(packet(0, epoch + 1));
  }
  const auto all = finish();
  EXPECT_GE(all.size(), 200);
  EXPECT_TRUE(std::is_sorted(all.begin(), all.end(),
                             [](auto left, auto right) { return left.second < right.second; }));
}

TEST_F(Egresses, CheckTheLeaseWhenWritingAndNotWhenQueueing) {
  pass(1, [] { return packet(1, 1); });
  occupy_pool();
  pass(100, [] { return packet(1, 2); });
  egress->set_fence(1, Clock::now());
  release.count_down();
  EXPECT_THAT(finish(), testing::ElementsAre(testing::Pair(1, 1)));
}

TEST_F(Egresses, GiveBackWhatMissedItsLeaseUnlessTheEpochHasRisen) {
  egress->set_fence(1, Clock::now());
  pass(1, [] { return packet(1, 1); });
  egress->set_fence(1, kNever);
  pass(1, [] { return packet(1, 2); });
  EXPECT_THAT(numbers_in(egress->take_lapsed()), testing::ElementsAre(1, 2));
  egress->set_fence(1, Clock::now());
  pass(1, [] { return packet(1, 3); });
  egress->set_fence(2, kNever);
  EXPECT_THAT(egress->take_lapsed(), testing::IsEmpty());
  EXPECT_THAT(finish(), testing::IsEmpty());
}

TEST_F(Egresses, DropWhatWaitedInALaneWhenTheEpochRose) {
  occupy_pool();
  pass(100, [] { return packet(1, 1); });
  egress->set_fence(2, kNever);
  EXPECT_FALSE(pass(1, [] { return packet(1, 2); })) << "it would overtake the lanes";
  release.count_down();
  EXPECT_THAT(finish(), testing::ElementsAre(testing::Pair(1, 2)));
}

TEST_F(Egresses, SayWhenTheyAreFullAndWhenNoLonger) {
  occupy_pool();
  uint16_t count = 0;
  while (!egress->full())
    pass(
        1, [&] { return packet(count++, 0, 60000); }, false);
  release.count_down();
  drained.get_future().wait();
  EXPECT_FALSE(egress->full());
  EXPECT_EQ(finish().size(), count);
}

}  // namespace
}  // namespace understudy::gateway
