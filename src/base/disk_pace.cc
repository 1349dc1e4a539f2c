#include "base/disk_pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.h"

namespace understudy {
namespace {

// A piece is what the rate gives in so long.
constexpr Duration kShortestPiece = 500us;
constexpr Duration kLongestPiece = 1ms;
// At a low rate it may still be this large, since each costs a call and a trip to the disk.
constexpr double kUsualPiece = 128 * kKiB;
// The rate changes by a factor of e in so much time at work, or in so much lateness. So it settles
// where the log is late for a tenth of the time.
constexpr Duration kRise = 450ms;
constexpr Duration kFall = 50ms;
// Work goes on even if the log's disk is stuck, or its replica is frozen.
constexpr double kTrickle = 4 * kMiB;
// An idle log is never late, but its next write would wait behind such a piece.
constexpr Duration kSlowPiece = 20ms;

double seconds(Duration time) {
  return std::chrono::duration<double>(time).count();
}

}  // namespace

// A log that is behind writes 2 MiB at a time. So hurried work then gets a quarter of the disk, and
// routine work a ninth.
DiskPace::Rules DiskPace::rules_for(Urgency urgency) {
  if (urgency == Urgency::kSpare) return {2ms, 0, kTrickle, 256 * kMiB};
  if (urgency == Urgency::kRoutine) return {4ms, 256 * kKiB, 32 * kMiB, 1 * kGiB};
  return {8ms, 640 * kKiB, 64 * kMiB, 8 * kGiB};
}

DiskPace::DiskPace(Urgency urgency) : rules_(rules_for(urgency)), rate_(4 * rules_.slowest) {}

uint64_t DiskPace::take(uint64_t least, uint64_t most, Instant log_wait, Instant now) {
  INVARIANT(least > 0 && least <= most);
  look(log_wait, now);
  const double rate = is_late() ? kTrickle : rate_;
  const double lacks = std::min<double>(most, rate * seconds(kShortestPiece)) - credit_;
  if (lacks > 0) {
    const Duration wait = std::chrono::ceil<Duration>(std::chrono::duration<double>(lacks / rate));
    due_ = now + std::min(wait + 1us, kShortestPiece);
    return 0;
  }
  const uint64_t bytes = std::clamp(static_cast<uint64_t>(credit_) / least * least, least, most);
  credit_ -= static_cast<double>(bytes);
  return bytes;
}

void DiskPace::look(Instant log_wait, Instant now) {
  const Duration passed = now - std::exchange(looked_at_, now);
  const Duration overdue = log_wait == Instant() ? 0ns : now - log_wait - rules_.late;
  const Duration late = std::clamp(overdue, 0ns, passed);
  const Instant before = std::exchange(late_write_, overdue > 0ns ? log_wait : Instant());
  set_rate(rate_ * std::exp(-seconds(late) / seconds(kFall)));
  if (is_late() && before == Instant()) credit_ = std::min(credit_, 0.0);
  const double earned = is_late() ? kTrickle * seconds(late) : rate_ * seconds(passed);
  const double most = std::max(rate_ * seconds(kLongestPiece), kUsualPiece);
  credit_ = std::max(credit_, std::min(credit_ + earned, most));
  // The rate can give way no further, so the disk is full, or slow for another cause.
  if (before != Instant() && before != log_wait && rate_ == rules_.slowest)
    credit_ = std::max(credit_, std::min(credit_ + rules_.share, rules_.share));
}

void DiskPace::finished(uint64_t bytes, Duration took) {
  const double at_work = std::max(static_cast<double>(bytes) / rate_, seconds(took));
  if (!is_late())
    set_rate(rate_ * std::exp(std::min(at_work, seconds(kSlowPiece)) / seconds(kRise)));
  if (took <= kSlowPiece) return;
  const double in_time = static_cast<double>(bytes) * seconds(kSlowPiece) / seconds(took);
  set_rate(std::min(rate_, std::max(in_time, rules_.share) / seconds(kLongestPiece)));
}

void DiskPace::set_rate(double rate) {
  rate_ = std::clamp(rate, rules_.slowest, rules_.fastest);
}

}  // namespace understudy
