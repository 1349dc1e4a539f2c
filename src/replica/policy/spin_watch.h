// How long the server has had an entry to run and made no system call.
#pragma once

#include <utility>

#include "base/time.h"

namespace understudy::replica {

// A server that is silent for this long is taken to spin.
inline constexpr Duration kSpinning = 1s;

class SpinWatch {
 public:
  void ran(Instant now) { moved_ = now; }
  void turn(uint64_t calls, bool has_work, Instant now) {
    if (std::exchange(calls_, calls) != calls || !has_work) moved_ = now;
  }

  Duration silence(Instant now) const { return now - moved_; }

 private:
  uint64_t calls_ = 0;
  Instant moved_;
};

}  // namespace understudy::replica
