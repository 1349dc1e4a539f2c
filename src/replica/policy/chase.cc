#include "replica/policy/chase.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {
namespace {

// The bounds on the gap shrink by one entry or moment for so many that the primary runs. A faster
// pace would overload a server that has a tenth of its time to spare.
constexpr int kRunPerGain = 32;
// A copy that has just been restored is slow to get going.
constexpr Duration kUnaided = 3s;
// So a backup that is stuck costs a busy server a twentieth of its time.
constexpr Duration kAided = 20s;
constexpr Duration kGivenUp = 70s;
constexpr double kUsualRest = 1. / kWorkPerRest;

// Among thousands, each further tenth of overload doubles the busiest clients' wait, which is five
// or so of their waits for a turn. See journal/resting-beside-a-crowd.md.
constexpr Duration kBearable = 100ms;

// Clients that ask again only when they are answered wait longer in proportion to a rest.
Duration wait_beside_usual_rest(Duration without) {
  return without + without / kWorkPerRest;
}

}  // namespace

void Chase::look(const Copy& own, const std::optional<Copy>& backup, Instant now) {
  using enum State;
  const Duration gap_before = std::exchange(gap_, backup ? backup->lag - own.lag : 0ns);
  const Index ran = own.executed - std::exchange(executed_, own.executed);
  if (gap_ <= replica::kInStep) {
    state_ = kInStep;
    least_wait_ = own.wait_for_turn;
    return;
  }
  least_wait_ = std::min(least_wait_, own.wait_for_turn);
  const auto left = static_cast<double>(own.executed - std::min(own.executed, backup->executed));
  const auto set_bounds = [&] {
    std::tie(entries_bound_, gap_then_, gained_at_) = std::tuple(left, gap_, now);
  };
  const auto begin = [&](State state, Duration patience) {
    std::tie(state_, patience_) = std::pair(state, patience);
    std::tie(state_began_, worked_then_) = std::pair(now, own.worked);
    if (state == kGaining) least_wait_ = own.wait_for_turn;
    set_bounds();
  };
  entries_bound_ -= static_cast<double>(ran) / kRunPerGain;
  const Duration waited = now - gained_at_;
  // Over a shorter time, the noise of the two measures could take turns at feigning a gain.
  const bool gains =
      left < entries_bound_ || (waited >= kUnaided && gap_ < gap_then_ - waited / kRunPerGain);
  // A server that is overloaded anyway must still get its backups back.
  const bool needs_more = state_ == kInStep || (!gains && waited >= kUnaided);
  const Duration bearable =
      std::max(kBearable, needs_more ? wait_beside_usual_rest(least_wait_) : 0ns);
  clients_queue_ = own.wait_for_turn > bearable;
  help_ = kUsualRest * bearable / std::clamp(own.wait_for_turn, bearable, 4 * bearable);
  switch (state_) {
    case kInStep:
      // The lag of a cut passes, so it is no sign of a slow machine.
      if (gap_ >= kReadyLag ||
          (backup->is_cutting && gap_before <= kFarBehind && gap_ > kFarBehind))
        begin(kGaining, kUnaided + std::min(gap_, kAided));
      return;
    case kGaining: {
      if (backup->is_cutting) return begin(kGaining, patience_);
      if (gains) return set_bounds();
      const Duration chased = now - state_began_;
      const bool never_idles =
          waited >= kReadyLag && own.worked - worked_then_ > chased - chased / kRunPerGain;
      if (waited >= patience_ || never_idles) begin(kHelped, kAided);
      return;
    }
    case kHelped:
      if (gains) return set_bounds();
      if (waited >= patience_) begin(kTooSlow, kGivenUp);
      return;
    case kTooSlow:
      if (waited >= patience_) begin(kGaining, kUnaided);
  }
}

// A successor must first run what it lags by. So the server may rest for three quarters of the
// time to keep its best backup ready, but it causes no pause now to spare its clients one later.
double Chase::rest(bool is_best) const {
  if (state_ != State::kInStep) return state_ == State::kHelped ? help_ : 0;
  if (gap_ <= kFarBehind) return 0;
  if (clients_queue_ || !is_best) return help_;
  return std::max(kUsualRest, 3. * (gap_ - kFarBehind) / (kReadyLag - kFarBehind));
}

}  // namespace understudy::replica
