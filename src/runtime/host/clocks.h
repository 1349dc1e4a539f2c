// The server's clocks: the last entry's readings, plus a tiny step for each system call.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "runtime/host/aside.h"
#include "runtime/host/random.h"

namespace understudy::runtime {

class Clocks {
 public:
  // Less than any call really takes, so that the clocks do not run ahead of the entries.
  static constexpr Duration kStep = 20ns;

  Duration real() const { return real_; }  // Since 1970.
  Duration monotonic() const { return monotonic_; }
  // Stands in for the processor time that the server has used.
  Duration busy() const { return busy_; }

  void tick() {
    add(kStep);
    busy_ += kStep;
  }

  // Adds a few nanoseconds.
  void jitter(Random& random) {
    if (noise_ < 2) noise_ = random.next() | uint64_t{1} << 63;
    add(Duration(std::exchange(noise_, noise_ / 8) % 8));
  }

  // Adds just over a microsecond, if that can be spared.
  void leap() {
    if (spare_ < kLeap) return;
    spare_ -= kLeap;
    add(kLeap);
  }

  void advance_to(Duration real, Duration monotonic) {
    spare_ = std::clamp(spare_ + monotonic - monotonic_, spare_, kMostSpare);
    real_ = std::max(real_, real);
    monotonic_ = std::max(monotonic_, monotonic);
  }

  // Only for a new server: it is the cure for a host clock that once jumped ahead.
  void reset_real(Duration real) { real_ = real; }

  void fields(auto& archive) { archive(real_, monotonic_, busy_, spare_, noise_); }

 private:
  static constexpr Duration kLeap = 1100ns;
  static constexpr Duration kMostSpare = 250us;

  void add(Duration step) {
    expect_replicated();
    real_ += step;
    monotonic_ += step;
  }

  Duration real_{};
  Duration monotonic_{};
  Duration busy_{};
  // Leaps are paid from time that entries have shown to have passed, so they cannot add up.
  Duration spare_{};
  uint64_t noise_ = 0;  // Unused bits, below a leading one.
};

}  // namespace understudy::runtime
