#include "replica/policy/headroom.h"

#include <algorithm>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {
namespace {

constexpr Duration kCaughtUp = 10ms;
// A copy that has just started is slow. One that has gained nothing after this long is given no
// help until the next attempt.
constexpr Duration kGrace = 20s;
constexpr Duration kAttemptInterval = 90s;
constexpr Duration kLeastGain = 100ms;
// Of the entries since the attempt began. A backup's reports are late by fewer.
constexpr Index kLeastShareGained = 64;

}  // namespace

void Headroom::look(Copy own, std::optional<Copy> backup, Instant now) {
  const Duration gap = backup ? backup->lag - own.lag : 0ns;
  if (gap <= (attempt_ ? kCaughtUp : kFarBehind)) {
    *this = {};
    return;
  }
  if (!attempt_ || now >= attempt_->began + kAttemptInterval) attempt_ = {now, own.executed};
  const Index entries = own.executed - std::min(own.executed, backup->executed);
  attempt_->widest_gap = std::max(attempt_->widest_gap, gap);
  attempt_->most_entries = std::max(attempt_->most_entries, entries);
  // A restored copy cannot tell how old its backlog is, so its lag grows until it has run all that.
  const bool gains =
      gap <= attempt_->widest_gap - kLeastGain ||
      entries + (own.executed - attempt_->began_at) / kLeastShareGained < attempt_->most_entries;
  const bool has_grace = now < attempt_->began + kGrace;
  if (!has_grace) is_too_slow_ = !gains;
  is_wanted_ = has_grace || gains;
}

}  // namespace understudy::replica
