// The two times that a primary puts in each entry. Neither goes back, so a reading that is too late
// could never be taken back: no single machine's wall clock is believed.
//
// Monotonic time stands in an outage, so that it ends no lease or session, and then makes it up so
// slowly that no later lease is 1% short. The time of day is true, unless the rules hold it too.
// journal/outages-and-the-clocks.md and journal/true-dates.md have the reasons.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/rest.h"
#include "replica/group/outage_rules.h"

namespace understudy::replica {

// A longer gap between turns means that the replica was frozen, and counts against nobody.
inline constexpr Duration kLongestStep = 250ms;

struct Times {
  Duration real{};  // Since 1970.
  Duration monotonic{};
};

// What the time of day has lately gained on monotonic time, by leaps and hurries. It comes out of
// the time that an SMB client has to answer a lease break. Each replica follows it in the log, so
// that a new primary knows what its predecessors have spent.
struct Haste {
  Duration lately{};        // It is forgotten at the pace of monotonic time.
  Duration beyond_hurry{};  // And this at a hurry's.

  void follow(Times last, Times next);
  void pass(Duration step, Duration gain);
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

// What the time of day has yet to make up.
struct Hold {
  Duration seen{};    // Clients have been served by the late clock, so leases rest on it.
  Duration unseen{};  // No data has passed since. Dropping it shortens no lease.

  Duration total() const { return seen + unseen; }
};

// What a primary's clock knows beyond the log. Its successor can do without.
struct ClockReading {
  Duration monotonic{};
  Hold held;
  Duration boot{};
  Duration outage{};
  Duration patience{};
  Duration expected_for{};
};

// What a primary knows of the server's peers.
struct Clients {
  bool wait_for_server = false;  // It computes. That is no outage, though nobody is served.
  bool may_be_awaited = true;    // The runtime lets commands count the time that this takes.
  bool connected = false;        // Or it cannot tell yet.
  bool must_resend = false;      // A stall lost what some sent, and their TCP has backed off.
  bool are_unheard = false;      // All of them, since a stall.
  bool owe_acknowledgments = false;
  bool have_lost_output =
      false;                  // Some have, in the last few seconds, and it is still being resent.
  uint64_t bytes_so_far = 0;  // To and from all of them.
};

class GroupClock {
 public:
  explicit GroupClock(Instant now, std::optional<ClockReading> predecessor = {})
      : predecessor_(predecessor), last_turn_(now) {}

  // Call every turn, with the times of the last committed entry. There are no `rules` until the
  // primary knows its server.
  void advance(Times logged, Instant now, bool serving = true, const Rest& rest = {},
               const Clients& clients = {}, std::optional<OutageRules> rules = OutageRules{});
  Duration monotonic() const { return times_.monotonic; }
  // When the monotonic time will be reached, or a moment well before that if it is far off.
  Instant instant_of(Duration monotonic) const;

  // For an entry, given this machine's wall clock and its peers', and the logged hold and haste. A
  // new server has seen no time yet, so at a start the real time may go back.
  Times read(Duration own, std::vector<Duration> peers, bool server_starts,
             std::optional<Duration> agreed = {}, Duration logged_hold = {},
             Haste logged_haste = {});
  Hold held() const { return {held_.seen, held_.unseen + undecided_}; }
  // Clients are back after too long an outage. It stays hidden until the server has started again.
  bool restart_is_due() const { return awaits_start_ && clients_are_back_; }
  // A server may compare the time of day with how long its output has gone unacknowledged. So after
  // an outage it should not run until its peers have had the chance to acknowledge.
  bool is_settling() const { return settling_ > 0ns; }
  bool clients_are_back() const { return clients_are_back_; }
  // Whether one that dials for each request may be about to.
  bool expects_a_client() const { return expected_for_ > 0ns; }
  // Whether monotonic time has missed seconds since the last call.
  bool take_outage() { return std::exchange(has_outage_, false); }
  // What it has missed since the last call, while this replica ran.
  Duration take_stood() { return std::exchange(stood_, {}); }
  // How far the real time last read was ahead of the machines' clocks.
  Duration ahead() const { return ahead_; }
  std::optional<ClockReading> reading() const;
  // Whether the time of day now runs at several times its speed, to make up a hold.
  bool hurries() const;
  // Whether it would still wait for a client that must resend.
  bool is_patient() const { return patience_ > 0ns; }
  // Whether that wait might overflow the hold, and so restart the server.
  bool cannot_wait() const;
  // Sessions end with the server. The expiry dates in its files do not.
  void expect_nobody() { held_.unseen = patience_ = expected_for_ = settling_ = {}; }
  // The operator asks again until the server has started, so a wish that is not repeated lapses.
  void drop_hold_at_start(bool wanted) {
    drops_hold_until_ = wanted ? last_turn_ + 3s : Instant::min();
  }

 private:
  void take_over(Duration logged_hold, Haste logged_haste);
  void note_outage(Duration time);
  void note_data();
  void miss(Duration time);
  void decide();
  Duration most_held() const;
  void release_if_unawaited();
  Duration catch_up(Duration step);
  Duration gain_in(Duration time) const;
  bool crawls() const;

  std::optional<ClockReading> predecessor_;
  Times times_;
  Instant last_turn_;
  Clients clients_;
  std::optional<OutageRules> rules_;
  bool is_serving_ = false;
  bool clients_are_back_ = false;
  bool has_read_ = false;
  bool knows_the_time_ = false;
  Duration ahead_{};

  Hold held_;
  // Missed time that the server is not shown, until decide() knows what becomes of it.
  Duration undecided_{};
  Haste haste_;
  bool awaits_start_ = false;
  Duration owed_{};  // Monotonic time has this to make up besides.
  Duration boot_{};  // The two clocks' difference, when it has not.
  Duration outage_{};
  Duration trouble_{};  // All that was missed since it last had no patience.
  Duration missed_lately_{};
  Duration stood_{};
  Duration patience_{};              // For those that must resend, or dial again.
  std::optional<Duration> silence_;  // Since data last passed.
  Duration expected_for_{};
  Duration settling_{};
  bool none_was_served_ = false;  // Since time was last missed.
  bool has_outage_ = false;
  Instant drops_hold_until_ = Instant::min();
};

}  // namespace understudy::replica
