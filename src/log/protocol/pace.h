// How fast a leader sends a backlog to a follower that commits do not need.
//
// At full speed the backlog would fill the leader's processor or network, and both clients and
// beats would queue behind it. That shows as a longer wait for the other follower's answers, or the
// leader's owner notices. The rate rises while neither is so, and else halves.
#pragma once

#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::log {

// Times how long a follower takes to acknowledge entries, one at a time.
class Promptness {
 public:
  // While `undisturbed`, it learns what is usual.
  void update(Index acknowledged, Index last, bool undisturbed, Instant now);
  bool is_late(Duration distance, Instant now) const;
  // From then on, it has acknowledged nothing for so long that it may never.
  Instant stalls_at(Duration distance) const;

 private:
  Index acknowledged_ = 0;
  std::optional<Index> timed_;
  Instant timed_since_;
  Instant progressed_at_;
  Duration usual_{};
};

class Pace {
 public:
  // `logged` counts the bytes of the whole log.
  Pace(uint64_t logged, Instant now);

  void update(uint64_t logged, bool clients_wait, Instant now);
  bool allows_more() const { return credit_ > 0; }
  void spend(uint64_t bytes) { credit_ -= static_cast<double>(bytes); }
  // When to update again, if it allows no more.
  Instant deadline() const;

 private:
  uint64_t logged_;
  Instant updated_at_;
  double rate_;  // Bytes a second, beyond what keeps up with the log.
  double credit_ = 0;
  double lately_earned_ = 0;
  Instant next_halving_;
};

}  // namespace understudy::log
