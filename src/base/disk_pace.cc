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
// For the share, a late write counts as at least what the log writes in so long, within bounds. If
// a small one is late, then bandwidth is not what the log lacks.
constexpr Duration kLateWrite = 12ms;
constexpr double kLeastLateWrite = kMiB;
constexpr double kMostLateWrite = 2 * kMiB;
constexpr Duration kLately = 100ms;
// An idle log is never late, but its next write would wait behind such a piece.
constexpr Duration kSlowPiece = 20ms;
// A smaller one is slow only because the disk is distant.
constexpr uint64_t kLargePiece = 640 * kKiB;

double seconds(Duration time) {
  return std::chrono::duration<double>(time).count();
}

}  // namespace

// A disk of 1.6 times the input must hold both shares beside the log.
DiskPace::Rules DiskPace::rules_for(Urgency urgency) {
  if (urgency == Urgency::kSpare) return {2ms, 0, kTrickle, 256 * kMiB};
  if (urgency == Urgency::kRoutine) return {4ms, 0.1, 32 * kMiB, 1 * kGiB};
  return {8ms, 0.25, 64 * kMiB, 8 * kGiB};
}

DiskPace::DiskPace(Urgency urgency) : rules_(rules_for(urgency)), rate_(4 * rules_.slowest) {}

uint64_t DiskPace::take(uint64_t least, uint64_t most, const LogProgress& log, Instant now) {
  INVARIANT(least > 0 && least <= most);
  look(log, now);
  const double rate = is_late_ ? kTrickle : rate_;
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

void DiskPace::look(const LogProgress& log, Instant now) {
  const Duration passed = now - std::exchange(looked_at_, now);
  const Duration overdue = log.wait == Instant() ? 0ns : now - log.wait - rules_.late;
  const Duration late = std::clamp(overdue, 0ns, passed);
  const bool was_late = std::exchange(is_late_, overdue > 0ns);
  set_rate(rate_ * std::exp(-seconds(late) / seconds(kFall)));
  if (is_late_ && !was_late) credit_ = std::min(credit_, 0.0);
  const double earned = is_late_ ? kTrickle * seconds(late) : rate_ * seconds(passed);
  const double most = std::max(rate_ * seconds(kLongestPiece), kUsualPiece);
  credit_ = std::max(credit_, std::min(credit_ + earned, most));
  const double written = count_written(log.bytes, passed);
  // The rate can give way no further, so the disk is full, or slow for another cause.
  if (was_late && written > 0 && rate_ == rules_.slowest) {
    const double share =
        rules_.share * std::clamp(std::max(written, log_rate_ * seconds(kLateWrite)),
                                  kLeastLateWrite, kMostLateWrite);
    credit_ = std::max(credit_, std::min(credit_ + share, share));
  }
}

// Returns what is new since the last look. A log that has been opened again counts from less.
double DiskPace::count_written(uint64_t log_bytes, Duration passed) {
  const uint64_t before = std::min(std::exchange(log_bytes_, log_bytes), log_bytes);
  const auto written = static_cast<double>(log_bytes - before);
  log_rate_ = (log_rate_ * seconds(kLately) + written) / seconds(kLately + passed);
  return written;
}

void DiskPace::finished(uint64_t bytes, Duration took) {
  const double at_work = std::max(static_cast<double>(bytes) / rate_, seconds(took));
  if (!is_late_)
    set_rate(rate_ * std::exp(std::min(at_work, seconds(kSlowPiece)) / seconds(kRise)));
  if (took <= kSlowPiece) return;
  const double in_time = static_cast<double>(bytes) * seconds(kSlowPiece) / seconds(took);
  set_rate(std::min(rate_, std::max<double>(in_time, kLargePiece) / seconds(kLongestPiece)));
}

void DiskPace::set_rate(double rate) {
  rate_ = std::clamp(rate, rules_.slowest, rules_.fastest);
}

}  // namespace understudy
