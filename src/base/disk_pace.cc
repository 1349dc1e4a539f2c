#include "base/disk_pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "base/knob.h"

namespace understudy {
namespace {

// A piece is what the rate gives in so long.
const Duration kShortestPiece = Duration(int64_t(knob("K_SHORT", .5) * 1e6));
const Duration kLongestPiece = Duration(int64_t(knob("K_PIECE", 1) * 1e6));
// The rate changes by a factor of e in so much time at work, or in so much lateness. So it settles
// where the log is late for a tenth of the time.
constexpr Duration kRise = 450ms;
constexpr Duration kFall = 50ms;
// Work goes on even if the log's disk is stuck, or its replica is frozen.
constexpr double kTrickle = 4 * kMiB;
constexpr Duration kLookAgain = 500us;
// An idle log is never late, but its next write would wait this long.
constexpr Duration kSlowPiece = 20ms;

double seconds(Duration time) {
  return std::chrono::duration<double>(time).count();
}

double bytes_in(Duration time, double rate) {
  return rate * seconds(time);
}

}  // namespace

// A log that is behind writes 2 MiB at a time. So hurried work then gets a quarter of the disk, and
// routine work a ninth.
DiskPace::Rules DiskPace::rules_for(Urgency urgency) {
  if (urgency == Urgency::kHurried) return {Duration(int64_t(knob("K_HURRY", 8) * 1e6)), 640 * kKiB, 64 * kMiB, 4 * kGiB};
  if (urgency == Urgency::kSpare) return {2ms, 0, 4 * kMiB, 256 * kMiB};
  return {Duration(int64_t(knob("K_LATE", 4) * 1e6)), knob("K_SHARE", 256) * kKiB, knob("K_MIN", 32) * kMiB, knob("K_MAX", 512) * kMiB};
}

DiskPace::DiskPace(Urgency urgency) : rules_(rules_for(urgency)), rate_(4 * rules_.slowest) {}

uint64_t DiskPace::take(uint64_t least, uint64_t most, Instant log_wait, Instant now) {
  INVARIANT(least > 0 && least <= most);
  look(log_wait, now);
  const bool is_late = late_write_ != Instant();
  const double wanted = std::min<double>(most, bytes_in(kShortestPiece, is_late ? rules_.slowest : rate_));
  if (credit_ < wanted) {
    const Duration lacks(std::llround((wanted - credit_) / rate_ * (1s / 1ns)) + 1);
    due_ = now + (is_late ? kLookAgain : std::min(lacks, kShortestPiece));
    return 0;
  }
  const uint64_t bytes = std::clamp(static_cast<uint64_t>(credit_) / least * least, least, most);
  credit_ -= static_cast<double>(bytes);
  if (!is_late) set_rate(rate_ + static_cast<double>(bytes) / seconds(kRise));
  return bytes;
}

void DiskPace::look(Instant log_wait, Instant now) {
  const Duration passed = now - std::exchange(looked_at_, now);
  const Duration late =
      log_wait == Instant() ? 0ns : std::clamp(now - log_wait - rules_.late, 0ns, passed);
  set_rate(rate_ * std::exp(-seconds(late) / seconds(kFall)));
  const Instant before = std::exchange(late_write_, late > 0ns ? log_wait : Instant());
  const double most = late > 0ns ? bytes_in(kShortestPiece, rules_.slowest) : std::max(bytes_in(kLongestPiece, rate_), 128. * kKiB);
  if (before == Instant() && late > 0ns) credit_ = std::min(credit_, 0.0);
  const double earned = late > 0ns ? bytes_in(late, kTrickle) : bytes_in(passed, rate_);
  credit_ = std::max(credit_, std::min(credit_ + earned, most));
  if (before != Instant() && before != log_wait && rate_ == rules_.slowest) credit_ = std::min(credit_, 0.0) + rules_.share;
}

void DiskPace::finished(uint64_t bytes, Duration took) {
  if (took <= kSlowPiece) return;
  const double enough = std::max(bytes_in(kSlowPiece, static_cast<double>(bytes)) / seconds(took), rules_.share);
  set_rate(std::min(rate_, enough / seconds(kLongestPiece)));
}

void DiskPace::set_rate(double rate) {
  rate_ = std::clamp(rate, rules_.slowest, rules_.fastest);
}

}  // namespace understudy
