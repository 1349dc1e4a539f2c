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
    const Duration ended = std::exchange(last_, wait);
    if (wait >= ended) return;
    Held& least = *std::ranges::min_element(longest_, {}, [&](Held each) { return each.at(now); });
    if (ended > least.at(now)) least = {ended, now + 30s};
  }

  Duration latest(Instant now) const { return peak_.at(now); }
  // The sixth longest of half a minute: a crowd makes that many, and faults do not.
  Duration recurring(Instant now) const {
    auto sorted = longest_;
    std::ranges::sort(sorted, {}, [&](Held each) { return each.at(now); });
    return sorted[sorted.size() / 2].at(now);
  }

 private:
  Held peak_;
  Duration last_{};
  std::array<Held, 12> longest_;
};

}  // namespace understudy::replica
