#include "replica/policy/intake.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"

namespace understudy::replica {
namespace {

using Seconds = std::chrono::duration<double>;

// Enough to keep a disk busy though the input is uneven.
constexpr double kLeastBacklog = 1.0 * kMiB;
constexpr Seconds kLeastWait = 20ms;
// A burst or a hiccup that is over sooner limits nobody.
constexpr Duration kStanding = 50ms;
// A change shows after two commits, of the window and of the input. Any haste would overshoot.
constexpr double kWaitsToCorrect = 3;
// Those whose windows shut first must not stand still until all the others' have.
constexpr double kLeastShareOfSpeed = 0.5;
constexpr Duration kDoubling = 400ms;
constexpr int kDoublingsToEnd = 3;
// A log that commits less may only have been given little, or its link may be gathering speed.
constexpr double kLeastLimit = 32.0 * kMiB;

}  // namespace

void Intake::Speed::update(uint64_t count, Duration span, Instant now) {
  const Seconds elapsed = now - std::exchange(updated_at_, now).value_or(now);
  const uint64_t before = std::exchange(count_, count);
  const double kept = std::exp(-elapsed / span);
  time_ = time_ * kept + elapsed.count();
  grown_ = time_ > 0 ? grown_ * kept + static_cast<double>(count - std::min(before, count)) : 0;
}

void Intake::look(const Reading& reading, Instant now) {
  limit_.reset();
  commits_.update(reading.committed, 250ms, now);
  const double speed = commits_.get();
  const double on_its_way = speed * Seconds(reading.latency).count();
  const double enough = std::max(kLeastBacklog, speed * kLeastWait.count()) + on_its_way / 2;
  const double fullness =
      (static_cast<double>(reading.logged - reading.committed) - on_its_way) / enough;
  long_since_ = fullness > 1 ? std::min(long_since_, now) : kNever;
  const bool stands = long_since_ <= now - kStanding - reading.latency;
  if (stands || (pressed_at_ && fullness > 0.5)) pressed_at_ = now;
  if (pressed_at_ && now >= *pressed_at_ + kDoublingsToEnd * kDoubling) pressed_at_.reset();
  if (!pressed_at_) return;
  const double share = std::max(1 + (1 - fullness) / kWaitsToCorrect, kLeastShareOfSpeed);
  limit_ = static_cast<uint64_t>(std::max(speed * share, kLeastLimit) *
                                 std::exp2(Seconds(now - *pressed_at_) / kDoubling));
}

}  // namespace understudy::replica
