#include "runtime/channel/channel.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <random>
#include <thread>

#include "base/codec.h"
#include "runtime/channel/entry.h"
#include "runtime/driver/launcher.h"

namespace understudy::runtime {
namespace {

using testing::HasSubstr;

// Mostly small, and now and then of several megabytes.
Bytes payload_of(Index index) {
  std::mt19937_64 random(index);
  Bytes bytes(random() % (index % 200 == 0 ? 6 * kMiB : 20'000));
  for (size_t i = 0; i < bytes.size(); i += 61) bytes[i] = static_cast<uint8_t>(random());
  return bytes;
}

bool bell_rings(const ReplicaEnd& replica, int milliseconds) {
  pollfd bell{replica.bell_fd(), POLLIN, 0};
  const bool rings = poll(&bell, 1, milliseconds) == 1;
  eventfd_t count = 0;
  eventfd_read(replica.bell_fd(), &count);
  return rings;
}

Outcome await(ReplicaEnd& replica) {
  for (;;) {
    if (std::optional<Outcome> outcome = replica.receive()) return *outcome;
    if (replica.may_sleep() && !bell_rings(replica, 30'000)) throw Error("a wake-up was lost");
  }
}

// Both ends are in this process, and so have the same pool.
class Channel : public testing::Test {
 protected:
  ReplicaEnd replica{Fd(dup(process_pool().fd()))};
  RuntimeEnd runtime{replica.memory_fd(), replica.bell_fd(), Fd(dup(process_pool().fd()))};
};

TEST_F(Channel, CarriesMessagesOfAnySizeInOrderAndLosesNoWakeUp) {
  constexpr Index kCount = 3000;
  const std::jthread echo([&] {
    for (Index i = 1; i <= kCount; ++i) {
      const auto run = std::get<runtime::Run>(runtime.receive());
      runtime.send(Ran{.digest = {run.index}, .actions = {run.payload}});
    }
  });

  std::mt19937 random(1);
  for (Index sent = 0, received = 0; received < kCount;) {
    const Index burst = random() % 50 == 0 ? 400 : 1;
    for (const Index end = std::min(sent + burst, kCount); sent < end;) {
      ++sent;
      replica.send(runtime::Run{sent, SharedBytes(payload_of(sent))});
    }
    while (received < sent) {
      const Ran ran = std::get<Ran>(await(replica));
      ASSERT_EQ(ran.digest.index, ++received);
      ASSERT_TRUE(copy_of(ran.actions.encoded) == payload_of(received));
    }
  }
}

TEST_F(Channel, LendsLargeBytesUntilTheLastReferenceIsGone) {
  Buffer buffer(kMiB);
  buffer.fill(kMiB);
  auto owner = std::make_shared<SharedBytes>(buffer.share());
  runtime.send(Ran{.actions = {.outputs = {SharedBytes(owner, *owner)}}});
  SharedBytes borrowed = std::get<Ran>(await(replica)).actions.outputs.at(0);
  for (const uint8_t mark : {1, 2}) {
    buffer.data()[5] = mark;
    EXPECT_EQ(borrowed.data()[5], mark);
  }
  runtime.send(Ran{});
  EXPECT_EQ(owner.use_count(), 2);
  std::jthread([&] { borrowed = {}; }).join();
  runtime.send(Ran{});
  EXPECT_EQ(owner.use_count(), 1);
}

TEST(BorrowedBytes, OutliveTheChannel) {
  SharedBytes borrowed;
  Buffer buffer(kMiB);
  buffer.append(Bytes(kMiB, 7));
  {
    ReplicaEnd replica{Fd(dup(process_pool().fd()))};
    RuntimeEnd runtime{replica.memory_fd(), replica.bell_fd(), Fd(dup(process_pool().fd()))};
    runtime.send(Ran{.actions = {buffer.share()}});
    borrowed = std::get<Ran>(await(replica)).actions.encoded;
  }
  EXPECT_EQ(std::ranges::count(borrowed, 7), kMiB);
}

TEST(Entry, IsBuiltAroundItsEventsUnlessItsControlsAreLong) {
  for (const size_t size : {0, 100, 100'000}) {
    for (size_t answer = 0; answer < 100; ++answer) {
      Buffer buffer(64 + size);
      buffer.append(Bytes(64 + size, 7));
      const MutableBytes whole(buffer.data(), buffer.size());
      const SharedBytes payload = encode_entry({1h, 2h, {HostAnswer{1, Bytes(answer)}}},
                                               {buffer.share(whole.subspan(64)), whole.first(64)});
      const auto entry = decode<Entry>(payload);
      EXPECT_EQ(entry.monotonic_time, 2h);
      EXPECT_EQ(std::get<HostAnswer>(entry.controls.at(0)).answer.size(), answer);
      EXPECT_EQ(copy_of(entry.network), Bytes(size, 7));
      if (answer > 30) continue;
      EXPECT_EQ(payload.end(), buffer.data() + buffer.size());
      EXPECT_EQ(payload.data() == buffer.data(), size == 100'000);
    }
  }
}

TEST_F(Channel, RingsOnlyForAReplicaThatSleeps) {
  runtime.send(CheckpointCommitted{1});
  EXPECT_FALSE(bell_rings(replica, 0));
  EXPECT_FALSE(replica.may_sleep());
  EXPECT_TRUE(replica.receive());
  EXPECT_TRUE(replica.may_sleep());
  runtime.send(CheckpointCommitted{2});
  EXPECT_TRUE(bell_rings(replica, 0));
}

TEST_F(Channel, KeepsTheFirstFailure) {
  EXPECT_FALSE(replica.last_words());
  runtime.leave_last_words({Failed::Cause::kDisk, std::string(10'000, 'x')});
  runtime.leave_last_words({Failed::Cause::kKilled, "later"});
  EXPECT_EQ(replica.last_words()->cause, Failed::Cause::kDisk);
  EXPECT_THAT(replica.last_words()->message, testing::StartsWith("xxx"));
}

TEST(Queue, RefusesToReadOutsideThePool) {
  const Buffer makes_the_pool_grow(1);
  PeerPool pool(Fd(dup(process_pool().fd())));
  for (const uint64_t offset : {BufferPool::kSize / 2, UINT64_MAX - 3}) {
    Queue queue{.records_written = 1, .first_segment = offset};
    EXPECT_THROW(QueueReader(queue, pool).read(), DecodeError);
  }
}

TEST(Vitals, OfferEachAbandonInTurn) {
  Vitals vitals;
  vitals.announce_abandon(20);
  vitals.announce_abandon(10);
  EXPECT_EQ(vitals.abandon_after, 10);
  vitals.calls = 10;
  vitals.drop_past_abandons();
  EXPECT_EQ(vitals.abandon_after, 20);
  vitals.calls = 20;
  vitals.drop_past_abandons();
  EXPECT_EQ(vitals.abandon_after, kNoAbandon);
}

Failed await_failure(EventLoop& loop, Launcher& launcher) {
  for (;; loop.wait(launcher.may_sleep() ? kNever : Clock::now())) {
    if (std::optional<Outcome> outcome = launcher.receive()) return std::get<Failed>(*outcome);
  }
}

TEST(Launcher, ReportsAnExitOnce) {
  EventLoop loop;
  Launcher launcher(loop, "state", Program("/bin/false"));
  const Failed failure = await_failure(loop, launcher);
  EXPECT_THAT(failure.message, HasSubstr("exited with status 1"));
  EXPECT_FALSE(failure.is_death());
  EXPECT_FALSE(launcher.receive());
  EXPECT_TRUE(launcher.may_sleep());
}

TEST(Launcher, SharesNoPageCopyOnWrite) {
  constexpr long kPages = 2000;
  const auto faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  const std::vector<Bytes> pages(kPages, Bytes(4 * kKiB, 1));
  std::vector<Bytes> written = pages;
  EventLoop loop;
  const Launcher launcher(loop, "state", Program("/bin/false"));
  const long before = faults();
  for (Bytes& page : written) ++page.front();
  EXPECT_LT(faults() - before, kPages / 10);
  EXPECT_NE(written, pages);
}

TEST(Launcher, NamesAMissingProgram) {
  EventLoop loop;
  EXPECT_THAT([&] { Launcher(loop, "state", Program("/no/such/runtime")); },
              testing::ThrowsMessage<Error>(HasSubstr("/no/such/runtime")));
}

// The shell takes the state folder for its script.
TEST(Launcher, LeavesNoProcessBehind) {
  const Path script = Path(testing::TempDir()) / fmt::format("launcher-{}.sh", getpid());
  replace_file(script, bytes_of("/bin/sleep 1000 &\nkill -KILL $$\n"));
  EventLoop loop;
  {
    Launcher launcher(loop, script, Program("/bin/sh"));
    EXPECT_THAT(await_failure(loop, launcher).message, HasSubstr("signal 9"));
    // The destructor returns only once the sleeper has gone too.
  }
  remove(script);
}

}  // namespace
}  // namespace understudy::runtime
