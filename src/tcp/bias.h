// How far the estimates for one queue's turns have lately been out. Each connection's price is
// learned from its own turns, so a crowd that changes its ways would be mispriced for a whole
// rotation. Its first few members show that for the rest.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::tcp {

class Bias {
 public:
  Duration correct(Duration estimate) const { return estimate * ratio_ / kOne; }

  void add(Duration estimate, Duration took) {
    estimated_ += estimate;
    took_ += std::min(took, kLongestBelieved);
  }

  // Once for each round, after its times have been added.
  void settle(Duration length) {
    const Duration prior = length / 4 + 1ns;
    ratio_ = std::clamp(kOne * (took_ + prior) / (estimated_ + prior), kOne / kMost, kOne * kMost);
    estimated_ -= estimated_ / kRoundsRemembered;
    took_ -= took_ / kRoundsRemembered;
  }

  void fields(auto& archive) { archive(estimated_, took_, ratio_); }

 private:
  static constexpr int64_t kOne = 1024;
  // If prices are suddenly right again, the next rounds are so many times too long.
  static constexpr int64_t kMost = 16;
  static constexpr int kRoundsRemembered = 16;
  // A longer turn may be a stall of the machine.
  static constexpr Duration kLongestBelieved = 8ms;

  Duration estimated_{};
  Duration took_{};
  int64_t ratio_ = kOne;
};

}  // namespace understudy::tcp
