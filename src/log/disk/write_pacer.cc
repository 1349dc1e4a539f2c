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
constexpr Duration kLongestHold = 256s;
constexpr Duration kSoon = 2s;

}  // namespace

void WritePacer::wrote(uint64_t bytes, Instant started, Instant ended) {
  ++writes_since_stall_;
  if (ended >= paced_until_) gap_ = {};
  const Duration stall = ended - started - kTimePerByte * static_cast<int64_t>(bytes);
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
  if (gap_ == 0ns) {
    const bool helped = hold_ > 0ns && last_stall_ < paced_until_ + kSoon;
    hold_ = helped ? std::min(4 * hold_, kLongestHold) : kShortestHold;
    paced_from_ = now;
  }
  gap_ = needed;
  // Stalls that begin in spite of pacing have some other cause, which should not leave it tight.
  paced_until_ = now + (now < paced_from_ + kShortestHold ? hold_ : kShortestHold);
}

}  // namespace understudy::log
