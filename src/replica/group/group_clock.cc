#include "replica/group/group_clock.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// Peers' readings arrive late, so within this much the machine's own is the better one.
constexpr Duration kAgreement = 1s;

}  // namespace

void AgreedTime::compare(Duration own, std::vector<Duration> peers, Instant now) {
  std::vector<Duration> readings = std::move(peers);
  readings.push_back(own);
  std::ranges::sort(readings);
  if (readings.size() == 2 && readings[1] - readings[0] < kAgreement) {
    offset_ = std::clamp(at(now).value_or(own), readings[0], readings[1]) - now.time_since_epoch();
  }
  // Readings that have waited in a socket through a freeze are early, but soon replaced.
  const bool goes_back = readings.size() == 3 && offset_ && readings[1] < *at(now) - kLongestStep;
  going_back_since_ = goes_back ? std::min(going_back_since_, now) : kNever;
  if (goes_back && now - going_back_since_ < kAgreement) return;
  if (readings.size() == 3) offset_ = readings[1] - now.time_since_epoch();
}

std::optional<Duration> AgreedTime::at(Instant now) const {
  return offset_ ? std::optional(*offset_ + now.time_since_epoch()) : std::nullopt;
}

void GroupClock::advance(Times logged, Instant now, bool serving, const Rest& rest) {
  const Duration step = std::min(now - last_turn_, kLongestStep + rest.excuse(last_turn_));
  last_turn_ = now;
  times_.monotonic = std::max(times_.monotonic + (serving ? step : 0ns), logged.monotonic);
  // A time that is ahead keeps running, so that timeouts still expire, and loses a tenth.
  times_.real += step - step / 10;
  if (!real_is_own_) times_.real = logged.real;
}

Instant GroupClock::instant_of(Duration monotonic) const {
  return last_turn_ + std::min<Duration>(monotonic - times_.monotonic, 1h);
}

Times GroupClock::read(Duration own, std::vector<Duration> peers, bool server_starts,
                       std::optional<Duration> agreed) {
  std::vector<Duration> readings = std::move(peers);
  readings.push_back(own);
  std::ranges::sort(readings);
  // Of two clocks, believe the one nearer to what was last agreed, or else logged.
  const auto error_of = [expected = agreed.value_or(times_.real)](Duration reading) {
    return std::chrono::abs(reading - expected);
  };
  const Duration believed = readings.size() == 2 ? std::ranges::min(readings, {}, error_of)
                                                 : readings[readings.size() / 2];
  const Duration best = std::chrono::abs(own - believed) < kAgreement ? own : believed;
  if (server_starts) {
    times_.real = best;
  } else {
    if (readings.size() > 1) times_.real = std::max(times_.real, best);
    // The steady clock seconds the own one, when the peers' readings are old or missing.
    if (agreed) times_.real = std::max(times_.real, std::min(own, *agreed));
  }
  real_is_own_ = true;
  ahead_ = times_.real - best;
  return times_;
}

}  // namespace understudy::replica
