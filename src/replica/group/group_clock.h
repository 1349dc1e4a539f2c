// The two times that a primary puts in each entry. Neither goes back, so a reading that is too late
// could never be taken back: no single machine's wall clock is believed.
#pragma once

#include <optional>
#include <vector>

#include "base/rest.h"

namespace understudy::replica {

// A longer gap between turns means that the replica was frozen, and counts against nobody.
inline constexpr Duration kLongestStep = 250ms;

struct Times {
  Duration real{};  // Since 1970.
  Duration monotonic{};
};

// The time of day on which the machines last agreed, carried on by this one's steady clock. It
// tells which of two wall clocks has gone wrong, however gradually. Backups keep it too.
class AgreedTime {
 public:
  void compare(Duration own, std::vector<Duration> peers, Instant now);
  std::optional<Duration> at(Instant now) const;

 private:
  std::optional<Duration> offset_;
  Instant going_back_since_ = kNever;
};

class GroupClock {
 public:
  explicit GroupClock(Instant now) : last_turn_(now) {}

  // Call every turn, with the times of the last committed entry. Monotonic time passes only while
  // the primary serves.
  void advance(Times logged, Instant now, bool serving = true, const Rest& rest = {});
  Duration monotonic() const { return times_.monotonic; }
  // When the monotonic time will be reached, or a moment well before that if it is far off.
  Instant instant_of(Duration monotonic) const;

  // For an entry, given this machine's wall clock and its peers'. A new server has seen no time
  // yet, so at a start the real time may go back.
  Times read(Duration own, std::vector<Duration> peers, bool server_starts,
             std::optional<Duration> agreed = {});
  // How far the real time last read was ahead of the machines' clocks.
  Duration ahead() const { return ahead_; }

 private:
  Times times_;
  Instant last_turn_;
  bool real_is_own_ = false;
  Duration ahead_{};
};

}  // namespace understudy::replica
