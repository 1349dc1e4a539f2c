// How long an entry gathers input while another is on its way. journal/entry-pacing.md has the
// figures.
//
// Most of a light request's cost comes with its entry, so a steady trickle from many clients is
// gathered for longer. The gateways do that, which spares both sides a wake-up for each packet. A
// few clients, or a full server, would instead lose throughput by every wait.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

class Gathering {
 public:
  static constexpr Duration kShortest = 400us;
  static constexpr Duration kUsual = 750us;
  static constexpr Duration kLongest = 3ms;

  // Entries up to `done` are committed, and have run.
  void look(Index done, Instant now) {
    done_ = done;
    if (timed_ == 0 || done < timed_) return;
    timed_ = 0;
    // This finds the median, which no stall moves.
    trip_ += (now - timed_at_ > trip_ ? trip_ : -trip_) / 32;
    trip_ = std::clamp(trip_, kShortest, 3 * kLongest);
  }

  void proposed(Index index, size_t connections, bool work_waits, Instant now) {
    const bool overlaps = index > done_ + 1 && connections >= kManyClients;
    steadiness_ = std::clamp(steadiness_ + (work_waits ? -4 : overlaps ? 1 : -1), 0, 2 * kSteady);
    if (timed_ != 0) return;
    timed_ = index;
    timed_at_ = now;
  }

  // On a crowded machine an entry's trip is long, and fewer entries shorten it for everyone.
  Duration at_gateways() const {
    if (steadiness_ <= kSteady) return 0ns;
    static const auto knob = [](const char* name) {
      const char* text = std::getenv(name);
      return text ? std::atoi(text) : 0;
    };
    static const int percent = knob("GATHER_PERCENT");
    static const Duration from = knob("GATHER_FROM") * 1us;
    static const Duration most = knob("GATHER_MOST") * 1us;
    return std::max({kShortest, std::min(trip_ * 3 / 4, kUsual), trip_ / 3,
                     std::min(most, (trip_ - from) * percent / 100)});
  }
  // Less than that, so that a gateway's batch does not wait again.
  Duration at_primary() const { return steadiness_ <= kSteady ? kShortest : at_gateways() * 3 / 4; }

 private:
  static constexpr size_t kManyClients = 256;
  static constexpr int kSteady = 16;

  Index done_ = 0;
  Index timed_ = 0;
  Instant timed_at_;
  Duration trip_ = kShortest;  // From logging an entry until it is done.
  int steadiness_ = 0;
};

}  // namespace understudy::replica
