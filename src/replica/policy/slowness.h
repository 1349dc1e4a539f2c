// How long this replica's machine keeps requests waiting. Every replica measures the same things in
// any role, so that a primary can tell a slow machine from a load that would be slow anywhere.
#pragma once

#include <random>

#include "replica/group/view.h"
#include "replica/policy/delay_meter.h"
#include "replica/policy/lag_meter.h"

namespace understudy::replica {

class Slowness {
 public:
  enum class Verdict : uint8_t { kStay, kSluggish, kStarved };

  // A peer that reports this much is a poor choice of primary.
  static constexpr Duration kSlow = DelayMeter::kLongest / 4;

  Slowness(const GroupView& group, const LagMeter& lag, uint64_t seed)
      : group_(group), lag_(lag), random_(seed) {}

  // Call it on a timer, which was `late`. `idle`: this replica leads, and has no traffic.
  void measure(Duration late, bool idle, Instant now);
  // This primary holds its server back, so the lag that follows says nothing of its machine.
  void excuse_lag(Instant now);
  // What peers are told.
  Duration reported() const { return std::max(delays_.mean(), remembered_); }
  // Whether a primary should leave for that peer, and how urgently.
  Verdict compared_with(const Condition& peer, Instant now) const;
  // This primary is about to hand over, for whatever reason.
  void leave();

 private:
  Duration queueing(Instant now) const;
  Duration sample(Duration late, bool leads, Instant now);
  void remember(bool leads, Instant now);

  GroupView group_;
  const LagMeter& lag_;
  std::mt19937_64 random_;
  DelayMeter delays_;
  DelayMeter hold_ups_;  // The same without the server's lag.
  Duration latest_{};
  Instant excused_until_;
  Instant thawed_at_;
  Instant sluggish_since_ = kNever;
  Duration hesitation_{};
  bool leaving_ = false;
  Duration remembered_{};
  Instant left_at_;
};

}  // namespace understudy::replica
