// How fast entries have lately come from a peer. Its path is at least that wide.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace understudy::log {

class Inflow {
 public:
  void add(int64_t entries, uint64_t bytes, Instant now) {
    present_.entries += std::max<int64_t>(entries, 1);
    present_.bytes += bytes;
    present_.length = now - began_;
    if (present_.length < kPeriod) return;
    last_ = std::exchange(present_, {});
    began_ = now;
  }

  // Between entries, so that a follower which gets them in batches misses its leader as soon.
  Duration usual_gap() const { return last_.length / last_.entries; }
  // Nothing if that would take longer than is measured.
  std::optional<Duration> time_for(uint64_t bytes) const {
    if (bytes >= last_.bytes || last_.length > 2 * kPeriod) return std::nullopt;
    return last_.length * bytes / last_.bytes;
  }

 private:
  static constexpr Duration kPeriod = 250ms;

  struct Period {
    Duration length = kPeriod;
    int64_t entries = 0;
    uint64_t bytes = 0;
  };

  Instant began_;
  Period present_;
  Period last_{.entries = 1};
};

}  // namespace understudy::log
