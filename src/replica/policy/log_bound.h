// Keeps the log within its room where checkpoints alone do not: behind a peer that is away, on a
// replica that waits for a copy and so can cut none, and on one whose checkpoints are too slow.
#pragma once

#include "replica/group/view.h"
#include "replica/policy/checkpoint_schedule.h"

namespace understudy::replica {

// By how much the log may still grow before this replica has a newer checkpoint. The limit lies
// half of `log_size` beyond the last reason to put a cut off, so the entries that confirm that cut
// fit.
uint64_t log_room_left(const GroupView& group, const Storage& storage,
                       std::optional<Index> checkpoint);

class LogBound {
 public:
  struct Copy {
    std::optional<Index> checkpoint;
    bool transferring = false;
    std::optional<CheckpointWish> wish;
    bool may_go_back = false;       // To a peer's agreed checkpoint, since its own is not.
    std::optional<Index> coming;    // See TransferPolicy.
    std::optional<Index> next_cut;  // The one under way, or else where one would be made now.
  };

  LogBound(const GroupView& group, log::Node& node, const Storage& storage)
      : group_(group), node_(node), storage_(storage) {}

  void turn(const Copy& copy, Instant now);

  // Nothing may be dropped, and the log is at its limit.
  bool is_full() const { return is_full_; }
  std::optional<uint64_t> room_left() const { return room_left_; }

 private:
  uint64_t weight_after(Index index) const { return log_weight(node_, index, node_.last().index); }
  std::optional<Index> safe_on_both_peers(Instant now) const;
  std::optional<Index> peers_checkpoint(const Copy& copy, uint64_t room, uint64_t utmost,
                                        Instant now) const;

  GroupView group_;
  log::Node& node_;
  const Storage& storage_;
  bool is_full_ = false;
  std::optional<uint64_t> room_left_;
};

}  // namespace understudy::replica
