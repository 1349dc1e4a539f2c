// Follows the deaths of this replica's runtime, and says when they are no longer accidents.
#pragma once

#include <deque>
#include <optional>

#include "replica/group/messages.h"
#include "replica/policy/backoff.h"

namespace understudy::replica {

class Deaths {
 public:
  // `death.since` is the last entry known to be committed. Without `in_entry`, it had none to run.
  void died(Death death, bool in_entry);
  // The same, once more, if a checkpoint was being cut. `death.at` is the cut. It is taken back
  // if the replay, which makes no cut, gets no further.
  void died_while_cutting(Death death, Instant now);
  // Its machine, disk or program could not run that entry.
  void failed(Index entry);

  // Also once it has restored a checkpoint of that entry.
  void ran(Index index);
  void checkpoint_committed();
  // Deaths before that entry say nothing of what the runtime will do now.
  void copied_checkpoint(Index index);
  // Returns false if the last death came in spite of it.
  bool kill_logged(Index index);

  // Set once two lives have died of one process, or three of any, without getting further.
  std::optional<Death> stuck() const;
  // Until the runtime has got further.
  std::optional<Death> last() const;
  std::vector<Death> latest() const { return {in_runs_.begin(), in_runs_.end()}; }
  // Set once successive cuts have been deadly.
  std::optional<Death> cannot_cut() const;
  // Whether two lives have failed without getting further.
  bool is_unfit() const { return failures_ >= 2; }
  // Whether the runtime has yet to pass the entry in which it died.
  bool is_retrying() const { return !in_runs_.empty(); }
  // A checkpoint after a Kill spares every later start the deadly entry. That is not worth a second
  // deadly cut, let alone a process.
  Index wanted_cut() const { return kill_; }
  // A death in a replay must be the replay's doing, and one in a cut must not keep the server away.
  // But just after a Kill the server is as small as it will get.
  bool may_cut(Index index, bool caught_up, Instant now) const;

 private:
  Death confirmed(Death death) const;

  std::deque<Death> in_runs_;  // The latest.
  Index goal_ = 0;             // A life that has run this entry has got further.
  Death record_;               // The furthest within an entry.
  Death while_idle_;           // The first, if so. A host may take its time to choose a victim.
  Index copied_ = 0;
  Index failed_in_ = 0;
  int failures_ = 0;
  std::optional<Death> in_cut_;
  int deadly_cuts_ = 0;
  bool blames_a_cut_ = false;  // The last death is among those.
  Backoff cuts_{1s, 60s};
  Index kill_ = 0;  // The last one's entry, unless a cut since then was deadly.
};

}  // namespace understudy::replica
