#include "log/protocol/pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"

namespace understudy::log {
namespace {

constexpr Duration kTolerableDelay = 10ms;
constexpr Duration kStall = 150ms;

// However long clients wait, the laggard gains on the log by this share of it and this rate.
constexpr double kLeastGain = 0.25;
constexpr double kLeastRate = 2.0 * kMiB;
constexpr double kFirstRate = 16.0 * kMiB;
constexpr double kMostCredit = 1.0 * kMiB;
// Credit that a slow disk left unused is good for so long, or the least gain would not be had.
constexpr Duration kCreditLasts = 100ms;
constexpr Duration kDoubling = 150ms;
constexpr Duration kHalving = 20ms;
constexpr Duration kStep = 2ms;

}  // namespace

void Promptness::update(Index acknowledged, Index last, bool undisturbed, Instant now) {
  if (std::exchange(acknowledged_, acknowledged) < acknowledged || !timed_) progressed_at_ = now;
  if (timed_ && acknowledged >= *timed_) {
    if (undisturbed) usual_ += (std::min(now - timed_since_, 2 * usual_ + kStall) - usual_) / 32;
    timed_.reset();
  }
  if (timed_ || acknowledged >= last) return;
  timed_ = last;
  timed_since_ = now;
}

bool Promptness::is_late(Duration distance, Instant now) const {
  const Duration usual = std::max(usual_, distance);
  return timed_ && now - timed_since_ > usual + usual / 4 + kTolerableDelay;
}

Instant Promptness::stalls_at(Duration distance) const {
  return timed_ ? progressed_at_ + kStall + distance : kNever;
}

Pace::Pace(uint64_t logged, Instant now)
    : logged_(logged), updated_at_(now), rate_(kFirstRate), next_halving_(now) {}

void Pace::update(uint64_t logged, bool clients_wait, Instant now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(updated_at_, now);
  if (clients_wait && now >= next_halving_) {
    rate_ = std::max(rate_ / 2, kLeastRate);
    next_halving_ = now + kHalving;
  } else if (!clients_wait && credit_ < kMostCredit / 2) {
    rate_ *= std::exp2(std::min(elapsed / kDoubling, 0.25));
  }
  const auto added = static_cast<double>(logged - std::exchange(logged_, logged));
  const double earned = (1 + kLeastGain) * added;
  lately_earned_ = lately_earned_ * std::exp(-elapsed / kCreditLasts) + earned;
  credit_ = std::min(credit_ + rate_ * elapsed.count() + earned, kMostCredit + lately_earned_);
}

Instant Pace::deadline() const {
  return updated_at_ + kStep;
}

}  // namespace understudy::log
