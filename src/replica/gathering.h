// When input is cut into an entry while another is on its way. journal/entry-pacing.md has the
// figures.
//
// An entry is cut as soon as the disk could begin a write for it, since it would only wait there
// instead. But most of a light request's cost comes with its entry, so on a machine that is short
// of processors a steady trickle from many clients is gathered for longer. The gateways do that,
// which spares both sides a wake-up for each packet.
#pragma once

#include <algorithm>
#include <utility>

#include "base/position.h"
#include "base/time.h"
#include "base/probe.h"

namespace understudy::replica {

class Gathering {
 public:
  // The primary's disk may be the only slow one, and a commit can do without it.
  static constexpr Duration kLongestGap = 400us;
  // Fewer entries than this allows save next to nothing more.
  static constexpr Duration kLongest = 3ms;

  // Entries up to `done` are committed, and have run. `host` has the two times of a Host.
  void look(Index done, const auto& host, Instant now) {
    done_ = done;
    if (now < measured_at_ + kInterval) return;
    const Duration worked = std::exchange(worked_, host.time_worked());
    const Duration waited = std::exchange(waited_, host.time_waited());
    if (std::exchange(measured_at_, now) == Instant::min()) return;
    weigh_crowd(worked_ - worked, waited_ - waited);
  }

  // A few clients, or those of a full server, would lose throughput by every wait.
  void proposed(Index index, size_t connections, bool work_waits, Duration write, Instant now) {
    const bool overlaps = index > done_ + 1 && connections >= kManyClients;
    steadiness_ = std::clamp(steadiness_ + (work_waits ? -4 : overlaps ? 1 : -1), 0, 2 * kSteady);
    const Duration gap = probe::knob(probe::kGap) ? 1us * probe::knob(probe::kGap) : std::min(write / kWritesAtOnce, kLongestGap);
    disk_is_free_at_ = std::clamp(disk_is_free_at_, now - (kWritesAtOnce - 1) * gap, now) + gap;
    proposed_at_ = now;
  }

  Duration at_gateways() const {
    return steadiness_ > kSteady && for_crowd_ > kLongestGap ? for_crowd_ : 0ns;
  }
  // Sooner than the gateways, so that their batch does not wait again.
  Instant ends_at() const {
    return std::max(disk_is_free_at_, proposed_at_ + at_gateways() * 3 / 4);
  }

 private:
  static constexpr int kWritesAtOnce = 2;  // As in log::Store.
  static constexpr Duration kInterval = 100ms;
  static constexpr size_t kManyClients = 256;
  static constexpr int kSteady = 16;

  // With processors to spare, a thread waits for under a fifth of the time that it works.
  void weigh_crowd(Duration worked, Duration waited) {
    const double share = static_cast<double>(waited.count()) / std::max(worked.count(), int64_t{1});
    const double excess = std::clamp((share - 0.2) * 4, 0., 1.);
    for_crowd_ += (std::chrono::duration_cast<Duration>(kLongest * excess) - for_crowd_) / 4;
  }

  Index done_ = 0;
  Instant proposed_at_;
  Instant disk_is_free_at_;
  int steadiness_ = 0;
  Duration worked_{};
  Duration waited_{};
  Instant measured_at_ = Instant::min();
  Duration for_crowd_{};
};

}  // namespace understudy::replica
