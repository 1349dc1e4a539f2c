// Checks what a restart would read, with blocking calls, while another thread writes the log.
#pragma once

#include "log/disk/segment_log.h"

namespace understudy::log {

class Scrub {
 public:
  explicit Scrub(SegmentLog& log) : log_(log) {}

  // As Store::scrub() and Store::flaws().
  uint64_t advance();
  Flaws flaws();

 private:
  std::optional<Segment> next_segment();
  uint64_t sound_bytes(const Segment& segment) const;

  SegmentLog& log_;
  Location reached_;
  uint64_t pass_ends_with_ = 0;  // A sequence, or zero between passes.
  uint64_t last_damaged_ = 0;    // A sequence.
  Flaws flaws_;
};

}  // namespace understudy::log
