#include "volume/read_through.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace understudy::volume {
namespace {

// Follows what has been asked of the disk, and not yet waited for.
struct WatchedFile : DiskFile {
  void start_reading(uint64_t offset, uint64_t length) override {
    EXPECT_GE(offset / kBlockSize, asked.empty() ? 0 : asked.back() + 1);
    for (uint64_t at = offset; at < offset + length; at += kBlockSize) {
      asked.push_back(at / kBlockSize);
    }
    most_in_flight = std::max(most_in_flight, asked.size() - awaited);
  }
  size_t read(MutableBytes into, uint64_t offset) override {
    if (is_bad) throw SystemError(EIO, "cannot read");
    awaited = std::ranges::upper_bound(asked, offset / kBlockSize) - asked.begin();
    return into.size();
  }

  Cached read_cached(MutableBytes, uint64_t) override { return Cached::kUnknown; }
  void write(ByteView, uint64_t) override {}
  void write_back(uint64_t, uint64_t) override {}
  void sync() override {}
  void sync(uint64_t, uint64_t) override {}
  void drop_cache() override {}
  uint64_t size() override { return 0; }
  uint64_t allocated() override { return 0; }
  bool is_hole(uint64_t, uint64_t) override { return false; }
  bool punch_hole(uint64_t, uint64_t) override { return false; }

  std::vector<uint64_t> asked;
  size_t awaited = 0;
  size_t most_in_flight = 0;
  bool is_bad = false;
};

const Bitmap::Runs kUsed{3, 5000, 20'000, 7, 1000, 3000};

TEST(ReadThrough, AsksForEachBlockInOrderAndKeepsTheDisksQueueShort) {
  WatchedFile file;
  const Bitmap used(kUsed);
  read_through(file, used, kGiB, {});
  EXPECT_EQ(file.asked.size(), used.count());
  EXPECT_TRUE(std::ranges::all_of(file.asked, [&](uint64_t block) { return used.test(block); }));
  EXPECT_GE(file.most_in_flight * kBlockSize, kMiB);
  EXPECT_LE(file.most_in_flight * kBlockSize, 3 * kMiB);
}

TEST(ReadThrough, EndsWhereMemoryDoes) {
  WatchedFile file;
  read_through(file, Bitmap(kUsed), 4 * kMiB, {});
  EXPECT_EQ(file.asked.size(), 4 * kMiB / kBlockSize - 3);
}

TEST(ReadThrough, EndsAtABadSectorAndWhenItIsToldTo) {
  WatchedFile file;
  std::stop_source stop;
  stop.request_stop();
  read_through(file, Bitmap(kUsed), kGiB, stop.get_token());
  EXPECT_TRUE(file.asked.empty());
  file.is_bad = true;
  read_through(file, Bitmap(kUsed), kGiB, {});
  EXPECT_EQ(file.asked.size(), file.most_in_flight);
}

}  // namespace
}  // namespace understudy::volume
