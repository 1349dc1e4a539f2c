// Whether a leader's entries still reach a backup. Beats go over another link, and are small, so
// they may well arrive while entries do not.
#pragma once

#include <algorithm>
#include <utility>

#include "log/protocol/node.h"

namespace understudy::replica {

class ReplicationWatch {
 public:
  // `backups_work`: only time in which both could have taken an entry counts.
  void look(const log::Node& node, bool backups_work, Instant now) {
    const Index replicated = node.replicated();
    const bool waits = node.role() == log::Role::kLeader && replicated < node.last().index;
    waited_ += std::min(now - std::exchange(looked_at_, now), kLongestStep);
    if (std::exchange(replicated_, replicated) != replicated || !waits || !backups_work) {
      waited_ = {};
    }
    if (now >= gave_up_at_ + kForgetAfter + patience_) patience_ = kLeastPatience;
    is_stalled_ = false;
    if (!waits) return;
    const uint64_t bytes = node.base_at(replicated + 1).bytes - node.base_at(replicated).bytes;
    is_stalled_ = waited_ > patience_ + bytes * kSlowestByte;
  }

  bool is_stalled() const { return is_stalled_; }

  // If the paths are as bad from every replica, some leader must stay long enough to get through.
  void gave_up(Instant now) {
    gave_up_at_ = now;
    patience_ *= 2;
  }
  // It would only stall again.
  bool should_stand_back(Instant now) const { return now < gave_up_at_ + kStandBack; }

 private:
  // Long enough for TCP to resend twice, and short enough to leave time for a failover.
  static constexpr Duration kLeastPatience = 800ms;
  static constexpr Duration kSlowestByte = 1us;
  // A freeze of this machine says nothing of its paths.
  static constexpr Duration kLongestStep = 150ms;
  static constexpr Duration kStandBack = 10s;
  static constexpr Duration kForgetAfter = 60s;

  Index replicated_ = 0;
  Instant looked_at_;
  Duration waited_{};
  Instant gave_up_at_ = Instant::min();
  Duration patience_ = kLeastPatience;
  bool is_stalled_ = false;
};

}  // namespace understudy::replica
