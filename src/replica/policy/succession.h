// When a leader should hand over, and to whom: it does so once something that it needs has stuck or
// is slow, while the same thing works on a backup.
#pragma once

#include <optional>
#include <string>

#include "replica/group/view.h"
#include "replica/policy/hold_up.h"
#include "replica/policy/slowness.h"

namespace understudy::replica {

class Succession {
 public:
  struct Choice {
    Slot successor;
    std::string reason;
  };

  enum class Tenure : uint8_t {
    kElected,  // It does not serve yet, and nobody chose it for its health.
    kSettled,  // It serves, or its predecessor chose it.
    kFounder,  // It started the group's server for the first time, and has no clients.
  };

  struct Leader {
    Condition condition;
    Tenure tenure = Tenure::kSettled;
    Index vouched = 0;  // As in LogSurvey.
    bool transferring = false;
    HoldUp standstill;  // These two as in ServiceWatch.
    Duration without_commit{};
    std::vector<uint64_t> overdue_questions;
  };

  // How long an operator's wish waits for its successor to catch up.
  static constexpr Duration kRequestLife = 15s;

  Succession(const GroupView& group, const LagMeter& lag, uint64_t seed)
      : group_(group), lag_(lag), slowness_(group, lag, seed) {}

  Slowness& slowness() { return slowness_; }
  const Slowness& slowness() const { return slowness_; }

  std::optional<Choice> consider(const Leader& own, Instant now);

  // During a hand-over: whether this leader is too starved to finish it, and is not needed to.
  bool should_resign(Instant now) const;

  // Whether the two could elect one of themselves that works, however far its server lags.
  bool backups_could_go_on(Instant now) const;

  // The operator's wish, which is met once that peer has caught up, if it does so soon.
  void request(Slot successor, Instant now) { requested_ = {successor, now}; }
  void forget_request() { requested_.reset(); }

  // Why it is no use waiting for that peer to take over. Empty if it may be.
  std::string refusal(Slot slot, Instant now) const;
  // The fit peer whose machine suits best, and then the one that lags least.
  std::optional<Slot> best(Instant now) const;

 private:
  bool is_reachable(Slot slot, Instant now) const;
  bool works(Slot slot, Instant now) const;
  // Whether that peer could take over at once.
  bool is_fit(Slot slot, Instant now) const;
  bool is_requested(Slot slot, Duration behind, Instant now) const;
  std::optional<Choice> last_resort(const Leader& own, Instant now) const;
  std::string reason_for(Slot slot, const Leader& leader, Instant now);

  GroupView group_;
  const LagMeter& lag_;
  Slowness slowness_;
  std::optional<std::pair<Slot, Instant>> requested_;
  std::array<std::optional<Instant>, kReplicas> better_connected_since_;
  std::array<LagMeter, kReplicas> leads_;  // Of each peer's server over this one.
  Instant chose_at_;
};

}  // namespace understudy::replica
