// When a replica should replace its checkpoint with a peer's, and whose, or mend it from their
// blocks.
#pragma once

#include <optional>

#include "replica/group/view.h"
#include "replica/policy/backoff.h"

namespace understudy::replica {

class TransferPolicy {
 public:
  // This replica's copy of the server.
  struct Copy {
    std::optional<Index> checkpoint;
    LogPlace run;
    Duration lag{};
    std::optional<Index> diverged_at;
    std::optional<Death> stuck;
    std::optional<Death> cannot_cut;
    Index last_kill = 0;
    bool is_restoring = false;
    uint64_t log_room = 0;                    // Beyond `log_size`, at the utmost.
    std::optional<CheckpointWish> to_replay;  // An agreed checkpoint, since it is in doubt.
  };

  explicit TransferPolicy(const GroupView& group) : group_(group) {}

  // Call these three in this order, on every turn on which no transfer is under way.
  void review(const Copy& copy, Instant now);
  // `may_mend`: nothing else uses the checkpoint.
  bool should_mend(bool may_mend, Instant now);
  // The wish, once its peer has such a checkpoint.
  std::optional<CheckpointWish> should_fetch(const Copy& copy, Instant now);
  // Whether the group has two current copies without this replica's.
  bool may_give_up_checkpoint(Instant now) const;

  void mending_began() { mending_ = true; }
  // Either kind.
  void ended(bool succeeded, Instant now);
  void caught_up();
  // Whatever made rebuilds fail may be gone.
  void kill_logged() { rebuilds_.forgive(); }

  // What peers are told, so that one cuts a checkpoint.
  const std::optional<CheckpointWish>& wish() const { return wish_; }

 private:
  // How a stretch of running far behind began.
  struct Chase {
    Instant began;
    Index executed = 0;
    uint64_t gap = 0;
  };

  Slot backup_or(Slot primary, Instant now) const;
  std::optional<CheckpointWish> make_wish(const Copy& copy, Instant now);
  std::optional<CheckpointWish> wish_to_skip_ahead(const Copy& copy, Instant now);
  bool gains_too_slowly(Index executed, uint64_t gap, Instant now);
  std::optional<CheckpointWish> wish_to_get_past(const Death& death, Index last_kill,
                                                 Instant now) const;
  std::optional<CheckpointWish> best_source(Index at_least, bool prefers_leader, Instant now,
                                            const auto& suits) const;

  GroupView group_;
  std::optional<CheckpointWish> wish_;
  std::optional<Slot> failed_source_;      // Of the last copy. The next tries the other peer.
  std::optional<uint64_t> least_gap_ = 0;  // To the source, since the last copy began to run.
  std::optional<Instant> stranded_since_;  // Without a checkpoint.
  std::optional<Instant> restoring_since_;
  Instant unanswered_since_;
  Duration restore_took_{};
  std::optional<Chase> chase_;
  bool wants_fresh_ = false;  // The wish is for a checkpoint of the present.
  bool has_skipped_ = false;
  bool mending_ = false;
  Backoff transfers_{100ms, 2s};
  Backoff rebuilds_{500ms, 30s};
  Backoff mendings_{1s, 30s};
};

}  // namespace understudy::replica
