// Adds to a replica's waits those that its machine and its place cause, and remembers them all.
// Each is measured alike in any role, so that a load which is slow anywhere moves no primary.
#pragma once

#include <bitset>

#include "replica/policy/backoff.h"
#include "replica/policy/stall_meter.h"
#include "replica/policy/verdict.h"

namespace understudy::replica {

class FitnessMeter {
 public:
  struct Reading {
    Waits waits;
    Duration awake{};  // Since the last reading, without the time for which the process was frozen.
    Duration worked{};  // How much of that the replica's own thread had a processor.
    Duration late{};    // The timer for this reading.
    bool idle = false;
    bool fills_card = false;  // It sends as fast as TCP lets it, to clients or to a joiner.
  };

  explicit FitnessMeter(const GroupView& group) : group_(group) {}

  void measure(const Reading& reading, Instant now);
  // This leader is leaving for that cause.
  void remember(Cause cause, Instant now);

  const Waits& present() const { return present_; }
  // `fresh` is as in a Reading.
  Fitness fitness(Waits fresh, Instant now) const;
  // As in log::Hints.
  Duration crowding(Instant now) const;
  // It has left again and again for what may be as bad everywhere.
  bool has_relapsed(Instant now) const { return now < relapses_.next_attempt(); }

 private:
  static constexpr int64_t kSteps = 56;

  Duration delay(const Reading& reading, Instant now) const;
  void measure_machine(const Reading& reading, Instant now);
  void measure_gateways(Duration awake, Instant now);

  GroupView group_;
  Waits present_;
  StallMeter loop_;
  StallMeter disk_;
  StallMeter starvation_;
  std::map<Cause, Held> memories_;
  std::array<Duration, kSteps> delays_{};
  std::bitset<kSteps> server_was_late_;
  Duration awake_{};
  Instant settled_at_;  // After a freeze.
  std::map<Route, Duration> missed_for_;
  bool led_ = false;
  Backoff relapses_{5s, 4min};
};

}  // namespace understudy::replica
