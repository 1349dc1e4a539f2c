#include "replica/policy/headroom.h"

#include <algorithm>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {
namespace {

constexpr Duration kCaughtUp = 10ms;
// A copy that has just started is slow, and learns only gradually how far behind it is. One that
// has gained nothing after this long is given no help until the next attempt.
constexpr Duration kGrace = 20s;
constexpr Duration kAttemptInterval = 90s;
constexpr Duration kLeastGain = 100ms;
constexpr uint32_t kWorkPerRest = 3;
// As the lag nears its limit, clients need the time more than the backup does.
constexpr Duration kPressingLag = kLongestLag * 3 / 4;
constexpr uint32_t kPressingWorkPerRest = 15;

}  // namespace

uint32_t Headroom::work_per_rest(Duration own_lag, Duration slowest_backup_lag, Instant now) {
  const Duration gap = slowest_backup_lag - own_lag;
  if (gap <= (attempt_ ? kCaughtUp : kFarBehind)) {
    attempt_.reset();
    return 0;
  }
  if (!attempt_ || now >= attempt_->began + kAttemptInterval) attempt_ = {now};
  attempt_->widest_gap = std::max(attempt_->widest_gap, gap);
  if (now >= attempt_->began + kGrace && gap > attempt_->widest_gap - kLeastGain) return 0;
  return own_lag < kPressingLag ? kWorkPerRest : kPressingWorkPerRest;
}

}  // namespace understudy::replica
