// How long a wait may well get on this machine, with nothing broken.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.h"

namespace understudy::replica {

struct Held {
  Duration wait{};
  Instant until;

  Duration at(Instant now) const { return now < until ? wait : 0ns; }
};

class StallMeter {
 public:
  void sample(Duration wait, Instant now) {
    if (wait >= peak_.at(now)) peak_ = {wait, now + 700ms};
    const Duration ended = wait < last_ ? last_ : 0ns;
    last_ = wait;
    Held& least = *std::ranges::min_element(longest_, {}, [&](Held each) { return each.at(now); });
    if (ended > least.at(now)) least = {ended, now + 30s};
  }

  Duration latest(Instant now) const { return peak_.at(now); }
  // Only a crowd makes stalls this frequent. Of several faults in a row, none counts.
  Duration recurring(Instant now) const {
    return std::ranges::min(longest_, {}, [&](Held each) { return each.at(now); }).at(now);
  }

 private:
  Held peak_;
  Duration last_{};
  std::array<Held, 6> longest_;
};

}  // namespace understudy::replica
