// How much a slow follower may have on its way and unwritten. What it has been sent cannot be taken
// back, so commits wait for all of that if they come to need it. The rest it could skip.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/position.h"
#include "base/time.h"

namespace understudy::log {

class Drain {
 public:
  // It times one entry at a time. `unwritten` bytes lie between `durable` and `sent`.
  void update(Index durable, Index sent, uint64_t unwritten, Duration distance, Instant now) {
    if (timed_) {
      const Duration took = now - timed_->since - distance;
      const uint64_t limit =
          took > kLongest / 2 ? timed_->bytes * (kLongest / 1ms) / (took / 1ms) : UINT64_MAX;
      const bool is_written = durable >= timed_->index;
      // One quick answer may be for entries that it had already.
      limit_ = std::min(limit, is_written ? std::exchange(last_, limit) : limit_);
      if (is_written || sent < timed_->index) timed_.reset();
    }
    if (!timed_ && durable < sent) timed_ = {sent, unwritten, now};
  }

  uint64_t limit() const { return limit_; }

 private:
  static constexpr Duration kLongest = 150ms;

  struct Timed {
    Index index;
    uint64_t bytes;
    Instant since;
  };

  std::optional<Timed> timed_;
  uint64_t limit_ = 0;
  uint64_t last_ = 0;
};

}  // namespace understudy::log
