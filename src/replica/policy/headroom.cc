#include "replica/policy/headroom.h"

#include <algorithm>
#include <utility>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {
namespace {

constexpr Duration kCaughtUp = 10ms;
constexpr Duration kUnaided = 3s;
constexpr Duration kLongestUnaided = 12s;
constexpr Duration kSaturation = 500ms;
constexpr Duration kAided = 20s;
constexpr Duration kGivenUp = 70s;
// Of a trial's time, or of its entries.
constexpr int kLeastShareGained = 32;

}  // namespace

void Headroom::look(Copy own, std::optional<Copy> backup, Instant now) {
  const Duration gap = backup ? backup->lag - own.lag : 0ns;
  const Duration due = (now - std::exchange(looked_at_, now)) / kLeastShareGained;
  const bool is_excused = backup && backup->is_cutting && gap - excused_ <= kFarBehind;
  excused_ = std::max<Duration>(is_excused ? gap : std::min(gap, excused_ - due), 0ns);
  if (gap <= (trial_ ? kCaughtUp : kFarBehind)) {
    if (is_wanted_) needs_help_until_ = now + kAided;
    trial_.reset();
    is_wanted_ = is_too_slow_ = false;
    return;
  }
  const Index entries = own.executed - std::min(own.executed, backup->executed);
  // A copy that has taken long to restore is also slow to get going.
  Duration length = trial_ ? kUnaided : std::clamp(2 * gap, kUnaided, kLongestUnaided);
  if (!trial_ || (backup->is_cutting && !is_wanted_ && !is_too_slow_)) {
    is_wanted_ = now < needs_help_until_;
  } else if (now < trial_->began + trial_->length) {
    // A server that is never idle is overloaded already, and nothing can gain on it.
    const Duration passed = now - trial_->began;
    const bool is_saturated =
        passed >= kSaturation && own.worked - trial_->worked > passed - passed / kLeastShareGained;
    if (is_wanted_ || is_too_slow_ || !is_saturated) return;
    is_wanted_ = true;
  } else {
    // A restored copy cannot tell how old its backlog is, so its lag grows until it has run all
    // that.
    const bool gains =
        gap <= trial_->gap - trial_->length / kLeastShareGained ||
        entries + (own.executed - trial_->began_at) / kLeastShareGained < trial_->entries;
    if (is_wanted_ || gains) is_too_slow_ = !gains;
    if (is_wanted_ && !gains) length = kGivenUp;
    is_wanted_ = is_wanted_ == gains;
  }
  trial_ = {now, is_wanted_ ? kAided : length, own.executed, gap, entries, own.worked};
}

}  // namespace understudy::replica
