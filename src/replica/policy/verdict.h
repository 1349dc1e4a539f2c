// The one judgement of health: who is ready, and who should lead. These are pure functions of what
// the replicas say of themselves.
#pragma once

#include <span>
#include <string_view>

#include "replica/group/view.h"
#include "replica/policy/lag_meter.h"

namespace understudy::replica {

struct Rule {
  std::string_view words;
  Duration bearable = kPenalty;
  Duration hesitation{};  // A leader bears even more for this long, and at random up to twice that.
  Duration memory{};      // How long it counts against a leader that has left, and cannot feel it.
};

const Rule& rule_for(Cause cause);

inline constexpr Duration kWorkingDisk = 100ms;

// What a narrow path may add to the wait for an entry's commit.
constexpr Duration time_to_carry(uint64_t bytes) {
  return bytes * 1us;
}

// Why a replica with these waits is not ready, if it is not.
std::optional<Cause> hold_up(const Waits& waits);
// As in log::Hints. The rival is the other backup.
int reluctance_of(const Condition& own, Duration rivals_lag = {});

// A checkpoint can itself hold up a full disk for a moment. Leaving a source that has been asked
// wastes its work, and has the primary cut, on a disk that is no better.
inline constexpr Duration kPatienceOnceAsked = 3s;

// Whether it could write a checkpoint and hand it out.
inline bool can_be_source(const Condition& peer, bool is_asked = false) {
  return peer.health.sound &&
         peer.fitness.waits[Cause::kDisk] < (is_asked ? kPatienceOnceAsked : kReadyLag);
}

struct Candidate {
  Slot slot;
  Condition condition;
  Duration lead{};  // For how long its server has been past the entry that the leader's is in.
  Duration round_trip{};  // Losses lengthen it too.
};

struct Verdict {
  Slot successor;
  Cause cause;
};

// Whether `a` would make a better leader than `b`.
bool is_fitter(const Candidate& a, const Candidate& b);
// `untried`: the leader does not serve yet, and nobody chose it for its health. `slack`: how much
// further a successor's server may lag, if the leader is ready.
std::optional<Verdict> judge(const Condition& leader, std::span<const Candidate> fittest_first,
                             bool untried, Duration slack);

}  // namespace understudy::replica
