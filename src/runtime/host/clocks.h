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

  // Both since 1970. Files get the first. The server reads the second, which a hold makes late.
  Duration real() const { return real_; }
  Duration time_of_day() const { return time_of_day_; }
  Duration monotonic() const { return monotonic_; }
  // Stands in for the processor time that the server has used.
  Duration busy() const { return busy_; }

  void tick() {
    add(kStep);
    busy_ += kStep;
  }

  // For each reading. Adds a few nanoseconds.
  void jitter(Random& random) {
    was_read_ = true;
    if (noise_ < 2) noise_ = random.next() | uint64_t{1} << 63;
    add(Duration(std::exchange(noise_, noise_ / 8) % 8));
  }

  // Adds just over a microsecond, if that can be spared.
  void leap() {
    if (spare_ < kLeap) return;
    spare_ -= kLeap;
    add(kLeap);
  }

  // For each read or write. On Linux no two requests of a thread share a microsecond, and servers
  // rely on that. Only one that really keeps up a million a second comes to the limit.
  void part_readings() {
    if (std::exchange(was_read_, false) && monotonic_ < logged_ + kMostLead) add(1us);
  }

  void advance_to(Duration time_of_day, Duration monotonic, Duration late = {}) {
    spare_ = std::clamp(spare_ + monotonic - monotonic_, spare_, kMostSpare);
    logged_ = monotonic;
    time_of_day_ = std::max(time_of_day_, time_of_day);
    real_ = std::max(real_, time_of_day + late);
    monotonic_ = std::max(monotonic_, monotonic);
  }

  // Only for a new server: it is the cure for a host clock that once jumped ahead.
  void reset_real(Duration time_of_day, Duration late) {
    time_of_day_ = time_of_day;
    real_ = time_of_day + late;
  }

  void fields(auto& archive) {
    archive(real_, time_of_day_, monotonic_, logged_, busy_, spare_, noise_, was_read_);
  }

 private:
  static constexpr Duration kLeap = 1100ns;
  static constexpr Duration kMostSpare = 250us;
  static constexpr Duration kMostLead = 20ms;  // About the longest round between near replicas.

  void add(Duration step) {
    expect_replicated();
    real_ += step;
    time_of_day_ += step;
    monotonic_ += step;
  }

  Duration real_{};
  Duration time_of_day_{};
  Duration monotonic_{};
  Duration logged_{};  // The last entry's monotonic time.
  Duration busy_{};
  // Leaps are paid from time that entries have shown to have passed, so they cannot add up.
  Duration spare_{};
  uint64_t noise_ = 0;  // Unused bits, below a leading one.
  bool was_read_ = false;
};

}  // namespace understudy::runtime
