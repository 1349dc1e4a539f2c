#include "replica/policy/chase.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {
namespace {

// The bound on the gap shrinks by one entry for so many that the primary runs. A faster pace would
// overload a server that has a tenth of its time to spare.
constexpr int kEntriesPerGain = 32;
// A copy that has just been restored is slow to get going.
constexpr Duration kUnaided = 3s;
// So a backup that is stuck costs a busy server a twentieth of its time.
constexpr Duration kAided = 20s;
constexpr Duration kGivenUp = 70s;

}  // namespace

void Chase::look(const Copy& own, const std::optional<Copy>& backup, Instant now) {
  using enum State;
  const Duration gap_before = std::exchange(gap_, backup ? backup->lag - own.lag : 0ns);
  const Index ran = own.executed - std::exchange(executed_, own.executed);
  if (gap_ <= replica::kInStep) {
    state_ = kInStep;
    return;
  }
  const auto left = static_cast<double>(own.executed - std::min(own.executed, backup->executed));
  const auto begin = [&](State state, Duration patience) {
    std::tie(state_, patience_) = std::pair(state, patience);
    std::tie(bound_, since_, worked_then_) = std::tuple(left, now, own.worked);
  };
  bound_ -= static_cast<double>(ran) / kEntriesPerGain;
  const Duration waited = now - since_;
  switch (state_) {
    case kInStep:
      // The lag of a cut passes, so it is no sign of a slow machine.
      if (gap_ >= kReadyLag ||
          (backup->is_cutting && gap_before <= kFarBehind && gap_ > kFarBehind))
        begin(kGaining, kUnaided + std::min(gap_, kAided));
      return;
    case kGaining: {
      if (left < bound_ || backup->is_cutting) return begin(kGaining, patience_);
      const bool never_idles =
          waited >= kReadyLag && own.worked - worked_then_ > waited - waited / kEntriesPerGain;
      if (waited >= patience_ || never_idles) begin(kHelped, kAided);
      return;
    }
    case kHelped:
      if (left < bound_) return begin(kHelped, kAided);
      if (waited >= patience_) begin(kTooSlow, kGivenUp);
      return;
    case kTooSlow:
      if (waited >= patience_) begin(kGaining, kUnaided);
  }
}

// A successor must first run what it lags by. So the server may rest for three quarters of the
// time to keep its best backup ready.
double Chase::rest(bool is_best) const {
  constexpr double kUsual = 1. / kWorkPerRest;
  if (state_ != State::kInStep) return state_ == State::kHelped ? kUsual : 0;
  if (gap_ <= kFarBehind) return 0;
  return std::max(kUsual, is_best ? 3. * (gap_ - kFarBehind) / (kReadyLag - kFarBehind) : 0);
}

}  // namespace understudy::replica
