// Another gateway for the output of a client that is heard through its own, but hears nothing
// through it. It is taken only once the client has answered a probe that went round.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "tcp/stack.h"

namespace understudy::tcp {

class Detour {
 public:
  // Repeats that come closer together are of one timeout.
  static constexpr Duration kResendGap = 150ms;

  std::optional<Route> route() const { return is_taken_ ? std::optional(route_) : std::nullopt; }

  // The client sent again what has been acknowledged. Returns whether that was no first loss.
  bool note_repeat(Instant now) {
    if (now < repeated_at_ + kResendGap) return false;
    return std::exchange(repeated_at_, now) != Instant::min();
  }
  void note_new_input() { repeated_at_ = Instant::min(); }
  bool has_repeats() const { return repeated_at_ != Instant::min(); }
  bool is_idle(Instant now) const { return !is_taken_ && now >= proposed_until_ && !has_repeats(); }

  // These routes have been given a probe. Its answer will not say which it came by, so each is
  // tried in turn.
  void propose(std::span<const Route> probed, Instant now) {
    route_ = std::ranges::min(probed, {}, [this](Route route) { return tries_[route]; });
    proposed_until_ = now + kLongestAnswer;
  }
  void withdraw() { proposed_until_ = Instant::min(); }
  // Returns whether the detour begins.
  bool note_answer(Instant now) {
    if (now >= std::exchange(proposed_until_, Instant::min())) return false;
    take(route_);
    return true;
  }
  void take(Route route) {
    ++tries_[route_ = route];
    is_taken_ = true;
  }
  void leave() {
    is_taken_ = false;
    withdraw();
  }

 private:
  static constexpr Duration kLongestAnswer = 1s;

  Instant repeated_at_ = Instant::min();
  Instant proposed_until_ = Instant::min();
  Route route_ = 0;
  std::map<Route, unsigned> tries_;
  bool is_taken_ = false;
};

}  // namespace understudy::tcp
