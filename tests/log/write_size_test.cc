#include "log/disk/write_size.h"

#include <gtest/gtest.h>

namespace understudy::log {
namespace {

// Returns the bytes a microsecond that an endless backlog is written at.
uint64_t write_backlog(WriteSize& size, Duration latency, Duration per_byte) {
  uint64_t bytes = 0;
  Duration time{};
  for (int i = 0; i < 200; ++i) {
    const uint64_t count = size.target();
    const Duration took = latency + per_byte * static_cast<int64_t>(count);
    size.wrote(count, took);
    bytes += count;
    time += took;
  }
  return bytes / (time / 1us);
}

TEST(WriteSize, ADiskThatIsSlowToAnswerStillCarriesTheHotLoad) {
  WriteSize size;
  EXPECT_GT(write_backlog(size, 30ms, 1ns), 156);
}

TEST(WriteSize, ANarrowDiskGetsShortWritesEvenAfterStalls) {
  WriteSize size;
  size.wrote(4096, 400ms);
  EXPECT_EQ(size.target(), WriteSize::kUsual);
  size.wrote(4096, 400ms);
  write_backlog(size, 0ms, 16ns);
  EXPECT_LE(size.target(), WriteSize::kUsual);
  EXPECT_LT(size.latency(), 5ms);
}

}  // namespace
}  // namespace understudy::log
