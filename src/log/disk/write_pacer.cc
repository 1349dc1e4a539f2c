#include "log/disk/write_pacer.h"

#include <algorithm>

namespace understudy::log {
namespace {

constexpr Duration kShortestStall = 8ms;
constexpr Duration kTimePerByte = 10ns;  // What a write's size explains is no stall.
constexpr int kRecurrence = 10;          // Stalls count if they take a tenth of the time.
constexpr Duration kLongestGap = 10ms;
constexpr int kBurst = 4;
constexpr Duration kShortestHold = 1s;
constexpr int kHoldGrowth = 8;
constexpr Duration kLongestHold = 256s;
constexpr Duration kSoon = 2s;

}  // namespace

void WritePacer::wrote(uint64_t bytes, Instant started, Instant ended) {
  ++writes_since_stall_;
  if (ended >= paced_until_) gap_ = {};
  // Two writes that sit out one stall count it once.
  const Duration stall =
      ended - std::max(started, last_stall_) - kTimePerByte * static_cast<int64_t>(bytes);
  if (stall >= kShortestStall) {
    if (ended - last_stall_ <= kRecurrence * stall) stalled_again(stall, ended);
    last_stall_ = ended;
    writes_since_stall_ = 0;
  }
  next_start_ = std::max(next_start_, started - (kBurst - 1) * gap_) + gap_;
}

// From the end of one stall to the end of the next, the disk has allowed all that it will. A
// quarter of that is left for others.
void WritePacer::stalled_again(Duration stall, Instant now) {
  const Duration needed = (now - last_stall_) / writes_since_stall_ * 4 / 3;
  if (needed > std::min(stall / 4, kLongestGap)) return;  // Pacing would cost what it saves.
  // A budget gives much the same figure each time. Any other cause must not leave the pace tight.
  const bool is_usual = needed <= usual_gap_ * 3 / 2;
  if (gap_ == 0ns) {
    const bool helped = is_usual && last_stall_ < paced_until_ + kSoon;
    hold_ = helped ? std::min(kHoldGrowth * hold_, kLongestHold) : kShortestHold;
    if (!helped) usual_gap_ = needed;
    paced_from_ = now;
  }
  gap_ = needed;
  paced_until_ = now + (is_usual && now < paced_from_ + kShortestHold ? hold_ : kShortestHold);
}

}  // namespace understudy::log
