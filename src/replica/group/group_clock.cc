#include "replica/group/group_clock.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// A longer gap between turns means that the group was down, and monotonic time skips it.
constexpr Duration kLongestStep = 250ms;
// Peers' readings arrive late, so within this much the machine's own is the better one.
constexpr Duration kAgreement = 1s;

}  // namespace

void GroupClock::advance(Times logged, Instant now) {
  const Duration step = std::min(now - last_turn_, kLongestStep);
  last_turn_ = now;
  times_.monotonic = std::max(times_.monotonic + step, logged.monotonic);
  // A time that is ahead keeps running, so that timeouts still expire, and loses a tenth.
  times_.real += step - step / 10;
  if (!real_is_own_) times_.real = logged.real;
}

Instant GroupClock::instant_of(Duration monotonic) const {
  return last_turn_ + std::min<Duration>(monotonic - times_.monotonic, 1h);
}

Times GroupClock::read(Duration own, std::vector<Duration> peers, bool server_starts) {
  std::vector<Duration> readings = std::move(peers);
  readings.push_back(own);
  // Of two clocks, believe the one nearer to the group's time.
  if (readings.size() == 2) readings.push_back(times_.real);
  std::sort(readings.begin(), readings.end());
  const Duration median = readings[readings.size() / 2];
  const Duration best = std::chrono::abs(own - median) < kAgreement ? own : median;
  if (server_starts) {
    times_.real = best;
  } else if (readings.size() > 1) {
    times_.real = std::max(times_.real, best);
  }
  real_is_own_ = true;
  ahead_ = times_.real - best;
  return times_;
}

}  // namespace understudy::replica
