// Follows the deaths of this replica's runtime, and says when they are no longer accidents.
#pragma once

#include <optional>

#include "replica/backoff.h"
#include "replica/messages.h"

namespace understudy::replica {

class Deaths {
 public:
  // `death.since` is the last entry known to be committed. Without `in_entry`, it had none to run.
  void died(Death death, bool in_entry);
  // The same, once more, if a checkpoint was being cut. `death.at` is the cut.
  void died_while_cutting(Death death, Instant now);

  // Also once it has restored a checkpoint of that entry.
  void ran(Index index);
  void checkpoint_committed() { in_cuts_ = {}; }
  // What killed the runtime so far may not do so again.
  void copied_checkpoint() { in_runs_.count = 0; }
  void kill_logged();

  // Set once successive lives have died no further on than the first.
  std::optional<Death> stuck() const { return in_runs_.after(kDeathsInRuns); }
  // Set once successive cuts have been deadly.
  std::optional<Death> cannot_cut() const { return in_cuts_.after(kDeathsInCuts); }
  // Whether the runtime has yet to pass the entry in which it died.
  bool is_retrying() const { return in_runs_.last.has_value(); }
  // A death in a replay must be the replay's doing, and one in a cut must not keep the server away.
  bool may_cut(bool caught_up, Instant now) const {
    return !is_retrying() && (!in_cuts_.last || (caught_up && now >= cuts_.next_attempt()));
  }

 private:
  static constexpr int kDeathsInRuns = 2;
  // One more, since the first may have been the doing of an entry that ran meanwhile.
  static constexpr int kDeathsInCuts = 3;

  struct Streak {
    std::optional<Death> last;
    int count = 0;

    void add(Death death);
    std::optional<Death> after(int deaths) const { return count >= deaths ? last : std::nullopt; }
  };

  Streak in_runs_;
  Index furthest_ = 0;
  Streak in_cuts_;
  Backoff cuts_{1s, 60s};
};

}  // namespace understudy::replica
