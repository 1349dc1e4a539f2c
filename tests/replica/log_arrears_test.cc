#include "replica/policy/log_arrears.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

// A log that begins each write as the last ends.
class Log {
 public:
  explicit Log(Duration latency) : latency_(latency) {}

  // Returns for how long the volume was told of a write that had in truth ended.
  Duration write(int count, Duration each) {
    Duration held{};
    for (; count > 0; --count) {
      for (const Instant asked = now_; now_ < asked + each; now_ += 1ms) {
        if (arrears_.since(asked, latency_, now_) != asked) held += 1ms;
      }
    }
    return held;
  }

 private:
  LogArrears arrears_;
  Duration latency_;
  Instant now_ = Instant() + 1h;
};

TEST(LogArrears, AfterAStallTheLogHasTheDiskForAsLongAgain) {
  Log log(1ms);
  EXPECT_EQ(log.write(100, 1ms), 0ms);
  EXPECT_EQ(log.write(1, 80ms), 0ms);
  EXPECT_EQ(log.write(500, 1ms), 80ms);
}

TEST(LogArrears, ALongStallDoesNotStopTheVolumeForLong) {
  Log log(1ms);
  log.write(1, 5s);
  EXPECT_EQ(log.write(1000, 1ms), LogArrears::kLongestHold);
}

TEST(LogArrears, NeitherAFullDiskNorADistantOneHasStalled) {
  EXPECT_EQ(Log(1ms).write(100, 25ms), 0ms);
  EXPECT_EQ(Log(50ms).write(100, 100ms), 0ms);
}

}  // namespace
}  // namespace understudy::replica
