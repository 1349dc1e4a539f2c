// When a replica should replace its checkpoint with a peer's, and whose, or mend it from their
// blocks.
#pragma once

#include <optional>

#include "replica/group/view.h"
#include "replica/policy/backoff.h"
#include "replica/policy/rejoin.h"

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
  // The wish, once its peer has such a checkpoint, or is writing one that is worth the wait.
  std::optional<CheckpointWish> should_fetch(const Copy& copy, Instant now);
  // On every other turn, with the time that the copy still needs. False if it would wait in vain.
  bool may_go_on(std::optional<Duration> left, Instant now);
  // Whether the group has two current copies without this replica's.
  bool may_give_up_checkpoint(Instant now) const;

  void mending_began() { mending_ = true; }
  // Either kind.
  void ended(bool succeeded, Instant now);
  void ran_ahead(LogPlace run) { rejoin_.ran_ahead(run); }
  void caught_up() { rejoin_.caught_up(); }
  // Whatever made rebuilds fail may be gone.
  void kill_logged() { rebuilds_.forgive(); }

  // What peers are told, so that one cuts a checkpoint.
  const std::optional<CheckpointWish>& wish() const { return wish_; }
  // The entry of the checkpoint that is being cut for this replica, or copied by it.
  std::optional<Index> coming() const { return coming_; }
  const Rejoin& rejoin() const { return rejoin_; }

 private:
  bool is_asked_for_one(Instant now) const;
  std::optional<Slot> asked() const { return wish_ ? std::optional(wish_->from) : std::nullopt; }
  std::optional<Rejoin::Lead> lead(Instant now) const;
  bool is_being_written(Instant now) const;
  Slot backup_or(Slot primary, Instant now) const;
  std::optional<CheckpointWish> make_wish(const Copy& copy, Instant now);
  std::optional<CheckpointWish> wish_to_skip_ahead(const Copy& copy, Instant now);
  std::optional<CheckpointWish> wish_to_get_past(const Death& death, Index last_kill,
                                                 Instant now) const;
  std::optional<CheckpointWish> best_source(Index at_least, bool prefers_leader, Instant now,
                                            const auto& suits) const;

  GroupView group_;
  std::optional<CheckpointWish> wish_;
  std::optional<Index> coming_;
  bool is_early_ = false;  // The copy has begun before its source's commit.
  Rejoin rejoin_;
  std::optional<Slot> failed_source_;      // Of the last copy. The next tries the other peer.
  std::optional<Instant> stranded_since_;  // Without a checkpoint.
  Instant unanswered_since_;
  bool is_cut_for_it_ = false;  // The source had no such checkpoint yet.
  bool mending_ = false;
  Backoff transfers_{100ms, 2s};
  Backoff rebuilds_{500ms, 30s};
  Backoff mendings_{1s, 30s};
};

}  // namespace understudy::replica
