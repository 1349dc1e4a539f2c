// How much backlog a follower's disk should be given at a time. What it has been sent cannot be
// taken back, so commits wait for all of that if they come to need it. The rest it could skip.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"

namespace understudy::log {

class Drain {
 public:
  // `oldest` is when the first unfinished write was asked for. `written` counts all bytes so far.
  void update(std::optional<Instant> oldest, uint64_t written, Instant now) {
    const std::optional<Instant> finished = std::exchange(oldest_, oldest);
    if (!finished || finished == oldest) return;
    if (now - *finished >= kSpan / 2) slow_at_ = now;
    // Even a slow disk may be quick over a small write.
    const bool was_slow = slow_at_ == now || (ration_ && now < slow_at_ + kLongestHiccup);
    if (was_slow && now < since_ + kLongestHiccup) return;
    const uint64_t bytes = written - std::exchange(written_, written);
    const Duration took = now - std::exchange(since_, now);
    ration_ = was_slow ? std::optional(bytes * (kSpan / 1ms) / (took / 1ms)) : std::nullopt;
  }

  // Nothing while the disk is known to be prompt.
  std::optional<uint64_t> ration() const { return ration_; }

 private:
  static constexpr Duration kSpan = 200ms;
  static constexpr Duration kLongestHiccup = 500ms;

  std::optional<Instant> oldest_;
  Instant since_;
  Instant slow_at_ = Instant::min();
  uint64_t written_ = 0;
  std::optional<uint64_t> ration_ = 0;
};

}  // namespace understudy::log
