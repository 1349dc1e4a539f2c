#include "replica/policy/intake.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"

namespace understudy::replica {
namespace {

using Seconds = std::chrono::duration<double>;

// A disk is kept busy by one of the log's largest writes under way and another waiting, however
// long each takes. A fast one also needs enough to bridge the unevenness of the input.
const double kLeastBacklog = atof(getenv("X_FLOOR")) * kMiB;
constexpr Seconds kLeastWait = 20ms;
// A burst or a hiccup that is over sooner limits nobody.
constexpr Duration kStanding = 50ms;
// A change shows after two commits, of the window and of the input. Any haste would overshoot.
constexpr double kWaitsToCorrect = 3;
constexpr Duration kDoubling = 400ms;
constexpr int kDoublingsToEnd = 3;

// Of a laggard's own speed.
constexpr double kShareBesideALaggard = 0.85;
// Clients' own queues would take seconds at less. A laggard that is slower still is left behind.
constexpr double kLeastShareOfLoad = 2. / 3;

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
  for (const auto limit : {limit_for_commits(reading, now), limit_for_backups(reading, now)}) {
    if (limit) limit_ = std::min(static_cast<uint64_t>(*limit), limit_.value_or(UINT64_MAX));
  }
}

std::optional<double> Intake::limit_for_commits(const Reading& reading, Instant now) {
  commits_.update(reading.committed, 250ms, now);
  const double speed = commits_.get();
  const double enough = std::max(kLeastBacklog, speed * kLeastWait.count()) +
                        speed * Seconds(reading.latency * 3 / 2).count();
  const double fullness = static_cast<double>(reading.logged - reading.committed) / enough;
  long_since_ = fullness > 1 ? std::min(long_since_, now) : kNever;
  const bool stands = long_since_ <= now - kStanding - reading.latency;
  if (stands || (pressed_at_ && fullness > 0.5)) pressed_at_ = now;
  if (pressed_at_ && now >= *pressed_at_ + kDoublingsToEnd * kDoubling) pressed_at_.reset();
  if (!pressed_at_) return std::nullopt;
  return speed * std::max(1 + (1 - fullness) / kWaitsToCorrect, 0.) *
         std::exp2(Seconds(now - *pressed_at_) / kDoubling);
}

std::optional<double> Intake::limit_for_backups(const Reading& reading, Instant now) {
  load_.update(reading.committed, 1s, now);
  if (std::ranges::count(reading.needs_help, true) == 0) unaided_load_ = load_.get();
  std::optional<double> least;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    Speed& backup = backups_.at(slot);
    if (!reading.run.at(slot)) {
      backup = {};
      continue;
    }
    backup.update(*reading.run.at(slot), 1s, now);
    const double limit =
        std::max(kShareBesideALaggard * backup.get(), kLeastShareOfLoad * unaided_load_);
    if (!getenv("X_NOHELP") && reading.needs_help.at(slot) && limit < backup.get()) {
      least = std::min(limit, least.value_or(limit));
    }
  }
  return least;
}

}  // namespace understudy::replica
