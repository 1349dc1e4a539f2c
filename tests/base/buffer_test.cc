#include "base/buffer.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <random>
#include <thread>

namespace understudy {
namespace {

size_t resident_bytes(const BufferPool& pool) {
  struct stat status {};
  fstat(pool.fd(), &status);
  return status.st_blocks * 512;
}

TEST(Buffer, IsWholeAlignedBlocksAndLittleMore) {
  for (size_t size = 1; size < 64 * kMiB; size += 1 + size / 7) {
    const Buffer buffer(size);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % Buffer::kBlockSize, 0);
    EXPECT_EQ(buffer.capacity() % Buffer::kBlockSize, 0);
    EXPECT_GE(buffer.capacity(), size);
    EXPECT_LT(buffer.capacity(), size + size / 4 + Buffer::kBlockSize);
  }
}

TEST(Buffer, SharesAPrefixThatOutlivesIt) {
  Buffer buffer(10);
  buffer.append(bytes_of("one"));
  const SharedBytes prefix = buffer.share();
  buffer.append(bytes_of("two"));
  EXPECT_EQ(text_of(buffer.share()), "onetwo");
  buffer = Buffer();
  Buffer other(10);
  other.append(bytes_of("three"));
  EXPECT_EQ(text_of(prefix), "one");
  EXPECT_TRUE(process_pool().offset_of(prefix));
  EXPECT_FALSE(process_pool().offset_of(bytes_of("elsewhere")));
}

TEST(Buffer, ThreadsNeverGetTheSameMemory) {
  const auto work = [](uint8_t mark) {
    std::minstd_rand random(mark);
    std::array<Bytes, 8> expected;
    std::array<SharedBytes, 8> held;
    for (int step = 0; step < 2000; ++step) {
      const size_t slot = random() % held.size();
      ASSERT_EQ(text_of(held[slot]), text_of(expected[slot]));
      expected[slot] = Bytes(1 + random() % (step % 40 == 0 ? 3 * kMiB : 20000), mark);
      Buffer buffer(expected[slot].size());
      buffer.append(expected[slot]);
      held[slot] = buffer.share();
      if (mark != 1 || step % 50 != 0) continue;
      process_pool().make_huge_pages_until(Clock::now() + 100us);
      process_pool().sweep();
    }
  };
  const std::array threads{std::jthread(work, 1), std::jthread(work, 2), std::jthread(work, 3)};
}

TEST(BufferPool, KeepsWhatIsInSteadyUseAndReturnsABurst) {
  BufferPool pool;
  std::vector<MutableBytes> burst(8);
  for (MutableBytes& run : burst) std::ranges::fill(run = pool.take(2 * kMiB), 1);
  for (const MutableBytes run : burst) pool.give_back(run);
  for (int round = 0; round < 3; ++round) {
    pool.sweep();
    EXPECT_EQ(resident_bytes(pool), round == 0 ? 16 * kMiB : 2 * kMiB);
    const MutableBytes run = pool.take(2 * kMiB);
    EXPECT_EQ(run.data(), burst.back().data());
    pool.give_back(run);
  }
}

TEST(BufferPool, ReusesTheAddressesOfABurstForOtherSizesAndEndsEmpty) {
  BufferPool pool;
  for (size_t size = 4 * kKiB; size < 8 * kMiB; size *= 3) {
    std::vector<MutableBytes> burst(16 * kMiB / size);
    for (MutableBytes& run : burst) {
      (run = pool.take(size)).back() = 1;
      ASSERT_LT(pool.offset_of(run).value(), 24 * kMiB);
    }
    pool.make_huge_pages_until(Clock::now() + 2ms);
    for (const MutableBytes run : burst) pool.give_back(run);
    pool.sweep();
    pool.sweep();
    EXPECT_EQ(resident_bytes(pool), 0);
  }
}

TEST(BufferPool, ACrowdLeavesItsSmallPagesAndStaysInOneExtent) {
  BufferPool pool;
  pool.take(4 * kKiB);
  pool.give_back(pool.take(32 * kKiB));
  pool.set_sharers(kMostSharersForJoining + 1);
  for (int round = 0; round < 3; ++round) {
    pool.sweep();
    EXPECT_EQ(pool.offset_of(pool.take(32 * kKiB)).value() / (2 * kMiB), 1);
  }
}

TEST(BufferPool, StaysWithinALimitOnTheSizeOfFiles) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit low{5 * kMiB, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &low), 0);
  BufferPool pool;
  setrlimit(RLIMIT_FSIZE, &before);
  pool.take(4 * kMiB).back() = 1;
  EXPECT_THROW(pool.take(1), Error);
}

}  // namespace
}  // namespace understudy
